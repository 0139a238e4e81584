"""What the author of a Python contract function imports."""

from collections.abc import Callable, Mapping
from typing import Any, Protocol, TypeVar


class FunctionContext(Protocol):
    """The only argument of a contract function."""

    @property
    def parameters(self) -> Mapping[str, Any]:
        """The contract's bound parameters."""

    def read(self, name: str = "sql") -> Any:
        """Return the `pyarrow.Table` of the contract's `sql`, or of a query in its `inputs`.

        Any other `name` ends the run with `execution_failed`.
        """


FunctionT = TypeVar("FunctionT", bound=Callable[[Any], object])


def contract_function(function: FunctionT) -> FunctionT:
    """Mark `function` as an entry point that a contract may name."""
    function.__dict__["is_contract_function"] = True
    return function


def is_contract_function(value: object) -> bool:
    return getattr(value, "is_contract_function", False) is True
