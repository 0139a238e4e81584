// Loading, empty and error states.

import { tags } from "../core/dom.js";
import { formatLabel } from "../core/format.js";
import { callApi, session } from "../core/session.js";
import { getTransferRoute, renewNonce } from "./draft.js";

const { a, div, p, span, strong } = tags;

const ERROR_TITLES = {
  invalid_contract: "The contract is not valid",
  invalid_policy: "The policy is not valid",
  unauthenticated: "The token was not accepted",
  permission_denied: "Not permitted",
};

export function createSpinner(...label) {
  return p({ class: "loading", role: "status" }, span({ class: "spinner" }), label);
}

export function createEmptyState(title, ...details) {
  return div({ class: "empty" }, strong(title), p(details));
}

export function createNoMatchState(...details) {
  return createEmptyState("No match for these filters", ...details);
}

/** `tone` is "info", "success", "warning" or "danger". */
export function createNotice(tone, title, ...details) {
  const role = tone === "danger" ? "alert" : "status";
  return div({ class: `notice ${tone}`, role }, strong(title), details.length > 0 && div(details));
}

/** `unavailable` may have its cause at another member, where no other node would help. */
function createNodeLinks(code) {
  const origins = session.node_urls.map((url) => new URL(url).origin);
  const links = origins
    .filter((origin) => origin !== location.origin)
    .map((origin) => {
      const getUrl = () => `${origin}/${getTransferRoute()}`;
      const updateUrl = (event) => (event.target.href = getUrl()); // The draft may have changed
      const transferDraft = (event) => {
        updateUrl(event);
        renewNonce();
      };
      const handlers = { onfocus: updateUrl, onclick: transferDraft, onauxclick: transferDraft };
      return a({ href: getUrl(), oncontextmenu: transferDraft, ...handlers }, origin);
    });
  const element = div();
  const showLinks = () => element.append(p({ class: "row" }, "Continue at another node:", links));
  if (code === "unreachable") showLinks();
  else callApi("GET", "health/ready").catch(showLinks);
  return links.length > 0 && element;
}

/** Show an `Error`, or the `reason`, `member` and `message` of a refused run. */
export function createErrorNotice(error, title = ERROR_TITLES[error.code]) {
  const { code, reason, member, message } = error;
  if (error.isOutcomeUnknown) title = "It is unknown whether this took effect. Repeat it, or check";
  if (reason === "cancelled") return createNotice("info", "Cancelled", p(message));
  if (reason === "expired") return createNotice("warning", "Expired", p(message));
  const refusal =
    reason && `Refused${member ? ` by ${member}` : ""}: ${formatLabel(reason).toLowerCase()}`;
  const className = message.includes("\n") ? "preformatted" : null;
  return createNotice(
    "danger",
    refusal || title || "The request failed",
    p({ class: className }, message),
    ["unreachable", "unavailable"].includes(code) && createNodeLinks(code),
  );
}
