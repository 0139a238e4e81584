// Formats values for display. Times are in UTC, as in contracts and SQL.

const RELATIVE_TIME = new Intl.RelativeTimeFormat("en");
const TIME_UNITS = [
  ["day", 86400],
  ["hour", 3600],
  ["minute", 60],
];
const WAIT_DESCRIPTIONS = {
  window: "the window has not ended",
  complete_through: "a table is not complete through the end of the window",
  quota: "the requester is at its quota",
  outage: "not answering",
  overload: "overloaded",
  disk: "too little free disk space",
  retry: "an attempt failed, and will be repeated",
  roster: "a roster entry is missing or outdated",
  version: "runs another protocol version",
  queue: "queued behind other jobs",
};
const INTERVAL_UNITS = { d: 86400, h: 3600, min: 60, s: 1 };
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];

export function formatTime(unixSeconds) {
  return `${new Date(unixSeconds * 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;
}

export function formatRelativeTime(unixSeconds) {
  const seconds = unixSeconds - Date.now() / 1000;
  const match = TIME_UNITS.find(([, unitSeconds]) => Math.abs(seconds) >= unitSeconds);
  if (match) return RELATIVE_TIME.format(Math.round(seconds / match[1]), match[0]);
  return seconds > 5 ? "in under a minute" : "just now";
}

export function formatDuration(seconds) {
  if (seconds < 1) return `${Math.max(0, Math.round(seconds * 1000))} ms`;
  if (seconds < 120) return `${seconds.toFixed(1)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** Unlike `formatDuration`, this does not round. `seconds` is a positive integer. */
export function formatInterval(seconds) {
  const parts = [];
  for (const [unit, unitSeconds] of Object.entries(INTERVAL_UNITS)) {
    if (seconds >= unitSeconds) parts.push(`${Math.floor(seconds / unitSeconds)} ${unit}`);
    seconds %= unitSeconds;
  }
  return parts.join(" ");
}

export function formatNumber(number) {
  return number.toLocaleString("en-US");
}

export function formatCount(count, noun) {
  return `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatBytes(byteCount) {
  const exponent = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log10(byteCount || 1) / 3));
  return `${(byteCount / 1000 ** exponent).toFixed(exponent ? 1 : 0)} ${BYTE_UNITS[exponent]}`;
}

/** Turn an identifier such as `pending_approval` into "Pending approval". */
export function formatLabel(identifier) {
  return identifier.charAt(0).toUpperCase() + identifier.slice(1).replaceAll("_", " ");
}

export function formatNames(names, countMax = 3) {
  const hiddenCount = names.length - countMax;
  if (hiddenCount <= 1) return names.join(", ");
  return `${names.slice(0, countMax).join(", ")} and ${hiddenCount} more`;
}

export function formatTitle(title) {
  return title || "Untitled contract";
}

/** Return the window of a scheduled run, or null. */
export function formatWindow({ child_contract_id, parameters }) {
  const times = [parameters.window_start?.timestamp, parameters.window_end?.timestamp];
  if (!child_contract_id || !times.every(Boolean)) return null;
  return `Window ${times.join(" to ").replaceAll("T", " ")} UTC`;
}

export function formatWait(member, reason) {
  return reason ? `${member} (${WAIT_DESCRIPTIONS[reason] ?? reason})` : member;
}

/** Name the members in `waiting_for` of a ready run. */
export function formatUnconfirmedMembers({ waiting_for, wait_reasons }) {
  const describeMember = (member) =>
    wait_reasons[member] === "approval"
      ? `${member} (it has lowered its limit on result rows)`
      : formatWait(member, wait_reasons[member]);
  return formatNames(waiting_for.map(describeMember), 8);
}

/** Convert the dates of a form, both inclusive, to the API's `since` and `until`. */
export function parsePeriod({ first_day, last_day }) {
  const parseDay = (text, offsetSeconds) => (text ? Date.parse(text) / 1000 + offsetSeconds : null);
  return { since: parseDay(first_day, 0), until: parseDay(last_day, 86400) };
}
