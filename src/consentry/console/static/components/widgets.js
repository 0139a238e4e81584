// Small presentational elements that several pages share.

import { tags } from "../core/dom.js";
import { formatLabel, formatRelativeTime, formatTime, formatTitle } from "../core/format.js";
import { encodePath, encodeQuery } from "../core/http.js";

const { a, code, dd, div, dl, dt, h1, h2, header, li, p, section, span, time, ul } = tags;

/** A run waits for these only after every approver has approved its standing contract. */
export const WINDOW_WAIT_REASONS = ["window", "complete_through"];

const TONES = {
  success: ["approved", "approve", "approval", "ready", "acknowledged"],
  warning: ["pending", "pending_approval", "review", "recorded", "recovering", "suspended"],
  danger: [
    "rejected",
    "reject",
    "rejection",
    "refused",
    "revoked",
    "revocation",
    "no_quorum",
    "no_sandbox",
    "storage_error",
  ],
  info: [
    "running",
    "release",
    "estimate",
    "precondition",
    "comparison",
    "target_size",
    "join_keys",
    "key_check",
    "delivery",
  ],
};

export function createBadge(state, label = formatLabel(state)) {
  const tone = Object.keys(TONES).find((name) => TONES[name].includes(state)) ?? "neutral";
  return span({ class: `badge ${tone}` }, label);
}

/** Show a ready run whose result can no longer be fetched like a refused one. */
export function applyFetchRefusal(run) {
  const { reason, member, message } = run.fetch_refusal ?? {};
  return reason ? { ...run, state: "refused", reason, member, message } : run;
}

/** A cancellation, a revocation and an expiry have the state "refused", but their own label. */
export function getRunState({ state, reason }) {
  return ["cancelled", "revoked", "expired"].includes(reason) ? reason : state;
}

/** Return whether `run` waits only for `reasons`. The API calls such a run `pending_approval`. */
export function isWaitingOnlyFor(run, reasons) {
  const actualReasons = Object.values(run.wait_reasons);
  return (
    run.state === "pending_approval" &&
    actualReasons.length > 0 &&
    actualReasons.every((reason) => reasons.includes(reason))
  );
}

export function isUnconfirmed(run) {
  return run.state === "ready" && run.waiting_for.length > 0;
}

export function createRunBadge(run) {
  if (isUnconfirmed(run)) return createBadge("pending", "Ready, unconfirmed");
  if (isWaitingOnlyFor(run, [...WINDOW_WAIT_REASONS, "quota"])) return createBadge("waiting");
  return createBadge(getRunState(run));
}

export function createPageHeader(title, description, ...actions) {
  return header(
    { class: "page-header" },
    div(h1(title), p({ class: "muted" }, description)),
    div({ class: "row" }, actions),
  );
}

export function createCard(title, ...content) {
  return section({ class: "card stack" }, h2(title), content);
}

export function createChips(names) {
  return ul(
    { class: "chips" },
    names.map((name) => li(name)),
  );
}

export function createBulletList(items) {
  return ul(
    { class: "bullets" },
    items.map((item) => li(item)),
  );
}

/** Return a definition list of the entries of `fields` that have a value. */
export function createFields(fields) {
  const entries = Object.entries(fields).filter(
    ([, value]) => value != null && value !== "" && value !== false,
  );
  return dl(
    { class: "fields" },
    entries.map(([name, value]) => [dt(name), dd(value)]),
  );
}

export function createStatistics(values) {
  return dl(
    { class: "statistics" },
    Object.entries(values).map(([name, value]) => div(dt(name), dd(value))),
  );
}

export function createTime(unixSeconds) {
  return time({ title: formatTime(unixSeconds) }, formatRelativeTime(unixSeconds));
}

export function createSubtext(...text) {
  return span({ class: "subtext" }, text);
}

/** Link to a contract by its title, or by the start of its id if `title` is omitted. */
export function createContractLink(contractId, title) {
  const label = title === undefined ? code(contractId.slice(0, 10)) : formatTitle(title);
  return a({ href: encodePath`#/contracts/${contractId}` }, label);
}

export function createRevokeLink(kind, name, label) {
  return a({ class: "button caution", href: `#/revocations${encodeQuery({ kind, name })}` }, label);
}
