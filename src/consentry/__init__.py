"""Consentry: contract-gated joint analyses across independent institutions.

Names are imported on first use, because nodes and sandboxed workers import this package too.
"""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from consentry.client.asynchronous import AsyncClient as AsyncClient
    from consentry.client.asynchronous import connect_async as connect_async
    from consentry.client.blocking import Client as Client
    from consentry.client.blocking import Run as Run
    from consentry.client.blocking import connect as connect
    from consentry.client.documents import Contract as Contract
    from consentry.client.loading.options import CsvOptions as CsvOptions
    from consentry.client.loading.options import PostgresSource as PostgresSource
    from consentry.client.notebook import Explanation as Explanation
    from consentry.client.notebook import RunStatus as RunStatus
    from consentry.client.profile import Profile as Profile
    from consentry.client.runs import AsyncRun as AsyncRun
    from consentry.model.errors import *  # noqa: F403
    from consentry.model.functions import FunctionContext as FunctionContext
    from consentry.model.functions import contract_function as contract_function
    from consentry.wire.contract import Conditions as Conditions

_EXPORTS = {
    "client.asynchronous": ("AsyncClient", "connect_async"),
    "client.blocking": ("Client", "Run", "connect"),
    "client.documents": ("Contract",),
    "client.loading.options": ("CsvOptions", "PostgresSource"),
    "client.notebook": ("Explanation", "RunStatus"),
    "client.profile": ("Profile",),
    "client.runs": ("AsyncRun",),
    "wire.contract": ("Conditions",),
    "model.errors": (
        "AuthenticationError",
        "ConflictError",
        "InsufficientStorageError",
        "ConsentryError",
        "InvalidContractError",
        "InvalidPolicyError",
        "InvalidRequestError",
        "NotFoundError",
        "PermissionDeniedError",
        "RefusalReason",
        "RefusedError",
        "PolicyPendingError",
        "RevocationPendingError",
        "RunPendingError",
    ),
    "model.functions": ("FunctionContext", "contract_function"),
}
_MODULES = {name: module for module, names in _EXPORTS.items() for name in names}

if not TYPE_CHECKING:
    __all__ = sorted(_MODULES)


def __getattr__(name: str) -> Any:
    if name == "dbapi":
        return import_module(f"{__name__}.{name}")
    if name not in _MODULES:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module(f"{__name__}.{_MODULES[name]}"), name)


def __dir__() -> list[str]:
    return sorted(_MODULES)
