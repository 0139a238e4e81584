"""Loads a YAML or JSON document that a user wrote, within limits of size and nesting."""

import json
import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from decimal import Decimal, InvalidOperation
from itertools import chain
from typing import Any

import yaml

from consentry.model.errors import InvalidRequestError

DOCUMENT_BYTES_MAX = 256 * 1024
NESTING_DEPTH_MAX = 16
VALUE_COUNT_MAX = 25_000

_SIZE_MESSAGE = f"the document exceeds the size limit of {DOCUMENT_BYTES_MAX // 1024} KB"
_DEPTH_MESSAGE = f"the document exceeds the nesting limit of {NESTING_DEPTH_MAX} levels"
_COUNT_MESSAGE = (
    f"the document exceeds the limit of {VALUE_COUNT_MAX:,} values, "
    "counting each use of a YAML alias"
)
_UNSUPPORTED_CHARACTER = re.compile("[\0\ud800-\udfff]")


class PlainScalar(str):
    """An unquoted YAML scalar. The field that receives it determines its type."""


class JsonNumber(Decimal):
    """A JSON number with a fraction or an exponent, with every digit that was written."""

    def __repr__(self) -> str:
        return str(self)


@contextmanager
def reraise_as(error_type: type[InvalidRequestError], path: str = "") -> Iterator[None]:
    """Re-raise an `InvalidRequestError` as `error_type`, prefixed with the field's `path`."""
    try:
        yield
    except InvalidRequestError as error:
        raise error_type(f"{path}: {error}" if path else str(error)) from None


def load_document(document: object) -> Any:
    """Return `document` as mappings, lists and scalars, after parsing it if it is text."""
    if isinstance(document, str | bytes) and len(document) > DOCUMENT_BYTES_MAX:
        raise InvalidRequestError(_SIZE_MESSAGE)
    if isinstance(document, bytes):
        try:
            document = document.decode()
        except UnicodeDecodeError as error:
            raise InvalidRequestError(f"the document is not UTF-8: {error}") from None
    if isinstance(document, str):
        _Budget().add_value(document)
        document = _parse_text(document.removeprefix("\ufeff"))
    _Budget().add_value(document)
    return document


class _Budget:
    """Measures a document, counting an alias at every use, and stops at the first limit."""

    def __init__(self) -> None:
        self._byte_count = 0
        self._value_count = 0

    def add_value(self, value: object, depth: int = 0) -> None:
        if depth > NESTING_DEPTH_MAX:
            raise InvalidRequestError(_DEPTH_MESSAGE)
        self._value_count += 1
        if self._value_count > VALUE_COUNT_MAX:
            raise InvalidRequestError(_COUNT_MESSAGE)
        if isinstance(value, str):
            if match := _UNSUPPORTED_CHARACTER.search(value):
                raise InvalidRequestError(f"the document contains the character {match[0]!a}")
            self._byte_count += len(value.encode())
            if self._byte_count > DOCUMENT_BYTES_MAX:
                raise InvalidRequestError(_SIZE_MESSAGE)
        elif isinstance(value, list | tuple | Mapping):
            for item in chain(value, value.values()) if isinstance(value, Mapping) else value:
                self.add_value(item, depth + 1)


def find_ignored_text(text: str) -> str | None:
    """Return the first comment or anchor of the valid YAML `text`."""
    if "#" not in text and "&" not in text:
        return None
    end = 0
    tokens: Iterator[Any] = yaml.scan(text, Loader=yaml.CSafeLoader)
    for token in tokens:
        if comment := text[end : token.start_mark.index].strip():
            return comment
        if isinstance(token, yaml.AnchorToken):
            return f"&{token.value}"
        end = max(end, token.end_mark.index)
    return None


def _parse_text(text: str) -> Any:
    # libyaml rejects some valid JSON, such as an escaped surrogate pair.
    try:
        return json.loads(text, object_pairs_hook=_build_mapping, parse_float=JsonNumber)
    except InvalidOperation:
        raise InvalidRequestError("the exponent of a number is out of range") from None
    except RecursionError:
        raise InvalidRequestError(_DEPTH_MESSAGE) from None
    except ValueError:
        pass
    try:
        return _YamlReader(text).read_document()
    except yaml.MarkedYAMLError as error:
        hint = '; write the wildcard in quotes: "*"' if "alias" in (error.context or "") else ""
        raise InvalidRequestError(
            f"invalid YAML at {_format_position(error.problem_mark)}: {error.problem}{hint}"
        ) from None
    except yaml.YAMLError as error:
        raise InvalidRequestError(f"invalid YAML: {' '.join(str(error).split())}") from None


def _build_mapping(pairs: Iterable[tuple[str, Any]]) -> dict[str, Any]:
    mapping = {}
    for key, value in pairs:
        if key in mapping:
            raise InvalidRequestError(f"duplicate key {key[:80]!r}")
        mapping[key] = value
    return mapping


def _format_position(mark: Any) -> str:
    return f"line {mark.line + 1}, column {mark.column + 1}"


class _YamlReader:
    """Builds a document from parser events.

    PyYAML's own loader recurses without a limit, accepts duplicate keys, and applies YAML 1.1
    types before the field is known (`0123` becomes 83 and `NO` becomes false).
    """

    def __init__(self, text: str) -> None:
        self._events: Iterator[Any] = yaml.parse(text, Loader=yaml.CSafeLoader)
        self._anchors: dict[str, Any] = {}
        self._value_count = 0

    def read_document(self) -> Any:
        documents = [
            self._read_value(next(self._events), depth=0)
            for event in self._events
            if isinstance(event, yaml.DocumentStartEvent)
        ]
        if len(documents) > 1:
            raise InvalidRequestError(f"expected one YAML document, got {len(documents)}")
        return documents[0] if documents else None

    def _read_value(self, event: Any, depth: int) -> Any:
        if depth > NESTING_DEPTH_MAX:
            raise self._create_error(event, _DEPTH_MESSAGE)
        self._value_count += 1
        if self._value_count > VALUE_COUNT_MAX:
            raise InvalidRequestError(_COUNT_MESSAGE)
        if isinstance(event, yaml.AliasEvent):
            if event.anchor not in self._anchors:
                raise self._create_error(event, f"undefined or recursive alias *{event.anchor}")
            return self._anchors[event.anchor]
        if event.tag is not None:
            raise self._create_error(
                event, f"YAML tags are not supported: {event.tag!r}; quote text that starts with !"
            )
        value: Any
        if isinstance(event, yaml.ScalarEvent):
            value = event.value if event.style else PlainScalar(event.value)
        elif isinstance(event, yaml.SequenceStartEvent):
            value = [self._read_value(item, depth + 1) for item in self._iter_children()]
        else:
            value = self._read_mapping(depth + 1)
        if event.anchor is not None:
            self._anchors[event.anchor] = value
        return value

    def _read_mapping(self, depth: int) -> dict[str, Any]:
        mapping: dict[str, Any] = {}
        for event in self._iter_children():
            key = self._read_value(event, depth)
            if not isinstance(key, str):
                raise self._create_error(event, "a key must be text")
            if key in mapping:
                raise self._create_error(event, f"duplicate key {key[:80]!r}")
            mapping[str(key)] = self._read_value(next(self._events), depth)
        return mapping

    def _iter_children(self) -> Iterator[Any]:
        while not isinstance(event := next(self._events), yaml.CollectionEndEvent):
            yield event

    @staticmethod
    def _create_error(event: Any, message: str) -> InvalidRequestError:
        return InvalidRequestError(f"{_format_position(event.start_mark)}: {message}")
