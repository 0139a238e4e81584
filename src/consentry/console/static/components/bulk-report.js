// Sends the decisions on several contracts, and reports what became of each.

import { tags } from "../core/dom.js";
import { formatCount } from "../core/format.js";
import { encodePath } from "../core/http.js";
import { callApi, session } from "../core/session.js";
import { loadValue, storeValue } from "../core/storage.js";
import { createNotice } from "./notices.js";
import { createBulletList, createContractLink, createSubtext } from "./widgets.js";

const { button, div, h3 } = tags;

const STORAGE_NAME = "bulkReport";
// By an item's `status`, in the order of display
const STATUS_LABELS = {
  failed: "Not decided by you",
  unknown: "It is unknown whether this took effect. Open it to check",
  unsent: "Not sent",
  pending: "Approved by you, and waiting for a second officer",
  approved: "Approved",
  rejected: "Rejected",
};
const DECIDED_STATUSES = ["pending", "approved", "rejected"];

function describeState({ state, decided_by: deciders, revoked_by: revoker }) {
  if (state === "approved")
    return `It was approved by ${deciders.join(", ")}, so its data may have left. Revoke it to stop that.`;
  const actor = state === "rejected" ? deciders.join(", ") : revoker;
  return actor ? `It was ${state} by ${actor}.` : `It is ${state}.`;
}

/**
 * Send `action` for each of `infos`, until `signal` aborts or the node is unavailable. The report
 * is stored before and after each request, so it is also correct if the page unloads.
 * `onProgress(info, index)` follows each contract that is decided, or whose decision is refused.
 */
export async function sendDecisions({ infos, action, body, signal, onProgress }) {
  const items = infos.map(({ contract_id, title }) => ({ contract_id, title, status: "unsent" }));
  storeValue(STORAGE_NAME, items);
  for (const [index, item] of items.entries()) {
    const setStatus = (status, message) => {
      Object.assign(item, { status, message });
      storeValue(STORAGE_NAME, items);
    };
    const path = encodePath`contracts/${item.contract_id}`;
    try {
      const current = await callApi("GET", path, { signal }); // The table may be seconds old.
      signal.throwIfAborted();
      if (current.state === "pending") {
        setStatus("unknown");
        const decided = await callApi("POST", `${path}/${action}`, { body });
        // The node also confirms a decision that a colleague or a rule has made first.
        if (!decided.decided_by.includes(session.name)) setStatus("failed", describeState(decided));
        else if (DECIDED_STATUSES.includes(decided.state)) setStatus(decided.state);
        else setStatus("approved", describeState(decided));
      } else {
        setStatus("failed", describeState(current));
      }
      onProgress(infos[index], index);
    } catch (error) {
      if (error.name === "AbortError") return;
      const isRefused = error.code && !error.isOutcomeUnknown && error.code !== "unreachable";
      setStatus(isRefused ? "failed" : item.status, error.message);
      if (error.isRetryable) return;
      if (isRefused) onProgress(infos[index], index);
    }
  }
}

/** Return a notice with the latest report, or null if there is none or it was dismissed. */
export function createReportNotice() {
  const items = loadValue(STORAGE_NAME);
  if (items === null) return null;
  const groups = Object.groupBy(items, (item) => item.status);
  const createItem = ({ contract_id, title, message }) => [
    createContractLink(contract_id, title),
    message && createSubtext(message),
  ];
  const lists = Object.entries(STATUS_LABELS).map(
    ([status, label]) =>
      groups[status] && div(h3(label), createBulletList(groups[status].map(createItem))),
  );
  function dismissReport() {
    storeValue(STORAGE_NAME, null);
    notice.remove();
  }
  const decidedCount = items.filter((item) => DECIDED_STATUSES.includes(item.status)).length;
  const notice = createNotice(
    decidedCount === items.length ? "success" : groups.failed ? "danger" : "warning",
    `Decided ${decidedCount} of ${formatCount(items.length, "contract")}:`,
    div(
      { class: "stack" },
      div({ class: "stack scroll-box" }, lists),
      div(button({ onclick: dismissReport }, "Dismiss")),
    ),
  );
  return notice;
}
