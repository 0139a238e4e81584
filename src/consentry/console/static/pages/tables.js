import { createEmptyState } from "../components/notices.js";
import { createLocalPagedTable } from "../components/tables.js";
import {
  createFields,
  createPageHeader,
  createRevokeLink,
  createSubtext,
  createTime,
} from "../components/widgets.js";
import { tags } from "../core/dom.js";
import { formatBytes, formatCount, formatNumber } from "../core/format.js";
import { callApi, hasRole, session } from "../core/session.js";

const { code, details, strong, summary } = tags;

function createColumnList({ columns }) {
  const types = Object.fromEntries(columns.map((column) => [column.name, code(column.type)]));
  return details(summary(formatCount(columns.length, "column")), createFields(types));
}

const COLUMNS = [
  ["Table", (table) => strong(table.name)],
  ["Schema", createColumnList, "wide"],
  ["Rows", (table) => formatNumber(table.row_count), "number"],
  ["Size", (table) => formatBytes(table.byte_count), "number"],
  ["Indexes", (table) => table.key_indexes.map((index) => index.column).join(", ")],
  ["Loaded", (table) => [createTime(table.loaded_at), createSubtext(`by ${table.loaded_by}`)]],
  [
    "Complete through",
    ({ complete_through }) => (complete_through ? createTime(Date.parse(complete_through) / 1000) : ""),
  ],
];
const REVOKE_COLUMN = ["Action", (table) => createRevokeLink("table", table.name, "Revoke…")];

export async function renderPage({ signal }) {
  const tables = await callApi("GET", "tables", { signal });
  return [
    createPageHeader(
      "Our tables",
      `The data of ${session.member}. Other members see only names and types.`,
    ),
    tables.length
      ? createLocalPagedTable(hasRole("officer") ? [...COLUMNS, REVOKE_COLUMN] : COLUMNS, tables)
      : createEmptyState(
          "No tables",
          "An admin loads one with ",
          code("consentry table load"),
          ".",
        ),
  ];
}
