// What a policy would do to waiting and approved contracts, shown before it is applied.

import { tags } from "../core/dom.js";
import { formatNumber, formatTitle } from "../core/format.js";
import { createBulletList, createStatistics, createSubtext } from "./widgets.js";

const { code, div, h3, p } = tags;

const EFFECT_LABELS = {
  approved: "Would approve",
  rejected: "Would reject",
  ended: "Would end",
};

function createContractList(label, { count, contracts }) {
  const hiddenCount = count - contracts.length;
  const items = contracts.map(({ contract_id, title, message }) => [
    formatTitle(title),
    " ",
    code(contract_id.slice(0, 10)), // A link would discard the edited policy
    createSubtext(message),
  ]);
  if (hiddenCount) items.push(`and ${formatNumber(hiddenCount)} more`);
  return count > 0 && [h3(label), div({ class: "scroll-box" }, createBulletList(items))];
}

export function createPolicyPreview(preview) {
  const effects = Object.entries(EFFECT_LABELS).map(([name, label]) => [label, preview[name]]);
  return [
    createStatistics(
      Object.fromEntries(effects.map(([label, { count }]) => [label, formatNumber(count)])),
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
