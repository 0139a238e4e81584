"""`consentry catalog`."""

import click

from consentry.cli.common import Command, connect, print_result, print_table, print_unavailable


@click.command(cls=Command)
@click.argument("members", nargs=-1)
def catalog(members: tuple[str, ...]) -> None:
    """List the tables and columns that MEMBERS, by default all, publish."""
    catalogs = connect().list_catalogs(members)
    # Most members share their schemas, so each distinct one is printed once.
    owners: dict[tuple[str, str], list[str]] = {}
    for member_catalog in catalogs:
        for table in member_catalog.tables:
            columns = "\n".join(f"{column.name} {column.type}" for column in table.columns)
            owners.setdefault((table.name, columns), []).append(member_catalog.member)
    rows = ((name, columns, ", ".join(names)) for (name, columns), names in sorted(owners.items()))
    print_result(catalogs, lambda: print_table(("Table", "Columns", "Members"), rows))
    print_unavailable(catalogs.unavailable_members)
