// The local member's decision on a contract, and an officer's actions.

import { tags } from "../core/dom.js";
import { formatNumber, formatTitle } from "../core/format.js";
import { encodePath, encodeQuery } from "../core/http.js";
import { createLiveView } from "../core/polling.js";
import { reloadRoute } from "../core/router.js";
import { callApi, getQualifiedName, hasRole, session } from "../core/session.js";
import { createField, openFormDialog } from "./forms.js";
import { createNotice } from "./notices.js";
import { createBadge, createCard, createFields, createRevokeLink } from "./widgets.js";

const { a, button, code, details, div, input, label, p, strong, summary, textarea } = tags;

const FINAL_STATES = ["rejected", "expired", "hosted"];
const DECIDER_LABELS = { pending: "Approved so far", rejected: "Rejected by" };

function parseConditions(values) {
  const parseCount = (text) => (text === "" ? undefined : Number(text));
  const parseLine = (text) => (text.trim() ? [text] : []);
  return {
    max_result_rows: parseCount(values.max_result_rows),
    min_group_size: parseCount(values.min_group_size),
    pre: parseLine(values.pre),
    post: parseLine(values.post),
  };
}

function describeWaivedLimit({ min_group_size: groupSizeMin, tables }) {
  const scope = tables.length > 0 ? ` for ${tables.join(", ")}` : "";
  return `minimum group size of ${formatNumber(groupSizeMin)}${scope}`;
}

function createWaiverNotice(waiver) {
  return createNotice(
    "warning",
    `The ${describeWaivedLimit(waiver)} cannot be enforced.`,
    p(
      `The query is not in a safe form, because ${waiver.reason}. Its result may show the values of single rows.`,
    ),
  );
}

function createWaiverControls(waiver) {
  const checkbox = input({ type: "checkbox", name: "waive_group_size", required: true });
  return [
    createWaiverNotice(waiver),
    label({ class: "row" }, checkbox, "Waive the minimum group size for this contract"),
  ];
}

function openApprovalDialog(info, sendDecision) {
  const createCountInput = (name) => input({ name, type: "number", min: 1 });
  const createExpressionInput = (name, placeholder) =>
    textarea({ name, placeholder, rows: 2, class: "monospace", spellcheck: "false" });
  openFormDialog({
    title: "Approve this contract?",
    content: [
      p(strong(formatTitle(info.title))),
      p(
        "Once every approver agrees, the data is released. You can revoke later, but a result that was already delivered cannot be recalled.",
      ),
      info.group_size_waiver && createWaiverControls(info.group_size_waiver),
      details(
        summary("Add conditions"),
        div(
          { class: "stack" },
          p(
            { class: "muted" },
            "A run that fails a condition is refused. Its result is never trimmed.",
          ),
          div(
            { class: "field-grid" },
            createField("Most result rows", createCountInput("max_result_rows")),
            createField("Smallest group behind a row", createCountInput("min_group_size")),
          ),
          createField(
            "Precondition (CEL)",
            createExpressionInput("pre", "input.row_count >= 100"),
            "Checked here before any release.",
          ),
          createField(
            "Postcondition (SQL)",
            createExpressionInput("post", "SELECT count(*) < 500 FROM result"),
            "Checked at the escrow before any delivery.",
          ),
        ),
      ),
    ],
    submitLabel: "Approve",
    submit: (values) =>
      sendDecision("approve", {
        conditions: parseConditions(values),
        waive_group_size: "waive_group_size" in values,
      }),
  });
}

function openRejectionDialog(info, sendDecision) {
  openFormDialog({
    title: "Reject this contract?",
    content: createField(
      "Reason",
      textarea({ name: "reason", rows: 3, maxlength: 2000 }),
      `${info.requester} sees this text. A rejection is final.`,
    ),
    submitLabel: "Reject",
    submitClass: "destructive",
    submit: (values) => sendDecision("reject", values),
  });
}

function getApprovalObstacle(info, policy) {
  if (info.requester === getQualifiedName())
    return "You proposed this contract, so another officer must approve it.";
  if (info.decided_by.includes(session.name) && info.decided_by.length < policy.required_officers)
    return "You approved. The policy requires a second officer.";
  return null;
}

function createActions(info, policy, sendDecision) {
  if (["approved", "suspended"].includes(info.state))
    return createRevokeLink("contract", info.contract_id, "Revoke…");
  if (info.state !== "pending") return null;
  const obstacle = getApprovalObstacle(info, policy);
  const createButton = (label, className, openDialog) =>
    button({ class: className, onclick: () => openDialog(info, sendDecision) }, label);
  return [
    obstacle && createNotice("info", obstacle),
    div(
      { class: "row fill" },
      !obstacle && createButton("Approve…", "primary", openApprovalDialog),
      createButton("Reject…", "caution", openRejectionDialog),
    ),
  ];
}

function renderDecision(info, policy, sendDecision) {
  const { max_result_rows: rowCountMax, min_group_size: groupSizeMin, pre, post } = info.conditions;
  const waiver = info.group_size_waiver;
  const isPending = info.state === "pending";
  const createExpressions = (expressions) => expressions?.map((text) => p(code(text)));
  return createCard(
    `Decision of ${session.member}`,
    createFields({
      State: createBadge(info.state),
      [DECIDER_LABELS[info.state] ?? "Approved by"]: info.decided_by.join(", "),
      "Revoked by": info.revoked_by,
      Note: info.message,
      "Most result rows": rowCountMax != null && formatNumber(rowCountMax),
      "Smallest group": groupSizeMin != null && formatNumber(groupSizeMin),
      Waived: waiver && !isPending && `The ${describeWaivedLimit(waiver)}`,
      Preconditions: createExpressions(pre),
      Postconditions: createExpressions(post),
    }),
    waiver && isPending && createWaiverNotice(waiver),
    hasRole("officer") && createActions(info, policy, sendDecision),
    hasRole("officer", "auditor") &&
      a(
        { href: `#/audit${encodeQuery({ contract_id: info.contract_id })}` },
        "Audit records of this contract",
      ),
  );
}

/** `policy` is the current policy document. Only the actions of an officer need it. */
export async function createDecisionCard(firstInfo, policy, signal) {
  const path = encodePath`contracts/${firstInfo.contract_id}`;
  const loadedInfos = [firstInfo];
  async function sendDecision(action, body) {
    // After an error, the card behind the dialog shows any decision that preceded this one.
    await callApi("POST", `${path}/${action}`, { body }).then(reloadRoute, (error) => {
      view.refresh();
      throw error;
    });
  }
  const view = await createLiveView({
    load: async () => loadedInfos.pop() ?? callApi("GET", path, { signal }),
    render: (info) => renderDecision(info, policy, sendDecision),
    getDelaySeconds: ({ state }) => (FINAL_STATES.includes(state) ? null : 10),
    signal,
  });
  return view;
}
