import { session } from "../api.js";
import {
  createBadge,
  createCard,
  createChips,
  createContractLink,
  createHeading,
  createPagedTable,
} from "../components.js";
import { formatTime } from "../format.js";

const REFRESH_MILLISECONDS = 3000;

function listOwnTables(info) {
  const flows = info.flows.filter((flow) => flow.owner === session.member);
  return flows.length ? createChips([...new Set(flows.map((flow) => flow.table))]) : "None";
}

const COLUMNS = {
  Contract: (info) => createContractLink(info.contract_id, info.title),
  Requester: (info) => info.requester,
  Purpose: (info) => info.purpose,
  "Our tables": listOwnTables,
  Received: (info) => formatTime(info.received_at),
  State: (info) => createBadge(info.state),
};

export async function renderInbox({ signal }) {
  const table = await createPagedTable("/pending", {
    columns: COLUMNS,
    emptyText: "No contract is waiting for a decision.",
    refreshMilliseconds: REFRESH_MILLISECONDS,
    signal,
  });
  const subtitle = `Nothing leaves ${session.member} under these contracts until it approves them.`;
  return [createHeading("Inbox", subtitle), createCard(null, table)];
}

export async function renderContracts({ signal }) {
  const table = await createPagedTable("/contracts", {
    columns: { ...COLUMNS, "Decided by": (info) => info.decided_by.join(", ") },
    emptyText: "No contract has been proposed yet.",
    signal,
  });
  const subtitle = `Every contract that ${session.member} was asked to approve.`;
  return [createHeading("Contracts", subtitle), createCard(null, table)];
}
