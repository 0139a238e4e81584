"""Removes a safety rule from production code for the duration of a test."""

import ast
import contextlib
import inspect
import pkgutil
import re
import textwrap
from collections.abc import Callable
from dataclasses import dataclass


@dataclass(frozen=True)
class Edit:
    """Replaces `old` in the source of the function `target`. Whitespace in `old` is flexible."""

    target: str  # "<module under consentry>:<qualified name>"
    old: str
    new: str


@dataclass(frozen=True)
class Mutation:
    edits: list[Edit]
    # Takes a seed. Without it, the level's random schedules must detect the mutation.
    scenario: Callable | None = None


def _compile_edit(function, edits):
    source = inspect.getsource(function)
    for edit in edits:
        pattern = r"\s*".join(map(re.escape, edit.old.split()))
        source, count = re.subn(pattern, lambda _, edit=edit: edit.new, source)
        if count == 0:
            raise LookupError(f"{edit.target} no longer contains {edit.old!r}")
    tree = ast.parse(textwrap.dedent(source))
    module = compile(tree, inspect.getsourcefile(function), "exec")
    return next(
        constant
        for constant in module.co_consts
        if inspect.iscode(constant) and constant.co_name == function.__name__
    )


@contextlib.contextmanager
def apply_mutation(edits):
    with contextlib.ExitStack() as stack:
        for target in dict.fromkeys(edit.target for edit in edits):
            function = pkgutil.resolve_name(f"consentry.{target}")
            function = inspect.unwrap(getattr(function, "fget", function))
            code = _compile_edit(function, [edit for edit in edits if edit.target == target])
            stack.callback(setattr, function, "__code__", function.__code__)
            function.__code__ = code
        yield
