// Table columns that the inbox and the contract list share.

import { formatCount } from "../core/format.js";
import { session } from "../core/session.js";
import { createContractLink, createSubtext, createTime } from "./widgets.js";

function describeOwnTables(info) {
  const tables = new Set(
    info.flows.filter((flow) => flow.owner === session.member).map((flow) => flow.table),
  );
  for (const table of (info.attached_origins ?? []).flatMap((origin) => origin.tables))
    if (!tables.has(table)) tables.add(`${table} (attached result)`);
  return [
    [...tables].join(", ") || "None",
    createSubtext(formatCount(info.contract.owners.length, "owner")),
  ];
}

export const CONTRACT_COLUMNS = [
  [
    "Contract",
    (info) => [createContractLink(info.contract_id, info.title), createSubtext(info.purpose)],
    "wide",
  ],
  ["Requester", (info) => info.requester],
  ["Our tables", describeOwnTables],
  ["Received", (info) => createTime(info.received_at)],
];
