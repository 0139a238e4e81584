// The open downloads of removed members, for which revocations wait until an officer decides.

import { tags } from "../core/dom.js";
import { callApi, hasRole } from "../core/session.js";
import { createField, openFormDialog } from "./forms.js";
import { createLocalPagedTable } from "./tables.js";
import { createContractLink, createSubtext } from "./widgets.js";

const { button, div, h2, input, p } = tags;

function openAbandonmentDialog({ attempt_id, recipient, run_id }, onChange) {
  openFormDialog({
    title: "Abandon this permit?",
    content: [
      p(
        `Revocations will not wait for it. If its member is only cut off, ${recipient} can still receive the result of run ${run_id}.`,
      ),
      createField("Reason", input({ name: "reason", required: true, maxlength: 1000 })),
    ],
    submitLabel: "Abandon",
    submitClass: "danger",
    submit: ({ reason }) =>
      callApi("POST", "abandonments", { body: { attempt_ids: [attempt_id], reason } }).then(
        onChange,
      ),
  });
}

/** Return null if `permits` is empty. */
export function createAbandonmentSection(permits, onChange) {
  if (permits.length === 0) return null;
  const columns = [
    ["Recipient", (permit) => [permit.recipient, createSubtext(`At ${permit.holder}`)]],
    ["Contract", (permit) => createContractLink(permit.contract_id)],
    ["Run", (permit) => permit.run_id],
    [
      "Action",
      (permit) =>
        hasRole("officer") &&
        button({ onclick: () => openAbandonmentDialog(permit, onChange) }, "Abandon…"),
    ],
  ];
  return div(
    { class: "stack" },
    h2("Downloads of removed members"),
    p("These are not confirmed as stopped. A revocation that covers one stays recorded."),
    createLocalPagedTable(columns, permits),
  );
}
