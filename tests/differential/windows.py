"""Generates window functions with every clause, and without ties that could change a value."""

from tests.differential.expressions import Value

_RANKINGS = {
    "rank": "integer",
    "dense_rank": "integer",
    "percent_rank": "float",
    "cume_dist": "float",
}
_RANGE_OFFSETS = {
    **dict.fromkeys(("integer", "decimal"), "2"),
    **dict.fromkeys(("date", "timestamp"), "INTERVAL 2 DAY"),
}


class WindowGenerator:
    """Creates the window functions of one SELECT."""

    def __init__(self, expressions, scope, unique_keys):
        """Rows that are equal in `unique_keys` are interchangeable."""
        self._expressions, self._random = expressions, expressions.random
        self._scope, self._unique_keys = scope, unique_keys
        self._definitions = []
        self._has_total_order = False  # Of the latest call
        self._partition_keys = self._create_keys(self._random.choice([0, 1, 1, 1, 2]))

    def format_clause(self):
        items = [f"w{index} AS ({sql})" for index, sql in enumerate(self._definitions)]
        return f" WINDOW {', '.join(items)}" if items else ""

    def create_calls(self, count, has_duplicates):
        """Two calls may number duplicate rows differently, so only one may tell them apart."""
        calls, has_total_order = [], False
        while len(calls) < count:
            self._has_total_order = False
            call = self._create_call()
            if not (has_duplicates and has_total_order and self._has_total_order):
                calls.append(call)
            has_total_order |= self._has_total_order
        return calls

    def _create_call(self):
        expressions, random = self._expressions, self._random
        value = expressions.create_value(self._scope)
        kinds = {"aggregate": 8, "ranking": 2, "numbering": 2, "offset": 2, "value": 2}
        if len(self._unique_keys) == 1:  # `fill` takes one sort key
            kinds["fill"] = 0.3
        kind = expressions.choose("window function", kinds)
        if kind == "aggregate":
            return expressions.create_aggregate(self._scope, self._create_window)
        order = ""
        if kind != "fill" and expressions.draw(0.15, "window: ORDER BY argument"):
            order = f" ORDER BY {self._format_order(is_total=True)}"
        family = value.family
        if kind == "ranking":
            name = random.choice(list(_RANKINGS))
            window = self._create_window(has_frame=bool(order))
            sql = f"{name}({order}) OVER {window}"
            return Value(
                sql if _RANKINGS[name] == "integer" else f"(floor({sql} * 64) / 64)",
                _RANKINGS[name],
            )
        if kind == "fill":
            value = expressions.create_value(self._scope, "integer", 0)
            return Value(f"fill({value.sql}) OVER (ORDER BY {self._unique_keys[0].sql})", "integer")
        if kind == "numbering":
            call, family = random.choice(["row_number(", "row_number(", "ntile(3"]), "integer"
        elif kind == "offset":
            offset = random.choice(["2", "-1", self._create_offset()])
            arguments = [value.sql, offset, expressions.create_value(self._scope, family).sql]
            call = (
                f"{random.choice(['lag', 'lead'])}({', '.join(arguments[: random.randint(1, 3)])}"
            )
        else:
            call = random.choice(["first_value({}", "last_value({}", "nth_value({}, 2"])
            call = call.format(value.sql)
        nulls = " IGNORE NULLS" * (
            kind != "numbering" and expressions.draw(0.3, "window: IGNORE NULLS")
        )
        window = self._create_window(is_total=True, has_frame=kind == "value" or bool(order))
        return Value(f"{call}{order}{nulls}) OVER {window}", family)

    def _create_keys(self, count):
        depth = int(self._expressions.draw(0.3))
        return [self._expressions.create_value(self._scope, depth=depth) for _ in range(count)]

    def _create_offset(self):
        if self._expressions.draw(0.2, "window: offset from a column"):
            value = self._expressions.create_value(self._scope, "integer", 0)
            return f"coalesce(abs({value.sql} % 3), 1)::INTEGER"
        return self._random.choice("0123")

    def _format_order(self, is_total):
        self._has_total_order |= is_total
        keys = (
            self._create_keys(self._random.randint(not is_total, 2)) + self._unique_keys * is_total
        )
        return ", ".join(self._expressions.format_sort_key(key.sql) for key in keys)

    def _create_window(self, is_total=False, has_frame=True):
        expressions, random = self._expressions, self._random
        keys = (
            self._partition_keys
            if expressions.draw(0.7)
            else self._create_keys(random.randrange(2))
        )
        clauses = [f"PARTITION BY {', '.join(key.sql for key in keys)}"] if keys else []
        units = {"": 4, "ROWS": 3, "RANGE": 2, "GROUPS": 2} if has_frame else {"": 1}
        unit = expressions.choose("window frame", units)
        create_offset = self._create_offset
        (key,) = self._create_keys(1)
        if unit == "RANGE" and not is_total and key.family in _RANGE_OFFSETS:
            clauses.append(f"ORDER BY {expressions.format_sort_key(key.sql)}")
            create_offset = _RANGE_OFFSETS[key.family].format
        elif unit or is_total or expressions.draw(0.6):
            clauses.append(f"ORDER BY {self._format_order(is_total or unit == 'ROWS')}")
            create_offset = None if unit == "RANGE" else create_offset
        if expressions.draw(0.15, "window: named"):
            self._definitions.append(" ".join(clauses))
            clauses = [f"w{len(self._definitions) - 1}"]
        if unit:
            bounds = ["UNBOUNDED PRECEDING", "CURRENT ROW", "CURRENT ROW", "UNBOUNDED FOLLOWING"]
            if create_offset:
                bounds[1:1] = [f"{create_offset()} PRECEDING" for _ in range(2)]
                bounds[-1:-1] = [f"{create_offset()} FOLLOWING" for _ in range(2)]
            start, end = sorted(random.sample(range(len(bounds)), 2))
            clauses.append(f"{unit} BETWEEN {bounds[start]} AND {bounds[end]}")
            exclusions = {"": 6, "CURRENT ROW": 1, "GROUP": 1, "TIES": 1}
            if exclusion := expressions.choose("window exclusion", exclusions):
                clauses.append(f"EXCLUDE {exclusion}")
        return f"({' '.join(clauses)})"
