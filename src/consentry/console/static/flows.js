// Shows a contract's flows as a diagram and in plain words.

import { session } from "./api.js";
import { createChips, createFields } from "./components.js";
import { createElement as h } from "./dom.js";
import { formatCount } from "./format.js";

const OTHER_OWNER_COUNT_MAX = 3;

export function createFlowDiagram(flows, escrows, recipients) {
  const owners = [...new Set(flows.map((flow) => flow.owner))];
  const otherOwners = owners.filter((owner) => owner !== session.member);
  const remainingOwners = otherOwners.slice(OTHER_OWNER_COUNT_MAX);
  const createOwnerNode = (owner) =>
    createNode(owner, flows.filter((flow) => flow.owner === owner).map(summarizeFlow));
  return h(
    "figure.diagram",
    { ariaLabel: "Flow diagram" },
    ["Owners", "", "Escrow", "", "Recipients"].map((label) => h("div.stage", label)),
    h(
      "div.owners",
      owners.includes(session.member) && createOwnerNode(session.member),
      otherOwners.slice(0, OTHER_OWNER_COUNT_MAX).map(createOwnerNode),
      remainingOwners.length > 0 &&
        createNode(formatCount(remainingOwners.length, "more owner"), [remainingOwners.join(", ")]),
    ),
    h("div.arrow", "approved fragments"),
    createNode(escrows[0], [
      "Runs the analysis",
      escrows.length > 1 && `Fallback: ${escrows.slice(1).join(", ")}`,
    ]),
    h("div.arrow", "result only"),
    h(
      "div.recipients",
      recipients.map((name) =>
        createNode(name, [name.includes("/") ? "One user" : "Every analyst"]),
      ),
    ),
  );
}

function createNode(name, lines) {
  const isOwn = name === session.member;
  return h(
    isOwn ? "div.node.own" : "div.node",
    h("strong", name, isOwn && h("span.badge.info", "your bank")),
    lines.map((line) => line && h("small", line)),
  );
}

function summarizeFlow(flow) {
  const content = flow.aggregates.length
    ? formatCount(flow.aggregates.length, "aggregate")
    : formatCount(flow.columns.length, "column");
  return `${flow.table}: ${content}, ${flow.row_filter ? "filtered rows" : "all rows"}`;
}

/** The local member's flows in full, and the other owners' on demand. */
export function createFlowList(flows) {
  const ownFlows = flows.filter((flow) => flow.owner === session.member);
  const otherFlows = flows.filter((flow) => flow.owner !== session.member);
  return [
    ownFlows.map(createFlowDetails),
    !ownFlows.length && h("p", `No data leaves ${session.member} under this contract.`),
    otherFlows.length > 0 &&
      h(
        "details",
        h("summary", `${formatCount(otherFlows.length, "flow")} from other owners`),
        createSentences(otherFlows.map((flow) => flow.description)),
      ),
  ];
}

function createFlowDetails(flow) {
  return h(
    "div.flow",
    h("p", flow.description),
    createFields({
      Table: h("code", flow.table),
      Columns: flow.columns.length ? createChips(flow.columns) : "None",
      Rows: flow.row_filter ? h("code", flow.row_filter) : h("span.badge.warning", "all rows"),
      Aggregates: flow.aggregates.length > 0 && createChips(flow.aggregates),
      "Grouped by": flow.group_by.length > 0 && createChips(flow.group_by),
      "Sent to": flow.destinations.join(" or "),
    }),
  );
}

export function createSentences(sentences) {
  return h(
    "ul.sentences",
    sentences.map((sentence) => h("li", sentence)),
  );
}
