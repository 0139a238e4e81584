// A textarea over a highlighted copy of its text, so editing, undo and Tab stay native.

import { setChildren, tags } from "../core/dom.js";
import { createCodeLines } from "./code.js";

const { div, pre, textarea } = tags;

export function createEditor({ name, label, language, text, placeholder }) {
  const highlighted = pre({ class: "code", "aria-hidden": "true" });
  const input = textarea({
    name,
    placeholder,
    "aria-label": label,
    spellcheck: "false",
    autocapitalize: "off",
    oninput: highlightText,
  });
  input.value = text;
  highlightText();

  function highlightText() {
    setChildren(highlighted, createCodeLines(input.value, language));
  }

  function insertText(insertedText) {
    input.focus();
    input.setRangeText(insertedText, input.selectionStart, input.selectionEnd, "end");
    input.dispatchEvent(new Event("input", { bubbles: true }));
  }

  /** If `message` states "line L, column C", mark that line and select the token there. */
  function markError(message) {
    const [, line, column] = (message.match(/line (\d+), column (\d+)/) ?? []).map(Number);
    const lines = input.value.split("\n");
    if (!(line <= lines.length)) return;
    highlighted.children[line - 1].classList.add("has-error");
    const linePrefix = [...lines[line - 1]].slice(0, column - 1).join(""); // Columns count code points
    const start = [...lines.slice(0, line - 1), linePrefix].join("\n").length;
    input.focus();
    input.setSelectionRange(start, start + input.value.slice(start).match(/^\w+|^.?/u)[0].length);
  }

  return Object.assign(div({ class: "editor" }, highlighted, input), { insertText, markError });
}
