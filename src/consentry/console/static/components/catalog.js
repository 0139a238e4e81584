// The published schemas of all members, merged by table.

/** Return `{name, members, columns}` for each table. A column is `{name, type, members}`. */
export function mergeCatalogs(catalogs) {
  const tables = catalogs.flatMap(({ member, tables }) =>
    tables.map((table) => ({ ...table, member })),
  );
  return [...Map.groupBy(tables, (table) => table.name)]
    .map(([name, copies]) => ({
      name,
      members: copies.map((copy) => copy.member),
      columns: mergeColumns(copies),
    }))
    .sort((first, second) => first.name.localeCompare(second.name));
}

function mergeColumns(copies) {
  const columns = copies.flatMap(({ member, columns }) =>
    columns.map((column) => ({ ...column, member })),
  );
  const groups = Map.groupBy(columns, (column) => `${column.name.toLowerCase()} ${column.type}`);
  return [...groups.values()].map((group) => ({
    name: group[0].name,
    type: group[0].type,
    members: group.map((column) => column.member),
  }));
}

/** Any plain name may be a keyword, such as `order`, or a function, such as `current_date`. */
export function quoteIdentifier(name) {
  return `"${name.replaceAll('"', '""')}"`;
}
