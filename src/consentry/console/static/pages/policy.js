import { createCodeBlock } from "../components/code.js";
import { createEditor } from "../components/editor.js";
import { createActionButton, createForm, openFormDialog } from "../components/forms.js";
import { createNotice } from "../components/notices.js";
import { createPolicyPreview } from "../components/policy-preview.js";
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
import { listChangedLines } from "../core/line-diff.js";
import { reloadRoute } from "../core/router.js";
import { callApi, hasRole, session } from "../core/session.js";

const { button, code, details, div, p, summary } = tags;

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

/** Show what `text` would do, and apply it once the officer confirms. */
async function openApplicationDialog(text, baseVersion) {
  const preview = await callApi("POST", "policy/preview", { body: text });
  const others = (await callApi("GET", "policy/proposals")).filter((item) => item.text !== text);
  const warnings = others.map(({ user, loosenings }) =>
    createNotice(
      "warning",
      `This ends the waiting proposal of ${user}:`,
      createBulletList(loosenings),
    ),
  );
  async function applyPolicy() {
    try {
      await callApi("PUT", "policy", { query: { expected_version: baseVersion }, body: text });
    } catch (error) {
      if (error.code !== "policy_pending") throw error;
    }
    reloadRoute();
  }
  openFormDialog({
    title: preview.needs_second_officer
      ? "Propose this policy to a second officer?"
      : `Apply this policy as version ${baseVersion + 1}?`,
    content: [!preview.needs_second_officer && warnings, createPolicyPreview(preview)],
    submitLabel: "Apply",
    submitClass: preview.rejected.count + preview.ended.count ? "destructive" : "primary",
    submit: applyPolicy,
  });
}

/** List the lines that a colleague's version has removed from `base` and added to it. */
function createMergeNotice(base, current, onMerged) {
  const [baseLines, currentLines] = [base, current].map(({ text }) => text.split("\n"));
  const changes = listChangedLines(baseLines, currentLines);
  return createNotice(
    "warning",
    `${current.user} applied version ${current.version} while you edited version ${base.version}.`,
    div(
      { class: "stack" },
      p("Your text is unchanged. Merge these changes into it, or it will undo them:"),
      createCodeBlock(changes.join("\n") || "# No line differs", "yaml"),
      details(summary(`Version ${current.version}`), createCodeBlock(current.text, "yaml")),
      div(button({ type: "button", onclick: onMerged }, "I have merged them")),
    ),
  );
}

function createPolicyForm(base) {
  const { text } = base;
  const editor = createEditor({ name: "text", label: "Policy as YAML", language: "yaml", text });
  const conflict = div();
  async function previewPolicy(values) {
    const current = await callApi("GET", "policy");
    if (current.version !== base.version) {
      const changeBase = () => {
        base = current;
        setChildren(conflict);
      };
      setChildren(conflict, createMergeNotice(base, current, changeBase));
      return conflict.scrollIntoView({ block: "nearest" });
    }
    try {
      await openApplicationDialog(values.text, base.version);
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
    editor,
    conflict,
    div({ class: "row spread" }, note, button({ class: "primary" }, "Preview and apply…")),
  );
}

function createProposalCard({ proposal_id, base_version, user, loosenings, text }) {
  const approveProposal = () => openApplicationDialog(text, base_version);
  return createCard(
    `Proposal ${proposal_id} waits for a second officer`,
    p(`${user} proposes a looser policy. It is not applied yet:`),
    createBulletList(loosenings),
    createCodeBlock(text, "yaml"),
    hasRole("officer") &&
      user !== session.name &&
      div({ class: "row end" }, createActionButton("Approve and apply…", approveProposal)),
  );
}

/** Tell of the proposals that the version `info` has ended without applying them. */
async function createLapseNotices(info, signal) {
  if (info.version === 0) return [];
  const query = { base_version: info.version - 1 };
  return (await callApi("GET", "policy/proposals", { query, signal }))
    .filter(({ policy }) => JSON.stringify(policy) !== JSON.stringify(info.policy))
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
    ...proposals.map(createProposalCard),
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
