"""Finds the kinds of ledger records in the source code."""

import ast
import importlib
import re
from functools import cache
from pathlib import Path

import consentry
from consentry.escrow.store.objects import StoredObject
from tests.support.formats import list_subclasses

# The packages that have access to a ledger, or that define its keys
_PACKAGES = "consent escrow ledger membership node owner protocol runs tables wire"
_match_kind = re.compile(r"(?:closed/)?(?!closed/)([a-z_]+)/").match


def _evaluate_start(node, constants):
    """Return the start of the string `node`, as far as literals and `constants` determine it."""
    text = ""
    for part in node.values if isinstance(node, ast.JoinedStr) else [node]:
        value = part.value
        if isinstance(value, ast.Name):
            value = constants.get(value.id)
        if not isinstance(value, str):
            break
        text += value
    return text


@cache
def list_source_kinds():
    """Return the first component of each string that starts like a key."""
    root, kinds = Path(consentry.__file__).parent, set()
    for path in (path for name in _PACKAGES.split() for path in (root / name).rglob("*.py")):
        nodes = list(ast.walk(ast.parse(path.read_text())))
        strings = [node for node in nodes if isinstance(node, ast.JoinedStr)]
        parts = {part for node in strings for part in node.values}
        strings += [node for node in nodes if isinstance(node, ast.Constant) and node not in parts]
        name = ".".join(path.relative_to(root.parent).with_suffix("").parts)
        constants = vars(importlib.import_module(name))
        matches = (_match_kind(_evaluate_start(node, constants)) for node in strings)
        kinds.update(match[1] for match in matches if match)
    object_types = (item for item in list_subclasses(StoredObject) if hasattr(item, "group"))
    return frozenset(kinds | {item.group for item in object_types})
