// Selects waiting contracts, and approves or rejects them together.

import { setChildren, tags } from "../core/dom.js";
import { formatCount, formatTitle } from "../core/format.js";
import { encodePath } from "../core/http.js";
import { reloadRoute } from "../core/router.js";
import { callApi } from "../core/session.js";
import { createField, openFormDialog } from "./forms.js";
import { createBulletList, createSubtext } from "./widgets.js";

const { button, div, input, p, textarea } = tags;

/** Return the table column of the checkboxes, and the buttons that act on the selection. */
export function createBulkDecision() {
  const selected = new Map(); // By contract id. It outlasts a reload of the table, and its pages
  const actions = div({ class: "row" });

  function selectContract(info, isSelected) {
    if (isSelected) selected.set(info.contract_id, info);
    else selected.delete(info.contract_id);
    showActions();
  }

  function selectPage() {
    for (const checkbox of document.querySelectorAll("main td input:not(:checked)"))
      checkbox.click();
  }

  /** A contract that fails stays selected, and does not stop the others. */
  async function sendDecisions(action, body) {
    const failures = [];
    for (const info of [...selected.values()]) {
      try {
        await callApi("POST", encodePath`contracts/${info.contract_id}/${action}`, { body });
        selectContract(info, false);
      } catch (error) {
        if (error.isRetryable) throw error;
        failures.push(`${formatTitle(info.title)}: ${error.message}`);
      }
    }
    if (failures.length) throw new Error(`All are decided, except:\n${failures.join("\n")}`);
    reloadRoute();
  }

  function openDialog(label, submitClass, note) {
    const items = [...selected.values()].map((info) => [
      formatTitle(info.title),
      createSubtext(`${info.requester}, for ${info.purpose}`),
    ]);
    openFormDialog({
      title: `${label} ${formatCount(selected.size, "contract")}?`,
      content: [div({ class: "scroll-box" }, createBulletList(items)), note],
      submitLabel: label,
      submitClass,
      submit: (values) => sendDecisions(label.toLowerCase(), values),
    });
  }

  function showActions() {
    const createButton = (label, className, onclick) =>
      button({ class: className, disabled: selected.size === 0, onclick }, label);
    const reason = textarea({ name: "reason", rows: 2, maxlength: 2000 });
    setChildren(
      actions,
      button({ onclick: selectPage }, "Select this page"),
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
      "aria-label": `Select ${formatTitle(info.title)}`,
      checked: selected.has(info.contract_id),
      onchange: (event) => selectContract(info, event.target.checked),
    });
  showActions();
  return { column: ["Select", createCheckbox], actions };
}
