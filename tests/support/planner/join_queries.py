"""Seeded joins over accounts that mostly belong to one bank, in three forms of id."""

from random import Random

from tests.support.planner.execution import Alliance

OWNERS = ("bank_01", "bank_02", "bank_03")
VALUES = {"day": 6, "ids": [1, 2, 103]}
ID_FORMS = {
    "integer": "CAST(n AS BIGINT)",
    "iban": "'DE' || (10 + hash(n) % 89) || (37040000 + n)",
    "uuid": "CAST(md5(CAST(n AS VARCHAR)) AS UUID)",
}
# `account` is an account of the row's own bank, and `payee` one of any bank.
_OWNER_SQL = """
CREATE TABLE {owner}.accounts AS SELECT
    format_id(nullif({index} * 100 + i % 24, {index} * 100 + 23)) AS account,
    ['Ann', 'ann ', 'Bo', 'BO', 'Cy', NULL, 'é'][CAST(hash(i, {index}) % 7 AS INTEGER) + 1] AS name,
    CAST(nullif(hash(i, {index}, 1) % 12, 11) AS INTEGER) AS amount,
    CAST(get_time(hash(i, {index}, 2)) AS DATE) AS booked, {index} * 100 + i AS id
FROM range(26) t(i);
CREATE TABLE {owner}.payments AS SELECT
    format_id({index} * 100 + nullif(hash(i, {index}, 3) % 14, 13)) AS account,
    format_id(hash(i, {index}, 4) % 3 * 100 + nullif(hash(i, {index}, 5) % 27, 9)) AS payee,
    ['ann', 'Bo', NULL, 'Di'][CAST(hash(i, {index}, 6) % 4 AS INTEGER) + 1] AS name,
    CAST(nullif(hash(i, {index}, 7) % 12, 11) AS INTEGER) AS amount,
    get_time(hash(i, {index}, 8)) AS booked, {index} * 100 + i AS id
FROM range(40) t(i);
CREATE TABLE {owner}.logins AS SELECT
    format_id({index} * 100 + nullif(hash(i, {index}, 9) % 20, 19)) AS account,
    ['Ann', 'Cy', NULL][CAST(hash(i, {index}, 10) % 3 AS INTEGER) + 1] AS name,
    CAST(hash(i, {index}, 11) % 12 AS INTEGER) AS amount,
    TIMESTAMP '2027-01-25' + to_minutes(CAST(i * 257 + {index} AS INTEGER)) AS booked,
    {index} * 100 + i AS id
FROM range(60) t(i);
"""
_COLUMNS = ("account", "name", "amount", "booked", "id")
_JOINS = [*["JOIN"] * 5, "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
_SHIFTS = ["", "", " - INTERVAL 1 DAY", " + $day * INTERVAL 5 HOUR", " - INTERVAL 1 MONTH"]


def create_alliance(id_form, extra_sql=""):
    macros = (
        f"CREATE MACRO format_id(n) AS CASE WHEN n IS NOT NULL THEN {ID_FORMS[id_form]} END;"
        "CREATE MACRO get_time(n) AS "
        "TIMESTAMP '2027-01-25' + to_hours(CAST(nullif(n % 260, 7) AS INTEGER));"
    )
    tables = "".join(_OWNER_SQL.format(owner=owner, index=i) for i, owner in enumerate(OWNERS))
    return Alliance(OWNERS, macros + tables + extra_sql)


class JoinGenerator:
    """Every source has `_COLUMNS`, and `_owner`."""

    def __init__(self, seed):
        self._random = Random(seed)
        self._alias_count = 0

    def create_query(self):
        choose = self._random.choice
        if self._random.random() < 0.12:
            return self._create_trace()
        source, where, aliases = self._create_join(self._random.choice([0, 0, 1, 1, 2]))
        first, second = (f"{choose(aliases)}.{choose(_COLUMNS)}" for _ in range(2))
        amount, rows = f"{choose(aliases)}.amount", f"FROM {source} WHERE {where}"
        return choose(
            [
                f"SELECT {first} AS a, {second} AS b {rows}",
                f"SELECT {first} AS a, {aliases[-1]}.name AS b, {aliases[0]}.id AS c {rows}",
                f"SELECT DISTINCT {first} AS a, {amount} > 4 AS b {rows}",
                f"SELECT {first} AS a, count(*) AS b, sum({amount}) AS c {rows} GROUP BY 1",
                f"SELECT {first} AS a, count(DISTINCT {second}) FILTER ({amount} > 5) AS b "
                f"{rows} GROUP BY 1",
                f"SELECT max({first}) AS a, count(DISTINCT {second}) AS b {rows}",
                f"SELECT {aliases[0]}.amount AS a, {aliases[0]}.id AS b {rows} "
                f"ORDER BY a {choose(['DESC', 'NULLS FIRST'])}, b LIMIT 4 OFFSET {choose([0, 3])}",
            ]
        )

    def _create_alias(self):
        self._alias_count += 1
        return f"t{self._alias_count}"

    def _create_filter(self, alias):
        choose = self._random.choice
        operator = choose(["<", "<=", ">", ">="])
        return choose(
            [
                f"{alias}.amount {choose([operator, '=', '<>'])} {choose([2, 5, '$day'])}",
                f"{alias}.booked {operator} TIMESTAMP '2027-01-{choose([27, 29, 31])} 12:00'",
                f"{alias}.booked {operator} DATE '2027-01-25' + CAST($day AS INTEGER)",
                f"{alias}.id IN $ids",
                f"{alias}.{choose(_COLUMNS)} IS {choose(['', 'NOT '])}NULL",
                f"coalesce({alias}.amount, 9) > 7",
            ]
        )

    def _create_comparison(self, left, right):
        choose = self._random.choice
        operator = choose(["<", "<=", ">", ">=", "="])
        return choose(
            [
                f"{left}.booked{choose(_SHIFTS)} {operator} {right}.booked{choose(_SHIFTS)}",
                f"date_trunc('day', {left}.booked) {operator} CAST({right}.booked AS DATE)",
                f"{left}.amount {choose(['', '+ 2', '* -1'])} {operator} {right}.amount - 1",
                f"{left}._owner = {right}._owner",
                f"{left}._owner {choose(['=', '<>'])} {right}._owner",
                f"({self._create_filter(left)} OR {self._create_filter(right)})",
                self._create_filter(choose([left, right])),
            ]
        )

    def _create_condition(self, left, right):
        choose = self._random.choice
        key = choose(
            [
                *[f"{left}.account = {right}.account"] * 6,
                f"{left}.account IS NOT DISTINCT FROM {right}.account",
                f"{left}.id = {right}.id + 1",
                f"lower(trim({left}.name)) = lower({right}.name) AND {left}.id % 9 = 1",
                f"coalesce({left}.name, 'Bo') = {right}.name AND {right}.id % 9 = 1",
            ]
        )
        terms = [self._create_comparison(left, right) for _ in range(choose([0, 0, 1, 2]))]
        return " AND ".join([key, *terms])

    def _create_join(self, depth):
        """Return a FROM clause, a WHERE clause and the aliases that they define."""
        choose = self._random.choice
        left, right = self._create_alias(), self._create_alias()
        source, other = f"{self._create_source(depth)} {left}", self._create_source(depth - 1)
        condition, aliases = self._create_condition(left, right), [left, right]
        terms = [self._create_filter(left) for _ in range(choose([0, 1, 1, 2]))]
        negation = choose(["", "", "NOT "])
        kind = choose([*["join"] * 6, "ASOF", "ASOF", "EXISTS", "IN", "SEMI", "scalar", "comma"])
        if kind == "join":
            source += f" {choose(_JOINS)} {other} {right} ON {condition}"
        elif kind == "comma":
            source, terms = f"{source}, {other} {right}", [*terms, condition]
        elif kind == "ASOF":
            source += (
                f" ASOF {choose(['', 'LEFT'])} JOIN alliance.logins {right} ON {left}.account = "
                f"{right}.account AND {left}.booked {choose(['>=', '>', '<='])} {right}.booked"
            )
        elif kind == "SEMI":
            source += f" {choose(['SEMI', 'ANTI'])} JOIN {other} {right} ON {condition}"
        else:
            column, inner = choose(["account", "account", "name"]), self._create_filter(right)
            subqueries = {
                "EXISTS": f"{negation}EXISTS (FROM {other} {right} WHERE {condition})",
                "IN": f"{left}.{column} {negation}IN (SELECT {column} FROM {other} {right} "
                f"WHERE {choose([inner, condition])})",
                "scalar": f"(SELECT count(*) FROM {other} {right} WHERE {condition}) < 2",
            }
            terms.append(subqueries[kind] + choose(["", "", "", " IS NOT FALSE"]))
        if kind not in ("join", "comma", "ASOF"):
            return source, " AND ".join(terms) or "true", [left]
        terms += [self._create_comparison(left, right) for _ in range(choose([0, 0, 1, 2]))]
        return source, " AND ".join(terms) or "true", aliases

    def _create_source(self, depth):
        choose = self._random.choice
        columns = ", ".join((*_COLUMNS, "_owner"))
        if depth <= 0:
            return choose(
                [
                    *(f"alliance.{name}" for name in ("accounts", "payments", "logins") * 3),
                    "(SELECT * REPLACE (payee AS account) FROM alliance.payments)",
                    "(SELECT *, 'bank_01' AS _owner FROM bank_01.accounts)",
                    "(SELECT *, 'bank_01' AS _owner FROM bank_01.payments)",
                ]
            )
        if self._random.random() < 0.5:
            source, where, aliases = self._create_join(depth - 1)
            items = ", ".join(f"{choose(aliases)}.{name}" for name in (*_COLUMNS, "_owner"))
            return f"(SELECT {items} FROM {source} WHERE {where})"
        first, second = (f"SELECT {columns} FROM {self._create_source(0)}" for _ in range(2))
        key = choose(["account", "name"])
        return choose(
            [
                f"({first} {choose(['UNION', 'UNION ALL', 'EXCEPT', 'EXCEPT ALL'])} {second})",
                f"({first} ORDER BY ALL LIMIT 30)",
                f"({first} QUALIFY rank() OVER (PARTITION BY {key} ORDER BY amount) < 3)",
                "(SELECT account, name, count(*) AS amount, max(booked) AS booked, min(id) AS id, "
                f"_owner FROM ({first}) GROUP BY ALL)",
                "(SELECT account, max(name) AS name, sum(amount) AS amount, min(booked) AS booked, "
                f"min(id) AS id, min(_owner) AS _owner FROM ({first}) GROUP BY ROLLUP (account))",
            ]
        )

    def _create_trace(self):
        choose = self._random.choice
        start = choose(["account IN (SELECT account FROM bank_02.accounts WHERE amount < 2)", *[
            "account = '{first_account}'"
        ] * 2])  # fmt: skip
        edges = f"edges AS (FROM alliance.payments p WHERE {choose(['true', 'amount > 1'])})"
        later = choose(["true", "b.booked > a.booked", "b.amount < 9"])
        if self._random.random() < 0.4:
            return (
                f"WITH {edges} SELECT a.id AS x, b.id AS y, c.payee AS z FROM (FROM edges WHERE "
                f"{start}) a JOIN edges b ON b.account = a.payee AND {later} "
                f"{choose(['', 'LEFT'])} JOIN edges c ON c.account = b.payee"
            )
        anchor = choose(
            [
                f"SELECT payee, booked, 1 FROM edges WHERE {start}",
                "SELECT account, TIMESTAMP '2027-01-26', 0 FROM alliance.accounts WHERE id IN $ids",
            ]
        )
        return (
            f"WITH RECURSIVE {edges}, reached(account, booked, hop) AS ({anchor} "
            f"{choose(['UNION', 'UNION ALL'])} SELECT b.payee, b.booked, a.hop + 1 FROM reached a "
            f"{choose(['', '', 'LEFT'])} JOIN edges b ON b.account = a.account AND {later} "
            f"WHERE a.hop < {choose([2, 3, 4])}) SELECT account, hop, count(*) AS n FROM reached "
            "GROUP BY ALL"
        )


def create_query(alliance, seed):
    """Return the SQL of `seed`, with its parameter values."""
    [(account,)] = alliance.pooled.sql("SELECT format_id(3)").fetchall()
    sql = JoinGenerator(seed).create_query().replace("{first_account}", str(account))
    return sql, {name: value for name, value in VALUES.items() if f"${name}" in sql}
