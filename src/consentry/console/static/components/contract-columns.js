// Table columns that the inbox and the contract list share.

import { tags } from "../core/dom.js";
import { formatCount, formatInterval, formatNames, formatTime } from "../core/format.js";
import { session } from "../core/session.js";
import { createBadge, createContractLink, createSubtext, createTime } from "./widgets.js";

/** Return a label for each term that makes an approval cover more than one run of SQL. */
export function listNotableTerms({ contract, flows }) {
  const { schedule, run_parameters: runParameters = {} } = contract.standing ?? {};
  const parameterNames = Object.keys(runParameters).map((name) => `$${name}`);
  const keyFlows = flows.filter((flow) => flow.shared_keys.length > 0);
  const ownKeys = keyFlows
    .filter((flow) => flow.owner === session.member)
    .flatMap((flow) => flow.shared_keys.map(({ column }) => `${flow.table}.${column}`));
  const expiry = `until ${formatTime(contract.expires_at).slice(0, 10)}`;
  return [
    schedule && `Schedule: every ${formatInterval(schedule.every_seconds)} ${expiry}`,
    !schedule && contract.max_runs > 1 && `Up to ${formatCount(contract.max_runs, "run")} ${expiry}`,
    parameterNames.length > 0 && `Each run chooses ${formatNames(parameterNames)}`,
    ownKeys.length > 0 && `Shares our join keys: ${formatNames([...new Set(ownKeys)])}`,
    ownKeys.length === 0 && keyFlows.length > 0 && "Shares join keys",
    contract.function && "Runs Python code",
    contract.reuse && "Saves steps for other contracts",
  ].filter(Boolean);
}

export function createTermBadges(labels) {
  const badges = labels.map((label) => createBadge("review", label));
  return labels.length > 0 && tags.div({ class: "row terms" }, badges);
}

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
    (info) => [
      createContractLink(info.contract_id, info.title),
      createSubtext(info.purpose),
      createTermBadges(listNotableTerms(info)),
    ],
    "wide",
  ],
  ["Requester", (info) => info.requester],
  ["Our tables", describeOwnTables],
  ["Received", (info) => createTime(info.received_at)],
];
