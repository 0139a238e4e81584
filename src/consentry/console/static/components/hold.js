// The notice above every page while the member is on hold, and the form that ends the hold.

import { setChildren, tags } from "../core/dom.js";
import { formatNames, formatTime } from "../core/format.js";
import { callApi, hasRole, session } from "../core/session.js";
import { createActionButton, openFormDialog } from "./forms.js";
import { createNotice } from "./notices.js";

const { a, div, input, label, p } = tags;

const TIMEOUT_SECONDS = 1;

function openConfirmation({ hold_id, policy_version }, onChange) {
  const createCheck = (text) =>
    label({ class: "row" }, input({ type: "checkbox", required: true }), text);
  openFormDialog({
    title: "End the hold",
    content: [
      p("New contracts can then be approved. Contracts from before the hold stay void."),
      createCheck(`Policy version ${policy_version} is our current policy.`),
      createCheck("Every revocation that must stay in force is listed."),
    ],
    submitLabel: "Confirm",
    submit: () => callApi("POST", "hold/end", { body: { hold_id, policy_version } }).then(onChange),
  });
}

function describeHold(status, onChange) {
  const { confirmed_by, required_officers, waiting_for } = status;
  const restored = status.restored_revocations;
  const review = async () => openConfirmation(await callApi("GET", "hold"), onChange);
  return createNotice(
    "warning",
    `${session.member} is on hold, and grants and releases nothing`,
    p(`Since ${formatTime(status.started_at)}: ${status.description}.`),
    hasRole("officer")
      ? p(
          "Recent changes may be lost. Check the ",
          a({ href: "#/policy" }, "policy"),
          " and the ",
          a({ href: "#/revocations" }, "revocations"),
          ", and repeat what is missing before you end the hold.",
        )
      : p("An officer must confirm the policy and the revocations."),
    restored.length > 0 && p(`Revocations restored from witnesses: ${formatNames(restored)}.`),
    status.unanswered_members.length > 0 &&
      p(`${formatNames(status.unanswered_members)} may have witnessed other lost revocations.`),
    confirmed_by.length > 0 &&
      p(`Confirmed by ${formatNames(confirmed_by)}; ${required_officers} officers are required.`),
    waiting_for.length > 0 &&
      p(`Revocations are acknowledged once ${formatNames(waiting_for)} answer.`),
    hasRole("officer") &&
      !confirmed_by.includes(session.name) &&
      p(createActionButton("End the hold", review)),
  );
}

/** Return the notice, or null unless the member is on hold. */
export async function createHoldNotice(pageSignal) {
  // The page's own request reports a node that does not answer.
  const signal = AbortSignal.any([pageSignal, AbortSignal.timeout(1000 * TIMEOUT_SECONDS)]);
  const status = await callApi("GET", "hold", { signal }).catch(() => null);
  if (!status?.is_held) return null;
  const element = div();
  const showStatus = (next) => setChildren(element, next.is_held && describeHold(next, showStatus));
  return showStatus(status);
}
