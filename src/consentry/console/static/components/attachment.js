// Adds a file or an earlier run to the draft's `attachments`.

import { tags } from "../core/dom.js";
import { reloadRoute } from "../core/router.js";
import { callApi } from "../core/session.js";
import { loadDraft, storeDraft } from "./draft.js";
import { createField, openFormDialog, openMessageDialog } from "./forms.js";
import { createNotice } from "./notices.js";

const { input, p } = tags;

/** The terms stay text, because parsing them would change the numbers in them. */
function addEntry(terms, entry) {
  const match = terms.match(/^attachments:(?: *(\{)|.*(?=(?:\n *(?:#.*)?)*\n( +)[^ #\n])|.*)/m);
  if (!match) return `${terms.trimEnd()}\nattachments:\n  ${entry}`.trimStart();
  const end = match.index + match[0].length;
  const text = match[1] ? `${entry}, ` : `\n${match[2] ?? "  "}${entry}`;
  return `${terms.slice(0, end)}${text}${terms.slice(end)}`;
}

/** Remove the attachment `name`, an identifier, from a block or flow mapping. SQL ignores its case. */
function removeEntry(terms, name) {
  const key = `["']?${name}["']? *:`;
  const flowEntry = /(?:[^,{}]|\{[^{}]*\})+,? */gy;
  const isReplaced = (entry) => new RegExp(`^\\s*${key}`, "i").test(entry);
  return terms
    .replace(/(?<=^attachments: *\{)(?:[^{}]|\{[^{}]*\})*/m, (entries) =>
      entries.replace(flowEntry, (entry) => (isReplaced(entry) ? "" : entry)),
    )
    .replace(/(?<=^attachments: *(?:#.*)?$)(?:\n(?:[ #].*|$))*/m, (lines) => {
      const indent = lines.match(/^ +(?=[^ #\n])/m)?.[0] ?? "";
      const valueLines = `(?:(?:\\n *(?:#.*)?)*\\n${indent} +[^ #\\n].*)*`;
      return lines.replace(new RegExp(`\\n${indent}${key}.*${valueLines}`, "gi"), "");
    });
}

async function attachSource({ name, file, run_id }, signal) {
  if (Boolean(file.name) === Boolean(run_id)) throw new Error("Give either a file or a run id.");
  let source = { run_id: run_id.trim() };
  let warnings = [];
  if (file.name) {
    const query = { valid_for: loadDraft().terms.match(/^valid_for: *["']?(\w+)/m)?.[1] };
    const frame = await callApi("POST", "frames", { query, body: file, signal });
    source = { frame_id: frame.frame_id };
    warnings = frame.warnings ?? [];
  }
  const draft = loadDraft();
  const terms = addEntry(removeEntry(draft.terms, name), `${name}: ${JSON.stringify(source)}`);
  storeDraft({ ...draft, terms, isSubmitted: false });
  reloadRoute();
  if (warnings.length > 0) {
    const lines = warnings.map((warning) => p(warning));
    openMessageDialog("Skipped lines", createNotice("warning", file.name, lines));
  }
}

export function openAttachmentDialog() {
  openFormDialog({
    title: "Attach a file or a run",
    content: [
      createField(
        "Name",
        input({ name: "name", required: true, pattern: "[A-Za-z_]\\w*", placeholder: "suspects" }),
        "The SQL reads it as attached.suspects. It replaces an attachment of the same name.",
      ),
      createField(
        "CSV or Parquet file",
        input({ type: "file", name: "file", accept: ".csv,.parquet" }),
        "Up to a million rows. Only your member and the escrow can read them.",
      ),
      createField("Or a run id", input({ name: "run_id" }), "Its result stays at its escrow."),
    ],
    submitLabel: "Attach",
    submit: attachSource,
  });
}
