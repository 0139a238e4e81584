// Loading, empty and error states.

import { tags } from "../core/dom.js";
import { formatLabel } from "../core/format.js";
import { session } from "../core/session.js";
import { getTransferRoute } from "./draft.js";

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

/** `tone` is "info", "success", "warning" or "danger". */
export function createNotice(tone, title, ...details) {
  const role = tone === "danger" ? "alert" : "status";
  return div({ class: `notice ${tone}`, role }, strong(title), details.length > 0 && div(details));
}

function createNodeLinks() {
  const origins = session.node_urls.map((url) => new URL(url).origin);
  const links = origins
    .filter((origin) => origin !== location.origin)
    .map((origin) => {
      const getUrl = () => `${origin}/${getTransferRoute()}`;
      const updateUrl = (event) => (event.target.href = getUrl()); // The draft may have changed
      return a({ href: getUrl(), onfocus: updateUrl, onclick: updateUrl }, origin);
    });
  return links.length > 0 && p({ class: "row" }, "Continue at another node:", links);
}

/** Show an `Error`, or the `reason`, `member` and `message` of a refused run. */
export function createErrorNotice({ code, reason, member, message }, title = ERROR_TITLES[code]) {
  if (reason === "cancelled") return createNotice("info", "Cancelled", p(message));
  if (reason === "expired") return createNotice("warning", "Expired", p(message));
  const refusal =
    reason && `Refused${member ? ` by ${member}` : ""}: ${formatLabel(reason).toLowerCase()}`;
  const className = message.includes("\n") ? "preformatted" : null;
  return createNotice(
    "danger",
    refusal || title || "The request failed",
    p({ class: className }, message),
    ["unreachable", "unavailable"].includes(code) && createNodeLinks(),
  );
}
