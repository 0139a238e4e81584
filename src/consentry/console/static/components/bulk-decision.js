// Selects waiting contracts, and approves or rejects them together.

import { setChildren, tags } from "../core/dom.js";
import { formatCount, formatTitle } from "../core/format.js";
import { encodePath } from "../core/http.js";
import { callApi } from "../core/session.js";
import { loadValue, storeValue } from "../core/storage.js";
import { createReportNotice, sendDecisions } from "./bulk-report.js";
import { createTermBadges, listNotableTerms } from "./contract-columns.js";
import { createField, openFormDialog, openMessageDialog } from "./forms.js";
import { createBulletList, createSubtext } from "./widgets.js";

const { button, div, input, p, textarea } = tags;

const STORAGE_NAME = "selection";

function summarizeContract(info) {
  const { contract_id, title, requester, purpose } = info;
  return { contract_id, title, requester, purpose, terms: listNotableTerms(info) };
}

/** Return the table column of the checkboxes, the buttons that act on the selection, and their
 * outcome. `onChange` is called after decisions. Pass each loaded page to `updateSelection`. */
export function createBulkDecision(onChange) {
  const selected = new Map(loadValue(STORAGE_NAME)); // By contract id, across the table's pages
  const actions = div({ class: "row" });
  const outcome = div(createReportNotice());
  let shownIds = new Set();

  function storeSelection() {
    storeValue(STORAGE_NAME, [...selected]);
    showActions();
  }

  function selectContract(info, isSelected) {
    if (isSelected) selected.set(info.contract_id, summarizeContract(info));
    else selected.delete(info.contract_id);
    storeSelection();
    for (const checkbox of document.querySelectorAll("main td input:checked"))
      checkbox.checked = selected.has(checkbox.value);
  }

  function clearSelection() {
    for (const info of [...selected.values()]) selectContract(info, false);
  }

  function selectPage() {
    for (const checkbox of document.querySelectorAll("main td input:not(:checked)"))
      checkbox.click();
  }

  /** Deselect the contracts that have left the inbox. Those on its other pages stay selected. */
  async function updateSelection(pageItems) {
    const pageIds = new Set(pageItems.map((info) => info.contract_id));
    const otherIds = [...selected.keys()].filter((id) => !pageIds.has(id));
    const others = await Promise.all(
      otherIds.map((id) => callApi("GET", encodePath`contracts/${id}`)),
    );
    for (const info of others) if (info.state !== "pending") selectContract(info, false);
    const previousCount = countHidden();
    shownIds = pageIds;
    if (countHidden() !== previousCount) showActions();
  }

  function countHidden() {
    return [...selected.keys()].filter((id) => !shownIds.has(id)).length;
  }

  function openDialog(label, submitClass, note) {
    const infos = [...selected.values()];
    const items = infos.map((info) => [
      formatTitle(info.title),
      createSubtext(`${info.requester}, for ${info.purpose}`),
      createTermBadges(info.terms ?? []), // Release 0.6.0 stored a selection without `terms`.
    ]);
    const progress = p({ class: "muted", role: "status" });
    function showProgress(info, index) {
      selectContract(info, false);
      setChildren(progress, `${index + 1} of ${infos.length} done`);
    }
    async function decideContracts(body, signal) {
      const action = label.toLowerCase();
      setChildren(outcome);
      await sendDecisions({ infos, action, body, signal, onProgress: showProgress });
      if (!outcome.isConnected) return openMessageDialog("Inbox", createReportNotice());
      setChildren(outcome, createReportNotice());
      onChange();
    }
    openFormDialog({
      title: `${label} ${formatCount(selected.size, "contract")}?`,
      content: [div({ class: "scroll-box" }, createBulletList(items)), note, progress],
      submitLabel: label,
      submitClass,
      submit: decideContracts,
    });
  }

  function showActions() {
    const createButton = (label, className, onclick) =>
      button({ class: className, disabled: selected.size === 0, onclick }, label);
    const reason = textarea({ name: "reason", rows: 2, maxlength: 2000 });
    setChildren(
      actions,
      countHidden() > 0 && createSubtext(`${countHidden()} selected outside this page`),
      button({ onclick: selectPage }, "Select this page"),
      createButton("Clear selection", null, clearSelection),
      createButton(`Approve ${selected.size}…`, "primary", () =>
        openDialog("Approve", "primary", p("Once every approver agrees, the data is released.")),
      ),
      createButton(`Reject ${selected.size}…`, "caution", () =>
        openDialog("Reject", "destructive", createField("Reason", reason, "A rejection is final.")),
      ),
    );
  }

  const createCheckbox = (info) =>
    input({
      type: "checkbox",
      value: info.contract_id,
      "aria-label": `Select ${formatTitle(info.title)}`,
      checked: selected.has(info.contract_id),
      onchange: (event) => selectContract(info, event.target.checked),
    });
  showActions();
  return { column: ["Select", createCheckbox], actions, outcome, updateSelection };
}
