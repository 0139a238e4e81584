"""What the planner leaves for the gateway to check before it proposes a contract."""

from collections.abc import Iterable

from msgspec import Struct

from consentry.model.errors import InvalidContractError


class Conversion(Struct, frozen=True):
    """A cast of text, which must succeed and keep what the text says."""

    type: str
    is_explicit: bool  # The author wrote the cast, so rounding and truncation are intended
    may_fail: bool  # Under TRY or TRY_CAST


class ConstantCheck(Struct, frozen=True):
    """An expression over literals and parameters, which must evaluate without an error."""

    query_name: str
    sql: str
    parameter_names: tuple[str, ...]
    conversion: Conversion | None = None  # Applies to each text in the value of `sql`


class DraftChecks(Struct, frozen=True):
    constants: tuple[ConstantCheck, ...]  # Those that depend on the values of parameters
    # Whether the result can depend on the order of columns, or on some that the SQL does not name
    has_unnamed_columns: bool
    tables: list[tuple[str | None, str]]  # The (owner, table) pairs that the SQL names, sorted
    # By attachment name: why the query needs the spelling of one of its decimals or floats
    spelling_errors: dict[str, str] = {}
    copied_names: tuple[str, ...] = ()  # Attachments whose decimals or floats it returns unchanged

    def check_frames(self, frame_names: Iterable[str]) -> None:
        """Raises `InvalidContractError`. The numbers of `frame_names` may come from a CSV file."""
        for name in frame_names:
            if name in self.spelling_errors:
                raise InvalidContractError(self.spelling_errors[name])
