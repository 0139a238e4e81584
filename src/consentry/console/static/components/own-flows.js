// States exactly what a contract takes from the local member's tables.

import { tags } from "../core/dom.js";
import { session } from "../core/session.js";
import { createTable } from "./tables.js";
import { createBadge, createContractLink, createFields } from "./widgets.js";

const { code, div, h3, p } = tags;

const USE_LABELS = {
  output: "Can appear in the result",
  group: "Grouping key: can appear in the result",
  join: "Matches rows",
  filter: "Selects rows",
  aggregate: "Summarized",
};

function createUseBadges(contract, table, column, flows) {
  const uses = contract.plan.column_usage
    .filter(
      (usage) =>
        (usage.owner ?? session.member) === session.member &&
        usage.table === table &&
        usage.column === column,
    )
    .flatMap((usage) => usage.uses);
  // `output` includes what `group` discloses.
  const shownUses = Object.keys(USE_LABELS).filter(
    (use) => uses.includes(use) && !(use === "group" && uses.includes("output")),
  );
  const isShared = flows.some((flow) => flow.shared_keys.some((keys) => keys.column === column));
  const isTokenized = flows.some((flow) => flow.tokenized_columns.includes(column));
  return div(
    { class: "row" },
    isTokenized && createBadge("join", "Reaches the escrow only as tokens"),
    isShared && createBadge("review", "Sent to other owners as join keys"),
    shownUses.map((use) =>
      createBadge(use === "output" || use === "group" ? "review" : use, USE_LABELS[use]),
    ),
  );
}

function createTableSection(contract, table, flows, tableInfo) {
  const sentColumns = [...new Set(flows.flatMap((flow) => flow.columns))];
  const sentKeys = new Set(sentColumns.map((name) => name.toLowerCase()));
  const keptColumns = (tableInfo?.columns ?? [])
    .map((column) => column.name)
    .filter((name) => !sentKeys.has(name.toLowerCase()));
  const columns = [
    ["Column that leaves", (name) => code(name)],
    ["Use in the analysis", (name) => createUseBadges(contract, table, name, flows)],
  ];
  return div(
    { class: "stack compact" },
    h3("Table ", code(table)),
    flows.map((flow) => p(flow.description)),
    sentColumns.length > 0 && createTable(columns, sentColumns),
    createFields({ "Not sent": keptColumns.length > 0 && code(keptColumns.join(", ")) }),
  );
}

function createOriginSection({ contract_id, title, tables }) {
  return p(
    `It reads a stored result that derives from data of ${session.member}: `,
    code(tables.join(", ")),
    ", released under ",
    createContractLink(contract_id, title),
    ".",
  );
}

/** `ownTables` is the response of `GET /v1/tables`. */
export function createOwnFlows({ contract, flows, attached_origins = [] }, ownTables) {
  const ownFlows = flows.filter((flow) => flow.owner === session.member);
  if (ownFlows.length === 0 && attached_origins.length === 0)
    return p(`No data. This contract reads no table of ${session.member}.`);
  return [
    ...attached_origins.map(createOriginSection),
    ...[...Map.groupBy(ownFlows, (flow) => flow.table)].map(([table, tableFlows]) =>
      createTableSection(
        contract,
        table,
        tableFlows,
        ownTables.find((info) => info.name === table),
      ),
    ),
  ];
}
