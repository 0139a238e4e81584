import {
  createActionButton,
  createField,
  openFormDialog,
  openMessageDialog,
} from "../components/forms.js";
import { createEmptyState } from "../components/notices.js";
import { createTable } from "../components/tables.js";
import { createPageHeader } from "../components/widgets.js";
import { tags } from "../core/dom.js";
import { formatLabel, formatNumber } from "../core/format.js";
import { createLiveView } from "../core/polling.js";
import { callApi, hasRole } from "../core/session.js";

const { code, input, label, p } = tags;

const EVENTS = ["review_pending", "run_ready", "run_refused", "revocation_acknowledged"];

function openAdditionForm(onChange) {
  openFormDialog({
    title: "Add a webhook",
    content: [
      createField("URL", input({ name: "url", type: "url", required: true })),
      EVENTS.map((name) => label({ class: "row" }, input({ name, type: "checkbox" }), formatLabel(name))),
    ],
    submitLabel: "Add",
    async submit({ url, ...events }) {
      const body = { url, events: Object.keys(events) };
      const { secret } = await callApi("POST", "webhooks", { body });
      onChange();
      openMessageDialog("Signing secret", [p("It cannot be shown again."), code(secret)]);
    },
  });
}

function openRemovalForm({ webhook_id, url }, onChange) {
  openFormDialog({
    title: "Remove the webhook",
    content: p(`${url} then receives nothing more, not even its undelivered notifications.`),
    submitLabel: "Remove",
    submit: () => callApi("DELETE", `webhooks/${webhook_id}`).then(onChange),
  });
}

export async function renderPage({ signal }) {
  const createAction = (text, open) => hasRole("admin") && createActionButton(text, async () => open());
  const columns = [
    ["URL", (item) => item.url, "wide"],
    ["Events", (item) => item.events.map(formatLabel).join(", ")],
    ["Undelivered", (item) => formatNumber(item.undelivered_count ?? 0), "number"],
    ["Action", (item) => createAction("Remove…", () => openRemovalForm(item, view.refresh))],
  ];
  const view = await createLiveView({
    load: () => callApi("GET", "webhooks", { signal }),
    render: (items) =>
      items.length ? createTable(columns, items) : createEmptyState("No webhooks", "No address is registered."),
    getDelaySeconds: () => 10,
    signal,
  });
  return [
    createPageHeader(
      "Webhooks",
      "Addresses that receive the ids and states of reviews, runs and revocations.",
      createAction("Add a webhook…", () => openAdditionForm(view.refresh)),
    ),
    view,
  ];
}
