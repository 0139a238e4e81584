"""Finds the source column that an option names. A name that fits several is an error."""

from collections.abc import Callable, Collection, Mapping, Sequence

from consentry.client.loading.source import Source, normalize_header
from consentry.model.conversion import suggest_name
from consentry.model.errors import InvalidRequestError


class ColumnNames:
    """The names of a source's columns after `rename`."""

    def __init__(self, source: Source, rename: Mapping[str, str]) -> None:
        self.names = list(source.names)
        self.header_cells = list(source.header_cells or source.names)
        new_names = {self.find_index("rename", old): new for old, new in rename.items()}
        if len(new_names) < len(rename):
            raise InvalidRequestError("rename names a column twice")
        for index, name in new_names.items():
            self.names[index] = self.header_cells[index] = name.strip()

    def find_index(self, parameter: str, name: str) -> int:
        """Return the index of `name`, which may also be spelled as in the header of a CSV file."""
        indexes = self._list_indexes(parameter, name)
        if not indexes:
            suggestion = suggest_name(name.lower(), [item.lower() for item in self.names])
            raise InvalidRequestError(f"{parameter}: the data has no column {name!r}; {suggestion}")
        if len(indexes) > 1:
            columns = " or ".join(f"column {i + 1} ({self.names[i]!r})" for i in indexes)
            raise InvalidRequestError(
                f"{parameter}: {name!r} may be {columns}. Give them different names in rename or "
                "in the source"
            )
        return indexes[0]

    def resolve_derived_names(self, derive: Mapping[str, str]) -> dict[str, str]:
        """Return the expressions by the name of the column that each replaces, or else adds."""
        expressions = {self._resolve_derived_name(name): sql for name, sql in derive.items()}
        if len(expressions) < len(derive):
            raise InvalidRequestError("derive names a column twice")
        return expressions

    def _resolve_derived_name(self, name: str) -> str:
        if _find_equal(name, self.names, str.lower):
            return name
        indexes = self._list_indexes("derive", name)
        for index in indexes:
            spellings = (self.names[index], self.header_cells[index])
            if name.strip().lower() in {item.strip().lower() for item in spellings}:
                return self.names[self.find_index("derive", name)]
        for index in indexes:
            # If the header was normalized, `name` may be one more spelling of that column.
            if self.names[index].strip().lower() != self.header_cells[index].strip().lower():
                raise InvalidRequestError(
                    f"derive: {name!r} differs from the column {self.names[index]!r} only in "
                    "punctuation. Use that name to replace the column, or rename one of them"
                )
        return name.strip()

    def _list_indexes(self, parameter: str, name: str) -> list[int]:
        return (
            (_find_equal(name, self.names, str) if parameter == "rename" else [])
            or _find_equal(name, [item.lower() for item in self.names], str)
            or _find_equal(name, self.header_cells, str.lower)
            or _find_equal(name, self.names, str.lower)
            or _find_equal(name, self.header_cells, normalize_header)
            or _find_equal(name, self.names, normalize_header)
        )

    def resolve_name(self, parameter: str, name: str, derived_names: Collection[str]) -> str:
        """Return the name of the source's or derived column that `name` refers to."""
        if _find_equal(name, list(derived_names), str.lower):
            return name
        by_header = {normalize_header(item): item for item in derived_names}
        is_header_cell = _find_equal(name, self.header_cells, str.lower)
        if not is_header_cell and normalize_header(name) in by_header:
            return by_header[normalize_header(name)]
        return self.names[self.find_index(parameter, name)]

    def check_order_independence(self, indexes: Sequence[int]) -> None:
        """Refuse a column whose name would belong to another one if the header were reordered."""
        spellings: dict[str, set[str]] = {}
        for cell in self.header_cells:
            spellings.setdefault(normalize_header(cell), set()).add(cell.lower())
        for index in indexes:
            cell, name = self.header_cells[index], self.names[index]
            if cell != name and len(cells := spellings[normalize_header(cell)]) > 1:
                raise InvalidRequestError(
                    f"the headers {' and '.join(map(repr, sorted(cells)))} differ only in "
                    f"punctuation, so either may be the table's column {name!r}. Map each to its "
                    "column in rename"
                )


def _find_equal(name: str, names: Sequence[str], normalize: Callable[[str], str]) -> list[int]:
    key = normalize(name)
    return [index for index, candidate in enumerate(names) if normalize(candidate) == key]
