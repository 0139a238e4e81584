import { createField, createForm, createSelect } from "../components/forms.js";
import { createEmptyState } from "../components/notices.js";
import { createLocalPagedTable } from "../components/tables.js";
import { createPageHeader } from "../components/widgets.js";
import { tags } from "../core/dom.js";
import { formatBytes, formatLabel, formatNumber, parsePeriod } from "../core/format.js";
import { encodeQuery } from "../core/http.js";
import { openRoute } from "../core/router.js";
import { callApi, session } from "../core/session.js";

const { button, div, input } = tags;

const GROUPINGS = {
  "requester,purpose": "Requester and purpose",
  user: "User",
  "table,destination": "Table and escrow",
  day: "Day",
  month: "Month",
};
const TOTALS = [
  ["Approvals", "approval_count", formatNumber],
  ["Rejections", "rejection_count", formatNumber],
  ["Releases", "release_count", formatNumber],
  ["Released", "released_bytes", formatBytes],
  ["Delivered as an escrow", "delivered_bytes", formatBytes],
];

/** Each page has the totals of a part of the period. */
async function loadUsage(query, signal) {
  const rows = new Map();
  let cursor = null;
  do {
    const page = await callApi("GET", "audit/usage", { query: { ...query, cursor }, signal });
    for (const item of page.items) {
      const key = JSON.stringify(item.group);
      if (rows.has(key)) for (const [, name] of TOTALS) item[name] += rows.get(key)[name];
      rows.set(key, item);
    }
    cursor = page.next_cursor;
  } while (cursor !== null);
  return [...rows.keys()].sort().map((key) => rows.get(key));
}

export async function renderPage({ query, signal }) {
  const today = new Date().toISOString().slice(0, 10);
  const { group_by = "requester,purpose", first_day = today, last_day } = query;
  const rows = await loadUsage({ group_by, ...parsePeriod({ first_day, last_day }) }, signal);
  const columns = [
    ...group_by.split(",").map((name) => [formatLabel(name), (row) => row.group[name]]),
    ...TOTALS.map(([heading, name, format]) => [heading, (row) => format(row[name]), "number"]),
  ];
  const form = createForm(
    (values) => openRoute(`#/usage${encodeQuery(values)}`),
    div(
      { class: "filters" },
      createField("Group by", createSelect("group_by", GROUPINGS, group_by)),
      createField("From (UTC)", input({ name: "first_day", type: "date", value: first_day })),
      createField("Through (UTC)", input({ name: "last_day", type: "date", value: last_day })),
      button({ class: "primary" }, "Show"),
    ),
  );
  return [
    createPageHeader("Usage", `What ${session.member} has approved and sent.`),
    div({ class: "card" }, form),
    rows.length
      ? createLocalPagedTable(columns, rows)
      : createEmptyState("No usage", "Nothing was decided or sent in this period."),
  ];
}
