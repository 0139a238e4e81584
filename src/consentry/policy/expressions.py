"""Compiles and evaluates Boolean CEL expressions."""

import re
from collections.abc import Callable, Mapping
from functools import cached_property, lru_cache
from typing import Any

from consentry.contracts.validation import EXPRESSION_LENGTH_MAX, check_length
from consentry.model.conversion import suggest_name
from consentry.model.errors import InvalidRequestError
from consentry.policy.syntax import Node, decode_syntax

_COMPILED_COUNT_MAX = 4096
_COMPILE_ERROR = re.compile(r"ERROR: <input>:(\d+):(\d+): (.*)")
_UNDECLARED_NAME = re.compile(r"undeclared reference to '([^']*)'")
STRING_LITERAL_PATTERN = r"""(?:"(?:[^"\\]|\\.)*"|'(?:[^'\\]|\\.)*')"""
# A raw literal, which has no escapes; any other literal; or a comment
_LITERAL_OR_COMMENT = re.compile(
    r"""\b[bB]?[rR](\"{3}|'{3}|["']).*?\1 | (\"{3}|'{3}|["'])(?:\\.|[^\\])*?\2 | //[^\n]*""",
    re.DOTALL | re.VERBOSE,
)


def remove_comments(expression: str) -> str:
    """Return `expression` without its comments, for the code that searches its text."""
    return _LITERAL_OR_COMMENT.sub(lambda match: match[0] if match.lastindex else "", expression)


def list_string_literals(expression: str) -> list[str]:
    """Return the text of each quoted literal in `expression`, with escapes as written."""
    return [literal[1:-1] for literal in re.findall(STRING_LITERAL_PATTERN, expression)]


class EvaluationError(Exception):
    """An expression produced an error or a value that is not Boolean."""


class Dialect:
    """The variables and functions that one kind of expression may use."""

    def __init__(self, variable_types: Mapping[str, str], configuration: str = "{}") -> None:
        """`variable_types` holds CEL type names; `configuration` is a CEL environment in YAML."""
        self._variable_types = variable_types
        self._configuration = configuration
        self._get_program = lru_cache(_COMPILED_COUNT_MAX)(self._compile_program)

    def check_expression(self, expression: str) -> None:
        """Raise `InvalidRequestError` unless `expression` passes the type check."""
        self._get_program(expression)

    def parse_expression(self, expression: str) -> Node:
        """Return the syntax tree of `expression`, or raise `InvalidRequestError`."""
        program, _ = self._get_program(expression)
        return decode_syntax(program.serialize())

    def evaluate_expression(self, expression: str, get_variable: Callable[[str], Any]) -> bool:
        """Return the value of `expression`, or raise `EvaluationError`."""
        try:
            program, names = self._get_program(expression)
            # CEL raises RuntimeError after 10,000 comprehension iterations.
            result = program.eval(data={name: get_variable(name) for name in names})
            value = result.value()
        except (InvalidRequestError, RuntimeError) as error:
            raise EvaluationError(str(error)) from None
        if isinstance(value, bool):
            return value
        type_name = result.type().name().lower()
        raise EvaluationError(value if type_name == "error" else f"expected bool, got {type_name}")

    @cached_property
    def _environment(self) -> Any:
        # Imported on first use, so that a node that evaluates nothing does not load the library.
        from cel_expr_python import cel

        return cel.NewEnv(
            config=cel.NewEnvConfigFromYaml(self._configuration),
            variables={name: cel.Type(text) for name, text in self._variable_types.items()},
        )

    def _compile_program(self, expression: str) -> tuple[Any, list[str]]:
        """Return the program and a superset of the variables that it reads."""
        check_length("expression", expression, EXPRESSION_LENGTH_MAX)
        try:
            program = self._environment.compile(expression)
        except RuntimeError as error:
            raise InvalidRequestError(self._describe_error(str(error))) from None
        if (type_name := program.return_type().name().lower()) not in ("bool", "dyn"):
            raise InvalidRequestError(f"expected a Boolean CEL expression, got {type_name}")
        names = [name for name in self._variable_types if name.rpartition(".")[2] in expression]
        return program, names

    def _describe_error(self, text: str) -> str:
        if (match := _COMPILE_ERROR.search(text)) is None:
            return f"invalid CEL: {text[:200]}"
        line, column, message = match.groups()
        if undeclared := _UNDECLARED_NAME.match(message):
            suggestion = suggest_name(undeclared[1], self._variable_types)
            message = f"unknown variable or function {undeclared[1][:80]!r}; {suggestion}"
        return f"invalid CEL at line {line}, column {column}: {message}"
