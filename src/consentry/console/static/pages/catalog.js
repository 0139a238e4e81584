import { mergeCatalogs } from "../components/catalog.js";
import { createField } from "../components/forms.js";
import { createEmptyState } from "../components/notices.js";
import { createTable, createUnavailableNotice } from "../components/tables.js";
import { createCard, createPageHeader, createSubtext } from "../components/widgets.js";
import { setChildren, tags } from "../core/dom.js";
import { formatCount, formatNames } from "../core/format.js";
import { callApi } from "../core/session.js";

const { code, details, div, input, summary } = tags;

function createTableCard({ name, members, columns }) {
  const describeType = (column) => [
    column.type,
    column.members.length < members.length &&
      createSubtext(`Only at ${formatNames(column.members)}`),
  ];
  return createCard(
    name,
    details(
      summary(`Published by ${formatCount(members.length, "member")}`),
      createSubtext(members.join(", ")),
    ),
    createTable(
      [
        ["Column", (column) => code(column.name)],
        ["Type", describeType],
      ],
      columns,
    ),
  );
}

export async function renderPage({ signal }) {
  const [catalogs, roster] = await Promise.all(
    ["catalogs", "roster"].map((path) => callApi("GET", path, { signal })),
  );
  const unavailableMembers = roster.entries
    .map(({ member }) => member.name)
    .filter((name) => !catalogs.some(({ member }) => member === name));
  const tables = mergeCatalogs(catalogs);
  const cards = div({ class: "card-grid" });
  function showTables(searchText) {
    const isMatch = ({ name }) => name.toLowerCase().includes(searchText.trim().toLowerCase());
    const matches = tables.filter((table) => isMatch(table) || table.columns.some(isMatch));
    const hint = tables.length
      ? "No table or column has that name."
      : "No member has loaded a table yet.";
    setChildren(
      cards,
      matches.length ? matches.map(createTableCard) : createEmptyState("No tables", hint),
    );
  }
  showTables("");
  return [
    createPageHeader(
      "Catalog",
      [
        "The schemas that members publish. In SQL, ",
        code("alliance.<table>"),
        " is the union over a contract's owners.",
      ],
      createField(
        "Find a table or column",
        input({ type: "search", oninput: (event) => showTables(event.target.value) }),
      ),
    ),
    createUnavailableNotice(unavailableMembers),
    cards,
  ];
}
