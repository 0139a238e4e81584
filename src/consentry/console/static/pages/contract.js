import { path, request, session } from "../api.js";
import {
  createBadge,
  createCard,
  createChips,
  createField,
  createFields,
  createForm,
  createHeading,
  createNotice,
} from "../components.js";
import { createElement as h, setChildren } from "../dom.js";
import { createFlowDiagram, createFlowList, createSentences } from "../flows.js";
import { formatTime } from "../format.js";

export async function renderContract({ id, signal }) {
  const page = h("div");
  const show = (info) => setChildren(page, createContractView(info, show));
  return show(await request("GET", path`/contracts/${id}`, { signal }));
}

function createContractView(info, show) {
  const { contract, contract_id: id } = info;
  const isOfficer = session.hasRole("officer");
  return [
    createHeading(
      [info.title || "Untitled contract", createBadge(info.state)],
      `Requested by ${info.requester} for the purpose ${info.purpose}`,
      session.hasRole("officer", "auditor") &&
        h("a.button", { href: path`#/audit?contract_id=${id}` }, "Audit records"),
      isOfficer &&
        info.state === "approved" &&
        h("a.button.danger", { href: path`#/revocations?kind=contract&name=${id}` }, "Revoke…"),
    ),
    createCard(null, createFlowDiagram(info.flows, contract.escrows, contract.recipients)),
    h(
      "div.split",
      h(
        "div",
        createCard(`What leaves ${session.member}`, createFlowList(info.flows)),
        createCard("Who sees the result, and what is kept", createSentences(info.summary)),
        createCard("Computation", createComputation(info)),
      ),
      h(
        "div",
        isOfficer && info.state === "pending" && createDecisionCard(info, show),
        createCard("Details", createDetails(info)),
      ),
    ),
  ];
}

function createComputation({ contract, function_hash: functionHash }) {
  const fragments = contract.owners.includes(session.member)
    ? contract.plan.fragments.filter(({ owner }) => !owner || owner === session.member)
    : [];
  return [
    contract.computation.queries.map(([name, sql]) => [
      name !== "sql" && h("h3", name),
      h("pre", sql),
    ]),
    contract.function && [
      createNotice("warning", `This contract runs the Python function ${contract.function.name}.`),
      createFields({ "Function hash": h("code", functionHash) }),
      h("pre", contract.function.source),
    ],
    fragments.length > 0 &&
      h(
        "details",
        h("summary", "The exact queries that our nodes run"),
        fragments.map(({ table, sql }) => [h("h3", `source = ${table}`), h("pre", sql)]),
      ),
  ];
}

function createDetails(info) {
  const { max_result_rows: rowLimit, min_group_size: groupSize, pre, post } = info.conditions;
  return createFields({
    Note: info.message,
    "Decided by": info.decided_by.join(", "),
    "Our row limit": rowLimit != null && String(rowLimit),
    "Our group size": groupSize != null && `At least ${groupSize}`,
    "Our preconditions": pre?.length && createChips(pre),
    "Our postconditions": post?.length && createChips(post),
    Case: info.contract.case_reference,
    "Legal basis": info.contract.legal_basis,
    Received: formatTime(info.received_at),
    Expires: formatTime(info.contract.expires_at),
    "Contract id": h("code", info.contract_id),
    "Template hash": h("code", info.template_hash),
  });
}

function createDecisionCard(info, show) {
  const output = h("div");
  const decide = async (action, body) =>
    show(await request("POST", path`/contracts/${info.contract_id}/${action}`, { body }));
  const approve = (values) => {
    const conditions = {};
    for (const name of ["max_result_rows", "min_group_size"]) {
      if (values[name]) conditions[name] = Number(values[name]);
    }
    for (const name of ["pre", "post"]) {
      if (values[name].trim()) conditions[name] = [values[name]];
    }
    return decide("approve", { conditions });
  };
  const createCountInput = (name) => h("input", { name, type: "number", min: 1 });
  const createCodeInput = (name, placeholder) => h("input.code", { name, placeholder });
  return createCard(
    "Your decision",
    info.decided_by.length > 0 &&
      createNotice(
        "info",
        `Approved by ${info.decided_by.join(", ")}. Another officer must approve too.`,
      ),
    output,
    createForm(
      output,
      approve,
      h("p.muted", "Conditions are optional. A run that breaks one is refused."),
      h(
        "div.row",
        createField("Maximum result rows", createCountInput("max_result_rows")),
        createField("Minimum group size", createCountInput("min_group_size")),
      ),
      createField("Precondition (CEL)", createCodeInput("pre", "input.row_count >= 100")),
      createField(
        "Postcondition (SQL)",
        createCodeInput("post", "SELECT count(*) > 0 FROM result"),
      ),
      createDecisionButton("button.primary", "Approve"),
    ),
    h("hr"),
    createForm(
      output,
      (values) => decide("reject", values),
      createField(
        "Reason for rejection",
        h("input", { name: "reason", required: true }),
        "The requester sees it.",
      ),
      createDecisionButton("button.danger", "Reject"),
    ),
  );
}

/** A disabled first button keeps the Enter key in a field from deciding the contract. */
function createDecisionButton(selector, label) {
  return [h("button", { hidden: true, disabled: true }), h(selector, label)];
}
