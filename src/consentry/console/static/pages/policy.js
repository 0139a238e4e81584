import { createCodeBlock } from "../components/code.js";
import { createEditor } from "../components/editor.js";
import {
  createActionButton,
  createForm,
  openFormDialog,
  openMessageDialog,
} from "../components/forms.js";
import { createNotice } from "../components/notices.js";
import { createPolicyDiff, openApplicationDialog } from "../components/policy-preview.js";
import { createTable } from "../components/tables.js";
import {
  createBadge,
  createBulletList,
  createCard,
  createPageHeader,
  createStatistics,
} from "../components/widgets.js";
import { setChildren, tags } from "../core/dom.js";
import { formatNames } from "../core/format.js";
import { reloadRoute } from "../core/router.js";
import { callApi, hasRole, session } from "../core/session.js";
import { loadValue, storeValue } from "../core/storage.js";

const { button, code, details, div, p, summary } = tags;

const STORAGE_NAME = "policyDraft";
const RULE_COLUMNS = [
  ["Name", (rule) => rule.name],
  [
    "When",
    (rule) =>
      rule.hash
        ? ["The computation is template ", code(rule.hash.slice(0, 10))]
        : rule.when
          ? code(rule.when)
          : "Nothing above matches",
    "wide",
  ],
  ["Action", (rule) => createBadge(rule.action ?? "approve")],
];

function describeMembers(patterns = []) {
  return patterns.includes("*") ? "Every member" : formatNames(patterns) || "Nobody";
}

/** List the lines that a colleague's version has removed from `base` and added to it. */
function createMergeNotice(base, current, onMerged) {
  return createNotice(
    "warning",
    `${current.user} applied version ${current.version} while you edited version ${base.version}.`,
    div(
      { class: "stack" },
      p("Your text is unchanged. Merge these changes into it, or it will undo them:"),
      createPolicyDiff(base.text, current.text),
      details(summary(`Version ${current.version}`), createCodeBlock(current.text, "yaml")),
      div(button({ type: "button", onclick: onMerged }, "I have merged them")),
    ),
  );
}

function discardDraft() {
  storeValue(STORAGE_NAME, null);
  reloadRoute();
}

/** The draft keeps the version on which it is based, so that a later one must still be merged. */
function createPolicyForm(info) {
  const draft = loadValue(STORAGE_NAME);
  const isRestored = draft !== null && draft.text !== info.text;
  const { text } = isRestored ? draft : info;
  let base = isRestored ? draft.base : info;
  const editor = createEditor({ name: "text", label: "Policy as YAML", language: "yaml", text });
  function storeDraft() {
    const { value } = editor.querySelector("textarea");
    storeValue(STORAGE_NAME, value === base.text ? null : { text: value, base });
  }
  if (!isRestored) storeValue(STORAGE_NAME, null);
  editor.addEventListener("input", storeDraft);
  const draftNotice =
    isRestored &&
    createNotice(
      "info",
      `This is your unapplied edit of version ${base.version}.`,
      button({ type: "button", onclick: discardDraft }, "Discard the edit"),
    );
  const conflict = div();
  async function previewPolicy(values) {
    const current = await callApi("GET", "policy");
    if (current.version !== base.version) {
      const changeBase = () => {
        base = current;
        storeDraft();
        setChildren(conflict);
      };
      setChildren(conflict, createMergeNotice(base, current, changeBase));
      return conflict.scrollIntoView({ block: "nearest" });
    }
    try {
      await openApplicationDialog(values.text, base, discardDraft);
    } catch (error) {
      editor.markError(error.message);
      throw error;
    }
  }
  const note = p(
    { class: "muted" },
    "A new version also applies to approved contracts, from their next permit.",
  );
  return createForm(
    previewPolicy,
    draftNotice,
    editor,
    conflict,
    div({ class: "row spread" }, note, button({ class: "primary" }, "Preview and apply…")),
  );
}

function hasSamePolicy(first, second) {
  return JSON.stringify(first.policy) === JSON.stringify(second.policy);
}

function createLateRejectionNotice(proposal, current) {
  const version = `version ${current.version}, which ${current.user} applied`;
  return hasSamePolicy(proposal, current)
    ? createNotice("danger", "The proposal is in force.", `It is ${version}. Edit it to undo it.`)
    : createNotice("warning", "The proposal no longer waits.", `The policy in force is ${version}.`);
}

/** An approval competes for the same version number, so only one of the two takes effect. */
function openRejectionDialog(label, proposal, { version, text }) {
  async function rejectProposal() {
    try {
      await callApi("PUT", "policy", { query: { expected_version: version }, body: text });
      reloadRoute();
    } catch (error) {
      if (error.isRetryable) throw error;
      const current = await callApi("GET", "policy");
      if (current.version === version) throw error;
      reloadRoute();
      openMessageDialog("The policy has changed", createLateRejectionNotice(proposal, current));
    }
  }
  openFormDialog({
    title: `${label} this proposal?`,
    content: p(
      `The current policy stays in force, as version ${version + 1}. That ends every waiting proposal.`,
    ),
    submitLabel: label,
    submitClass: "destructive",
    submit: rejectProposal,
  });
}

function createProposalCard(proposal, info) {
  const { proposal_id, base_version, user, loosenings, text } = proposal;
  const approveProposal = () =>
    openApplicationDialog(text, { ...info, version: base_version }, reloadRoute);
  const isOwn = user === session.name;
  const label = isOwn ? "Withdraw" : "Reject";
  const confirmRejection = () => openRejectionDialog(label, proposal, info);
  return createCard(
    `Proposal ${proposal_id} waits for a second officer`,
    p(`${user} proposes a looser policy. It is not applied yet:`),
    createBulletList(loosenings),
    createCodeBlock(text, "yaml"),
    hasRole("officer") &&
      div(
        { class: "row end" },
        button({ class: "caution", onclick: confirmRejection }, `${label}…`),
        !isOwn && createActionButton("Approve and apply…", approveProposal),
      ),
  );
}

/** Tell of the proposals that the version `info` has ended without applying them. */
async function createLapseNotices(info, signal) {
  if (info.version === 0) return [];
  const query = { base_version: info.version - 1 };
  return (await callApi("GET", "policy/proposals", { query, signal }))
    .filter((proposal) => !hasSamePolicy(proposal, info))
    .map(({ user, text }) =>
      createNotice(
        "warning",
        `Version ${info.version} ended a proposal of ${user}.`,
        details(summary("The proposed policy"), createCodeBlock(text, "yaml")),
      ),
    );
}

export async function renderPage({ signal }) {
  const [info, proposals] = await Promise.all(
    ["policy", "policy/proposals"].map((path) => callApi("GET", path, { signal })),
  );
  const {
    trusted_escrows,
    host_for,
    required_officers = 1,
    rules = [],
    templates = [],
  } = info.policy;
  return [
    createPageHeader(
      "Policy",
      info.version
        ? `Version ${info.version}, applied by ${[info.proposed_by, info.user].filter(Boolean).join(" and ")}.`
        : "No policy has been applied.",
    ),
    ...(await createLapseNotices(info, signal)),
    ...proposals.map((proposal) => createProposalCard(proposal, info)),
    createStatistics({
      "Trusted escrows": describeMembers(trusted_escrows),
      "We host jobs for": describeMembers(host_for),
      "Officers per approval": required_officers,
    }),
    createCard(
      "Rules, in order of evaluation",
      createTable(RULE_COLUMNS, [...rules, ...templates, { name: "Default", action: "review" }]),
    ),
    createCard(
      "Full policy",
      hasRole("officer") ? createPolicyForm(info) : createCodeBlock(info.text, "yaml"),
    ),
  ];
}
