// What a policy would do to waiting and approved contracts, shown before it is applied.

import { tags } from "../core/dom.js";
import { formatNumber } from "../core/format.js";
import {
  createBulletList,
  createContractLink,
  createStatistics,
  createSubtext,
} from "./widgets.js";

const { div, h3, p } = tags;

const EFFECT_LABELS = {
  approved: "Waiting, then approved",
  rejected: "Waiting, then rejected",
  ended: "Approved, then ended",
};

function createContractList(label, { count, contracts }) {
  const hiddenCount = count - contracts.length;
  const items = contracts.map(({ contract_id, title, message }) => [
    createContractLink(contract_id, title),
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
        ? "An approval lets data leave, and a rejection is final. Restoring the policy undoes neither."
        : "No waiting or approved contract is affected.",
    ),
  ];
}
