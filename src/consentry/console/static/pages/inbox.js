import { createBulkDecision } from "../components/bulk-decision.js";
import { CONTRACT_COLUMNS } from "../components/contract-columns.js";
import { createEmptyState } from "../components/notices.js";
import { createPagedTable } from "../components/tables.js";
import { createPageHeader, createTime } from "../components/widgets.js";
import { hasRole, session } from "../core/session.js";

export async function renderPage({ signal }) {
  const bulk = hasRole("officer") ? createBulkDecision(() => view.refresh()) : null;
  const [view, pager] = await createPagedTable({
    path: "pending",
    columns: [
      ...(bulk ? [bulk.column] : []),
      ...CONTRACT_COLUMNS,
      ["Approved so far", (info) => info.decided_by.join(", ")],
      ["Expires", (info) => createTime(info.contract.expires_at)],
    ],
    emptyState: createEmptyState(
      "Nothing to review",
      "A proposal appears here when no rule of the policy decides it.",
    ),
    getDelaySeconds: (items) => (items.length ? 10 : 2),
    onLoad: bulk?.updateSelection,
    signal,
  });
  return [
    createPageHeader(
      "Inbox",
      `Contracts that wait for an officer of ${session.member}, oldest first.`,
      bulk?.actions,
    ),
    bulk?.outcome,
    view,
    pager,
  ];
}
