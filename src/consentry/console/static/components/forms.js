// Form controls, and actions that show their progress and their errors.

import { setChildren, tags } from "../core/dom.js";
import { createErrorNotice } from "./notices.js";

const { button, dialog, div, form, h2, label, option, select, span } = tags;

export function createField(name, control, hint) {
  return label({ class: "field" }, span(name), control, hint && span({ class: "subtext" }, hint));
}

/** `labels` maps each value to its text. */
export function createSelect(name, labels, selectedValue) {
  const options = Object.entries(labels).map(([value, text]) =>
    option({ value, selected: value === selectedValue }, text),
  );
  return select({ name }, options);
}

/** Run `action` unless `control` is already busy. Unlike `disabled`, this keeps the focus. */
async function runExclusively(control, action) {
  if (control.ariaBusy === "true") return;
  control.ariaBusy = "true";
  try {
    await action();
  } finally {
    control.ariaBusy = "false";
  }
}

/** Return a form that calls `submit(values, submitter)`, and shows its error below `content`. */
export function createForm(submit, ...content) {
  const problem = div();
  const runningActions = new Set(); // One button of a form does not wait for another.
  async function handleSubmit(event) {
    event.preventDefault();
    const action = event.submitter?.value ?? "";
    if (runningActions.has(action)) return;
    runningActions.add(action);
    element.ariaBusy = "true";
    setChildren(problem);
    try {
      await submit(Object.fromEntries(new FormData(element)), event.submitter);
    } catch (error) {
      setChildren(problem, createErrorNotice(error)).scrollIntoView({ block: "nearest" });
    }
    runningActions.delete(action);
    element.ariaBusy = String(runningActions.size > 0);
  }
  const element = form({ class: "stack", onsubmit: handleSubmit }, content, problem);
  return element;
}

function openDialog(title, createContent) {
  const controller = new AbortController();
  function closeDialog() {
    controller.abort();
    element.close();
    element.remove();
  }
  const element = dialog({ "aria-label": title, oncancel: closeDialog, onclose: closeDialog });
  setChildren(
    element,
    div({ class: "stack" }, h2(title), createContent(closeDialog, controller.signal)),
  );
  addEventListener("hashchange", closeDialog, { once: true });
  document.body.append(element);
  element.showModal();
}

/** Open a modal form, which closes once `submit(values, signal)` succeeds. Closing aborts `signal`. */
export function openFormDialog({ title, content, submitLabel, submitClass = "primary", submit }) {
  openDialog(title, (close, signal) => {
    const cancelButton = button({ type: "button", onclick: close }, "Cancel");
    const buttons = div(
      { class: "row end" },
      cancelButton,
      button({ class: submitClass }, submitLabel),
    );
    return createForm((values) => submit(values, signal).then(close), content, buttons);
  });
}

export function openMessageDialog(title, content) {
  openDialog(title, (close) => [
    content,
    div({ class: "row end" }, button({ onclick: close }, "Close")),
  ]);
}

export function openErrorDialog(title, error) {
  if (error.name !== "AbortError") openMessageDialog(title, createErrorNotice(error));
}

/** Return a button that is busy while `action` runs, and reports its error in a dialog. */
export function createActionButton(text, action) {
  const showError = (error) => openErrorDialog(text, error);
  const element = button(
    { type: "button", onclick: () => runExclusively(element, action).catch(showError) },
    text,
  );
  return element;
}
