import { createEmptyState } from "../components/notices.js";
import { createPagedTable } from "../components/tables.js";
import {
  createBadge,
  createContractLink,
  createPageHeader,
  createRevokeLink,
  createTime,
} from "../components/widgets.js";
import { hasRole, session } from "../core/session.js";

function createRevokeAction({ kind, tables, contract_id }) {
  if (kind !== "retained_input") return createRevokeLink("contract", contract_id, "Revoke…");
  return createRevokeLink("retention", tables[0], "Revoke retention…");
}

const COLUMNS = [
  ["Object", (holding) => holding.label, "wide"],
  ["Kind", (holding) => createBadge(holding.kind)],
  ["Escrow", (holding) => holding.escrow],
  ["From our tables", (holding) => holding.tables.join(", ")],
  ["Contract", (holding) => createContractLink(holding.contract_id)],
  ["Expires", (holding) => createTime(holding.expires_at)],
  ["Action", (holding) => hasRole("officer") && createRevokeAction(holding)],
];

export async function renderPage({ signal }) {
  return [
    createPageHeader(
      "Holdings",
      `Results, saved steps and retained inputs that derive from the data of ${session.member}, as the escrows report them.`,
    ),
    await createPagedTable({
      path: "holdings",
      columns: COLUMNS,
      emptyState: createEmptyState(
        "No holdings",
        "No escrow reports an object that derives from our data.",
      ),
      signal,
    }),
  ];
}
