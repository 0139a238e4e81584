import { createAbandonmentSection } from "../components/abandonment.js";
import { openFormDialog } from "../components/forms.js";
import { createEmptyState, createSpinner } from "../components/notices.js";
import { createRevocationCard } from "../components/revocation-form.js";
import { createLocalPagedTable } from "../components/tables.js";
import {
  createBadge,
  createContractLink,
  createPageHeader,
  createSubtext,
  createTime,
} from "../components/widgets.js";
import { tags } from "../core/dom.js";
import { formatCount, formatDuration, formatLabel, formatNames } from "../core/format.js";
import { createLiveView } from "../core/polling.js";
import { callApi, hasRole } from "../core/session.js";

const { button, div, h2, p } = tags;

function describeProgress(status) {
  if (status.state === "acknowledged")
    return `In force after ${formatDuration(status.acknowledged_at - status.recorded_at)}`;
  if (status.state === "reinstated") return "New approvals are allowed";
  const waitingFor = status.waiting_for.length
    ? `; waiting for ${formatNames(status.waiting_for, 8)}`
    : "";
  return div(
    createSpinner(`Closing ${formatCount(status.open_permit_count, "permit")}${waitingFor}`),
    status.wait_reasons.map((reason) => p(reason)),
  );
}

function openReinstatementDialog({ scope: [kind, name], generation }, onChange) {
  openFormDialog({
    title: `Reinstate this ${kind}?`,
    content: p(
      `New contracts that involve ${kind} ${name} can be approved again. The approvals that were revoked stay revoked.`,
    ),
    submitLabel: "Reinstate",
    submit: async () => {
      const status = await callApi("POST", "reinstatements", { body: { kind, name, generation } });
      onChange();
      if (status.state !== "reinstated")
        throw new Error(`It stays revoked: ${status.user} has revoked it again.`);
    },
  });
}

function createRevocationTable(statuses, onChange) {
  if (statuses.length === 0)
    return createEmptyState("No revocations", "This member has not withdrawn any approval.");
  const canReinstate = (status) =>
    hasRole("officer") && status.state !== "reinstated" && status.scope[0] !== "contract";
  const columns = [
    [
      "Scope",
      ({ scope: [kind, name] }) => [
        kind === "contract" ? createContractLink(name) : name,
        createSubtext(formatLabel(kind)),
      ],
    ],
    ["State", (status) => createBadge(status.state)],
    ["Progress", describeProgress],
    ["Reason", (status) => status.reason, "wide"],
    ["By", (status) => [status.user, createSubtext(createTime(status.recorded_at))]],
    [
      "Action",
      (status) =>
        canReinstate(status) &&
        button({ onclick: () => openReinstatementDialog(status, onChange) }, "Reinstate…"),
    ],
  ];
  return createLocalPagedTable(
    columns,
    statuses.toSorted((first, second) => second.recorded_at - first.recorded_at),
  );
}

export async function renderPage({ query, signal }) {
  const refreshList = () => list.refresh();
  function refreshAll() {
    card.clearOutcome();
    refreshList();
  }
  const [card, list, downloads] = await Promise.all([
    createRevocationCard(query, signal, refreshList),
    createLiveView({
      load: () => callApi("GET", "revocations", { signal }),
      render: (statuses) => createRevocationTable(statuses, refreshAll),
      getDelaySeconds: (statuses) =>
        statuses.some((status) => status.state === "recorded") ? 1 : 15,
      signal,
    }),
    createLiveView({
      load: () => callApi("GET", "abandonable-permits", { signal }),
      render: (permits) => createAbandonmentSection(permits, () => downloads.refresh()),
      getDelaySeconds: () => 15,
      signal,
    }),
  ]);
  return [
    createPageHeader(
      "Revocations",
      "Withdraw consent, and follow it until every party has stopped.",
    ),
    card,
    h2("Recent revocations"),
    list,
    downloads,
  ];
}
