import { createActionButton, openFormDialog } from "../components/forms.js";
import { createEmptyState } from "../components/notices.js";
import { createPagedTable } from "../components/tables.js";
import { createBadge, createPageHeader, createSubtext, createTime } from "../components/widgets.js";
import { tags } from "../core/dom.js";
import { formatInterval, formatNumber, formatTitle } from "../core/format.js";
import { encodePath, encodeQuery } from "../core/http.js";
import { callApi, getQualifiedName, hasRole } from "../core/session.js";

const { a, p } = tags;

const mayStop = (item) =>
  ["active", "suspended"].includes(item.state) &&
  (item.requester === getQualifiedName() || hasRole("officer"));

/** An active schedule has a `message` if `waiting_for` is not empty, or a window was refused. */
function createStateBadge({ state, message, waiting_for }) {
  if (state !== "active" || !message) return createBadge(state);
  return createBadge("pending", waiting_for?.length ? "Active, unconfirmed" : "Active, window refused");
}

export async function renderPage({ signal }) {
  const confirmStop = async ({ contract_id }) =>
    openFormDialog({
      title: "Stop this schedule?",
      content: p("No further window gets a run, and it cannot be resumed. Its results remain."),
      submitLabel: "Stop the schedule",
      submitClass: "destructive",
      submit: () => callApi("POST", encodePath`schedules/${contract_id}/stop`).then(table[0].refresh),
    });
  const table = await createPagedTable({
    path: "schedules",
    columns: [
      [
        "Contract",
        (item) => [
          a({ href: encodePath`#/contracts/${item.contract_id}` }, formatTitle(item.title)),
          createSubtext(item.requester),
        ],
        "wide",
      ],
      ["Every", (item) => formatInterval(item.every_seconds)],
      ["State", (item) => [createStateBadge(item), createSubtext(item.message)]],
      [
        "Runs",
        (item) =>
          a({ href: `#/runs${encodeQuery({ search: item.contract_id })}` }, formatNumber(item.run_count)),
        "number",
      ],
      ["Next window ends", (item) => item.next_window_end && createTime(item.next_window_end)],
      ["Action", (item) => mayStop(item) && createActionButton("Stop…", () => confirmStop(item))],
    ],
    emptyState: createEmptyState("No schedules", "A contract with a schedule runs by itself."),
    getDelaySeconds: () => 10,
    signal,
  });
  return [createPageHeader("Schedules", "Contracts that run for each window, newest first."), table];
}
