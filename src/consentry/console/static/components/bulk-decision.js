// Selects waiting contracts, and approves or rejects them together.

import { setChildren, tags } from "../core/dom.js";
import { formatCount, formatTitle } from "../core/format.js";
import { encodePath } from "../core/http.js";
import { callApi } from "../core/session.js";
import { createField, openFormDialog } from "./forms.js";
import { createNotice } from "./notices.js";
import { createBulletList, createSubtext } from "./widgets.js";

const { button, div, input, p, textarea } = tags;

/** Return the table column of the checkboxes, the buttons that act on the selection, and their
 * outcome. `onChange` is called after decisions. Pass each loaded page to `updateSelection`. */
export function createBulkDecision(onChange) {
  const selected = new Map(); // By contract id. It outlasts a reload of the table, and its pages
  const actions = div({ class: "row" });
  const outcome = div();

  function selectContract(info, isSelected) {
    if (isSelected) selected.set(info.contract_id, info);
    else selected.delete(info.contract_id);
    showActions();
  }

  function selectPage() {
    for (const checkbox of document.querySelectorAll("main td input:not(:checked)"))
      checkbox.click();
  }

  /** Deselect the contracts that have left the inbox. Those on its other pages stay selected. */
  async function updateSelection(pageItems) {
    const shownIds = new Set(pageItems.map((info) => info.contract_id));
    const otherIds = [...selected.keys()].filter((id) => !shownIds.has(id));
    const others = await Promise.all(
      otherIds.map((id) => callApi("GET", encodePath`contracts/${id}`)),
    );
    for (const info of others) if (info.state !== "pending") selectContract(info, false);
  }

  /** A contract that fails stays selected, and does not stop the others. `signal` stops them. */
  async function sendDecisions(infos, action, body, signal) {
    const decidedTitles = [];
    const failures = [];
    setChildren(outcome);
    for (const info of infos) {
      if (signal.aborted) break;
      if (!selected.has(info.contract_id)) continue;
      try {
        const path = encodePath`contracts/${info.contract_id}`;
        const { state } = await callApi("GET", path); // The table may be seconds old.
        if (signal.aborted) break;
        if (state !== "pending") throw new Error(`it is ${state}`);
        await callApi("POST", `${path}/${action}`, { body });
        selectContract(info, false);
        decidedTitles.push(formatTitle(info.title));
      } catch (error) {
        if (error.isRetryable && !signal.aborted) throw error;
        const doubt = error.isOutcomeUnknown ? " It may have taken effect." : "";
        failures.push(`${formatTitle(info.title)}: ${error.message}${doubt}`);
      }
    }
    onChange();
    if (signal.aborted) {
      const title = `Stopped. Decided ${decidedTitles.length} of ${formatCount(infos.length, "contract")}:`;
      const details = [createBulletList(decidedTitles), failures.map((text) => p(text))];
      setChildren(outcome, createNotice("warning", title, details));
    } else if (failures.length) {
      throw new Error(`All are decided, except:\n${failures.join("\n")}`);
    }
  }

  function openDialog(label, submitClass, note) {
    const infos = [...selected.values()];
    const items = infos.map((info) => [
      formatTitle(info.title),
      createSubtext(`${info.requester}, for ${info.purpose}`),
    ]);
    openFormDialog({
      title: `${label} ${formatCount(selected.size, "contract")}?`,
      content: [div({ class: "scroll-box" }, createBulletList(items)), note],
      submitLabel: label,
      submitClass,
      submit: (values, signal) => sendDecisions(infos, label.toLowerCase(), values, signal),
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
  return { column: ["Select", createCheckbox], actions, outcome, updateSelection };
}
