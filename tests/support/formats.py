"""Describes the formats that two releases share, and compares such descriptions.

`python -m tests.support.formats` freezes the description of the highest supported version.
"""

import enum
import importlib
import json
import pkgutil
from pathlib import Path
from typing import NamedTuple

import msgspec
from msgspec import Struct, inspect

import consentry
from consentry.consent.streams import StreamRequest
from consentry.ir.plan import Column, PlanRequest, TableSchema
from consentry.ir.plan_digest import compute_plan_digest
from consentry.model.encoding import Tagged, encode
from consentry.planner.api import create_plan
from consentry.transport.dispatch import _get_response_decoder
from consentry.transport.interface import Request
from consentry.wire.versions import SUPPORTED_VERSIONS

FROZEN_DIRECTORY = Path(__file__).parents[1] / "unit/wire/versions"

# Each of their structs may be stored or sent by itself.
_MODULE_NAMES = (
    *("model.errors", "streams.protocol", "ledger.messages", "ledger.archive.format"),
    *("wire.records", "wire.runs", "wire.holds", "wire.saved_steps", "tables.records"),
    "policy.document",
)
_COLUMNS = (
    *(Column("id", "BIGINT"), Column("name", "VARCHAR")),
    *(Column("amount", "DECIMAL(18,2)"), Column("created_at", "TIMESTAMP")),
)
_JOIN = "FROM alliance.alerts a JOIN alliance.payments p USING (id) WHERE a.amount > 5"
_QUERIES = {  # SQL and shared join keys
    "filter": ("SELECT id FROM alliance.payments WHERE amount > 5 OR name LIKE 'a%'", ()),
    "groups": ("SELECT name, count(*), avg(amount) FROM alliance.payments GROUP BY name", ()),
    "days": ("SELECT created_at::DATE, count(DISTINCT id) FROM alliance.payments GROUP BY 1", ()),
    "distinct": ("SELECT DISTINCT name FROM alliance.payments", ()),
    "limit": ("SELECT id, amount FROM alliance.payments ORDER BY amount DESC, id LIMIT 5", ()),
    "window": ("SELECT rank() OVER (PARTITION BY id ORDER BY amount) FROM alliance.payments", ()),
    "join": (f"SELECT a.name, sum(p.amount) {_JOIN} AND a.id < 9 GROUP BY 1", ()),
    "shared_keys": (f"SELECT p.amount {_JOIN}", ("alerts.id",)),
}


class Difference(NamedTuple):
    path: str
    is_addition: bool  # An earlier release can work with it, if the writer checks a version first
    description: str


def list_subclasses(base):
    children = [item for item in base.__subclasses__() if item.__module__.startswith("consentry.")]
    return children + [item for child in children for item in list_subclasses(child)]


def list_tagged_types():
    for module in pkgutil.walk_packages(consentry.__path__, "consentry."):
        importlib.import_module(module.name)
    return [item for item in list_subclasses(Tagged) if not getattr(item, "__parameters__", ())]


def describe_formats():
    roots = {}
    for item in list_tagged_types():
        if issubclass(item, Request):
            roots[f"{item.lane.name} request {item.tag}"] = item
            roots[f"{item.lane.name} response {item.tag}"] = _get_response_decoder(item).type
        else:
            roots[f"signed {item.tag}"] = item
    roots |= {f"stream {t.__struct_config__.tag}": t for t in list_subclasses(StreamRequest)}
    for module in (importlib.import_module(f"consentry.{name}") for name in _MODULE_NAMES):
        for item in list_subclasses(Struct):
            if item.__module__ == module.__name__ and not issubclass(item, Tagged):
                roots[f"struct {module.__name__}.{item.__name__}"] = item
    tables = tuple(TableSchema(None, name, _COLUMNS) for name in ("alerts", "payments"))
    description = describe_types(roots)
    for name, (sql, keys) in _QUERIES.items():
        schemas = tuple(schema for schema in tables if schema.table in sql)
        plan = create_plan(PlanRequest((("sql", sql),), schemas, shared_join_keys=keys))
        description["roots"][f"plan digest {name}"] = {"kind": compute_plan_digest(plan)}
    return description


def describe_types(roots):
    """A type has a `kind`, and `fields`, `items` or `options`. A string names one of `structs`."""
    structs = {}

    def describe_struct(info):
        name = f"{info.cls.__module__}.{info.cls.__qualname__}"
        if name not in structs:
            kind = f"{'array' if info.array_like else 'map'} {info.tag_field}={info.tag}"
            structs[name] = {"kind": kind, "is_strict": info.forbid_unknown_fields}
            structs[name]["omits_defaults"] = info.cls.__struct_config__.omit_defaults
            structs[name]["fields"] = {
                field.encode_name: [describe_type(field.type), _describe_default(field)]
                for field in info.fields
            }
        return name

    def describe_type(info):
        match info:
            case inspect.StructType():
                return describe_struct(info)
            case inspect.UnionType():
                options = {
                    str(getattr(item, "tag", None) or type(item).__name__): describe_type(item)
                    for item in info.types
                }
                return {"kind": "union", "options": options}
            case inspect.LiteralType(values=values) | inspect.EnumType(cls=values):
                values = (item.value if isinstance(item, enum.Enum) else item for item in values)
                return {"kind": "enum", "options": {repr(item): {"kind": ""} for item in values}}
        items, limits = [], []
        for name, value in msgspec.structs.asdict(info).items():
            if isinstance(value, inspect.Type | tuple):
                items += map(describe_type, value if isinstance(value, tuple) else [value])
            elif value is not None:
                limits.append(f"{name}={value}")
        kind = " ".join([type(info).__name__.replace("VarTuple", "List"), *limits])
        return {"kind": kind, "items": items} if items else {"kind": kind}

    types = {name: describe_type(inspect.type_info(roots[name])) for name in sorted(roots)}
    return {"roots": types, "structs": structs}


def _describe_default(field):
    if field.required:
        return None
    has_factory = field.default_factory is not msgspec.NODEFAULT
    value = field.default_factory() if has_factory else field.default
    return "random" if has_factory and value != field.default_factory() else encode(value).hex()


def compare_formats(old, new):
    """Return the `Difference` list. A shared struct appears under its first path only."""
    differences, visited = [], set()

    def compare_names(old_names, new_names, prefix, is_allowed=lambda name: True):
        for name in old_names.keys() - new_names.keys():
            differences.append(Difference(prefix + name, False, "removed"))
        for name in new_names.keys() - old_names.keys():
            text = "added" if is_allowed(name) else "added, but required or always encoded"
            differences.append(Difference(prefix + name, is_allowed(name), text))
        return [name for name in old_names if name in new_names]

    def check_equal(path, subject, old_value, new_value):
        if old_value != new_value:
            differences.append(Difference(path, False, f"{subject}: {old_value} -> {new_value}"))
        return old_value == new_value

    def compare_fields(before, after, path):
        old_fields, new_fields = before["fields"], after["fields"]
        is_strict = before["is_strict"] or path.startswith("signed")
        is_tolerated = after["omits_defaults"] or not is_strict
        names = compare_names(
            old_fields, new_fields, f"{path}.", lambda n: is_tolerated and bool(new_fields[n][1])
        )
        # Digests cover the order, and the defaults that are encoded.
        order = [name for name in new_fields if name in names or after["kind"].startswith("array")]
        check_equal(path, "field order", names, order[: len(names)])
        check_equal(path, "omit_defaults", before["omits_defaults"], after["omits_defaults"])
        for name in names:
            check_equal(f"{path}.{name}", "default", old_fields[name][1], new_fields[name][1])
            compare_types(old_fields[name][0], new_fields[name][0], f"{path}.{name}")

    def compare_types(before, after, path):
        if isinstance(before, str) and isinstance(after, str):
            if (before, after) in visited:
                return
            visited.add((before, after))
        before = old["structs"][before] if isinstance(before, str) else before
        after = new["structs"][after] if isinstance(after, str) else after
        old_items, new_items = before.get("items", []), after.get("items", [])
        if not check_equal(
            path, "type", (before["kind"], len(old_items)), (after["kind"], len(new_items))
        ):
            return
        for pair in zip(old_items, new_items, strict=True):
            compare_types(*pair, path)
        for name in compare_names(before.get("options", {}), after.get("options", {}), f"{path}="):
            compare_types(before["options"][name], after["options"][name], path)
        if "fields" in before:
            compare_fields(before, after, path)

    names = compare_names(old["roots"], new["roots"], "")
    # Strictest first
    for name in sorted(names, key=lambda n: (n != "signed Contract", not n.startswith("signed"))):
        compare_types(old["roots"][name], new["roots"][name], name)
    return sorted(differences)


def format_description(description):
    """Return JSON with one line per root and struct."""
    sections = (
        f'"{section}": {{\n'
        + ",\n".join(f"{json.dumps(name)}: {json.dumps(item)}" for name, item in entries.items())
        for section, entries in description.items()
    )
    return "{" + "\n},\n".join(sections) + "\n}}\n"


if __name__ == "__main__":
    FROZEN_DIRECTORY.mkdir(exist_ok=True)
    output_path = FROZEN_DIRECTORY / f"{SUPPORTED_VERSIONS.highest}.json"
    output_path.write_text(format_description(describe_formats()))
    print(f"wrote {output_path}")
