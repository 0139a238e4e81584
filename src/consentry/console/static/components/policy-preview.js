// What a policy would do to waiting and approved contracts, and the dialog that applies it.

import { setChildren, tags } from "../core/dom.js";
import { formatNumber, formatTitle } from "../core/format.js";
import { listChangedLines } from "../core/line-diff.js";
import { callApi } from "../core/session.js";
import { createCodeBlock } from "./code.js";
import { openFormDialog } from "./forms.js";
import { createNotice } from "./notices.js";
import { createBulletList, createStatistics, createSubtext } from "./widgets.js";

const { code, div, h3, input, label, p } = tags;

const EFFECT_LABELS = {
  approved: "Would approve",
  rejected: "Would reject",
  ended: "Would end",
};

function createContractList(heading, { count, contracts }) {
  const hiddenCount = count - contracts.length;
  const items = contracts.map(({ contract_id, title, message }) => [
    formatTitle(title),
    " ",
    code(contract_id.slice(0, 10)), // A link would close the dialog
    createSubtext(message),
  ]);
  if (hiddenCount) items.push(`and ${formatNumber(hiddenCount)} more`);
  return count > 0 && [h3(heading), div({ class: "scroll-box" }, createBulletList(items))];
}

/** Show the lines that `newText` removes from `oldText` and adds to it. */
export function createPolicyDiff(oldText, newText) {
  const changes = listChangedLines(oldText.split("\n"), newText.split("\n"));
  return createCodeBlock(changes.join("\n") || "# No line differs", "yaml");
}

function createPolicyPreview(preview) {
  const effects = Object.entries(EFFECT_LABELS).map(([name, text]) => [text, preview[name]]);
  return [
    createStatistics(
      Object.fromEntries(effects.map(([text, { count }]) => [text, formatNumber(count)])),
    ),
    effects.map((effect) => createContractList(...effect)),
    p(
      { class: "muted" },
      effects.some(([, { count }]) => count > 0)
        ? "An approval lets data leave, and a rejection is final. An approved contract ends at its next run or fetch."
        : "No waiting or approved contract is affected.",
    ),
  ];
}

async function createWarnings(text, preview) {
  const createWarning = (title, items) => createNotice("warning", title, createBulletList(items));
  const proposals = preview.needs_second_officer ? [] : await callApi("GET", "policy/proposals");
  return [
    preview.removed_rules.length > 0 &&
      createWarning("This removes these rules and templates:", preview.removed_rules),
    proposals
      .filter((item) => item.text !== text)
      .map(({ user, loosenings }) =>
        createWarning(`This ends the waiting proposal of ${user}:`, loosenings),
      ),
  ];
}

/** Show what replacing the version `base` with `text` would do, and apply it once confirmed. */
export async function openApplicationDialog(text, base, onApplied) {
  const loadPreview = () => callApi("POST", "policy/preview", { body: text });
  let preview = await loadPreview();
  const effects = div({ class: "stack" }, createPolicyPreview(preview));

  async function applyPolicy({ accepts_changes: acceptsChanges }) {
    const query = {
      expected_version: base.version,
      expected_effects: acceptsChanges ? null : preview.effects_digest,
    };
    try {
      await callApi("PUT", "policy", { query, body: text });
    } catch (error) {
      if (error.code === "conflict") await reportChangedEffects();
      if (error.code !== "policy_pending") throw error;
    }
    onApplied();
  }

  async function reportChangedEffects() {
    const current = await loadPreview();
    if (current.base_version !== base.version) return;
    preview = current;
    // Otherwise a steady stream of contracts would prevent every change of the policy.
    const override = label(
      { class: "choice" },
      input({ type: "checkbox", name: "accepts_changes" }),
      "Apply it even if further contracts arrive",
    );
    setChildren(effects, createPolicyPreview(preview), div(override));
    throw new Error(
      "Nothing was applied, because the affected contracts changed. Check them again.",
    );
  }

  openFormDialog({
    title: preview.needs_second_officer
      ? "Propose this policy to a second officer?"
      : `Apply this policy as version ${base.version + 1}?`,
    content: [
      await createWarnings(text, preview),
      h3(`Changes to version ${base.version}`),
      div({ class: "scroll-box" }, createPolicyDiff(base.text, text)),
      effects,
    ],
    submitLabel: "Apply",
    submitClass: preview.rejected.count + preview.ended.count ? "destructive" : "primary",
    submit: applyPolicy,
  });
}
