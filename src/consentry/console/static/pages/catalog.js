import { request } from "../api.js";
import { createCard, createChips, createHeading, createTable } from "../components.js";
import { createElement as h, setChildren } from "../dom.js";
import { formatBytes, formatCount, formatNumber, formatTime } from "../format.js";

/** Group the members' tables by name and schema: [{name, variants: [{columns, members}]}]. */
export function groupTables(catalogs) {
  const variantsByName = new Map();
  for (const { member, tables } of catalogs) {
    for (const { name, columns } of tables) {
      const variants = variantsByName.get(name) ?? new Map();
      const key = JSON.stringify(
        columns.map((column) => [column.name.toLowerCase(), column.type]).sort(),
      );
      if (!variants.has(key)) variants.set(key, { columns, members: [] });
      variants.get(key).members.push(member);
      variantsByName.set(name, variants);
    }
  }
  return [...variantsByName.keys()]
    .sort()
    .map((name) => ({ name, variants: [...variantsByName.get(name).values()] }));
}

export function createColumnList(columns) {
  return h(
    "dl.columns",
    columns.map(({ name, type }) => [h("dt", h("code", name)), h("dd", type)]),
  );
}

function createTableCard({ name, variants }) {
  return createCard(
    [name, variants.length > 1 && h("span.badge.warning", `${variants.length} different schemas`)],
    variants.map(({ columns, members }) => [
      createColumnList(columns),
      h(
        "details",
        { open: variants.length > 1 },
        h("summary", formatCount(members.length, "member")),
        createChips(members),
      ),
    ]),
  );
}

export async function renderCatalog({ signal }) {
  const tables = groupTables(await request("GET", "/catalogs", { signal }));
  const cards = h("div.grid");
  const showMatches = (text) => {
    const matches = tables.filter(({ name, variants }) =>
      [
        name,
        ...variants.flatMap(({ columns, members }) => [
          ...members,
          ...columns.map((column) => column.name),
        ]),
      ].some((candidate) => candidate.toLowerCase().includes(text.trim().toLowerCase())),
    );
    setChildren(
      cards,
      matches.length ? matches.map(createTableCard) : h("p.empty", "No table matches."),
    );
  };
  showMatches("");
  const search = h("input", {
    type: "search",
    ariaLabel: "Search",
    placeholder: "Table, column or member",
  });
  search.oninput = () => showMatches(search.value);
  return [
    createHeading(
      "Catalog",
      "Query one member's table as bank_02.name, or all owners' as alliance.name.",
      search,
    ),
    cards,
  ];
}

export async function renderTables({ signal }) {
  const columns = {
    Table: (table) => h("strong", table.name),
    Columns: (table) => createChips(table.columns.map((column) => column.name)),
    Rows: (table) => formatNumber(table.row_count),
    Size: (table) => formatBytes(table.byte_count),
    Loaded: (table) => `${formatTime(table.loaded_at)} by ${table.loaded_by}`,
  };
  const tables = await request("GET", "/tables", { signal });
  return [
    createHeading(
      "Our tables",
      "Other members see only the names and types. Load data with consentry table load.",
    ),
    createCard(null, createTable(columns, tables, "No table has been loaded.")),
  ];
}
