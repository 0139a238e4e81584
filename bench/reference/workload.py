"""Draws analyses from the templates in `analyses/` and `analyses/held_out/`.

A template's `parameters` are each a range of integers, `{choice: [...]}`, `{days_ago: range}`, or
one of the kinds that `Workload._draw_parameter` names. `$until` ends a window of `window_hours`.
"""

import random
import re
from collections.abc import Iterator, Sequence
from datetime import datetime, timedelta
from itertools import islice
from pathlib import Path
from typing import Any

import yaml
from msgspec import Struct, convert
from msgspec.structs import replace

from bench.reference.dataset import PERIOD_END, PERIOD_START, Dataset, get_bank_number

CLASS_COUNTS = {"small": 14, "medium": 5, "large": 1}  # In every 20 analyses
OWNER_COUNT_MIN = 3
OWNER_COUNT_MAX = 25
PURPOSE = "fraud_investigation"

_RECENT_SHARE = 0.6  # Of windows end at the latest append. The others lie anywhere in the period.

_LOOKUP_SQL = """
SELECT _owner AS bank, transaction_id, booked_at, account_id, counterparty_account_id, amount
FROM alliance.transactions
WHERE (account_id = $account OR counterparty_account_id = $account) AND booked_at < $until
ORDER BY booked_at DESC, transaction_id LIMIT 200
"""

# One join of the 25 largest banks' whole tables, under different aggregates of the same columns.
_JOIN_SQL = """
SELECT t.channel, a.country, {aggregates}
FROM alliance.transactions t JOIN alliance.accounts a ON a.account_id = t.counterparty_account_id
WHERE t.booked_at < $until GROUP BY 1, 2 ORDER BY 1, 2
"""
_LAST_DAYS = "max(date_diff('day', a.opened_on, CAST(t.booked_at AS DATE))) AS age_days"
_JOIN_AGGREGATES = {
    "join_sum": f"sum(t.amount * a.risk_score) AS weighted, {_LAST_DAYS}",
    "join_stddev": f"stddev_samp(CAST(t.amount * a.risk_score AS DOUBLE)) AS spread, {_LAST_DAYS}",
    "join_distinct": "count(DISTINCT a.account_id) AS payee_count, "
    f"count(DISTINCT t.amount * a.risk_score) AS value_count, {_LAST_DAYS}",
    "join_median": f"quantile_disc(t.amount * a.risk_score, 0.5) AS median, {_LAST_DAYS}",
    "join_top": f"max(t.amount * a.risk_score, 5) AS largest, {_LAST_DAYS}",
}


class Template(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: str
    size_class: str
    title: str
    sql: str
    trino_sql: str | None = None  # If Trino's dialect differs
    is_held_out: bool = False  # Never used to tune the product, so reported only in totals
    window_hours: tuple[int, int] | None = None
    parameters: dict[str, Any] = {}


class Analysis(Struct, frozen=True):
    template: Template
    requester: str
    contract: dict[str, Any]


def _load_templates() -> Iterator[Template]:
    directory = Path(__file__).parent / "analyses"
    for size_class in CLASS_COUNTS:
        for path in sorted(directory.rglob(f"{size_class}.yaml")):
            common = {"size_class": size_class, "is_held_out": path.parent != directory}
            for name, fields in yaml.safe_load(path.read_text(encoding="utf-8")).items():
                yield convert({"name": name, **common, **fields}, Template)


MIXED_TEMPLATES = list(_load_templates())
JOIN_TEMPLATES = [
    Template(name=name, size_class="large", title=name, sql=_JOIN_SQL.format(aggregates=aggregates))
    for name, aggregates in _JOIN_AGGREGATES.items()
]
_SELF_JOIN = next(item for item in MIXED_TEMPLATES if item.name == "forwarded_payments")
JOIN_TEMPLATES.append(replace(_SELF_JOIN, name="join_self"))
LOOKUP_TEMPLATE = Template(
    name="lookup",
    size_class="small",
    title="The latest payments from and to an account",
    sql=_LOOKUP_SQL,
    parameters={"account": "zipf_account"},
)
TEMPLATES = {item.name: item for item in (*MIXED_TEMPLATES, *JOIN_TEMPLATES, LOOKUP_TEMPLATE)}


def get_visible_name(name: str, shows_held_out: bool) -> str:
    """Return the name under which a report lists the template `name`."""
    template = TEMPLATES[name]
    return name if shows_held_out or not template.is_held_out else f"{template.size_class}_held_out"


def select_templates(selectors: Sequence[str]) -> list[Template]:
    """Return the templates that match a name or class, if any is given, and the subset, if one is.

    The subsets are `tuning` and `held_out`.
    """
    subsets = {"tuning", "held_out"}.intersection(selectors)
    names = set(selectors) - subsets - {"all"}
    if unknown := names - TEMPLATES.keys() - CLASS_COUNTS.keys():
        raise ValueError(f"unknown analyses {sorted(unknown)}; the names are {list(TEMPLATES)}")
    return [
        template
        for template in TEMPLATES.values()
        if template.name in names
        or (
            template in MIXED_TEMPLATES
            and (not names or template.size_class in names)
            and (not subsets or ("held_out" if template.is_held_out else "tuning") in subsets)
        )
    ]


class Workload:
    """A seeded sequence of analyses over the 90 days and `appended_hours` more."""

    def __init__(
        self, dataset: Dataset, templates: Sequence[Template], seed: str, appended_hours: int
    ) -> None:
        self.templates = templates
        self.random = random.Random(seed)
        self._dataset = dataset
        self._connection = dataset.connect()
        self._literal_credits: dict[str, float] = {}
        self._now = PERIOD_END + timedelta(hours=appended_hours)

    def draw_analyses(self, count: int) -> list[Analysis]:
        """Deal classes and templates in their exact shares, so that short passes are comparable."""
        by_class = {
            name: self._deal(templates)
            for name in CLASS_COUNTS
            if (templates := [item for item in self.templates if item.size_class == name])
        }
        class_names = self._deal([name for name in by_class for _ in range(CLASS_COUNTS[name])])
        return [self.draw_analysis(next(by_class[name])) for name in islice(class_names, count)]

    def draw_analysis(self, template: Template, owners: Sequence[str] = ()) -> Analysis:
        """The requester is the first of `owners`, which by default are drawn."""
        owners = owners or self._draw_owners()
        parameters = self._draw_window(template)
        for name, kind in template.parameters.items():
            parameters[name] = self._draw_parameter(kind, owners)
        used_names = set(re.findall(r"\$(\w+)", template.sql))
        sql = template.sql
        if self._dataset.id_form == "uuid":  # Unlike one string, a list of them is not cast.
            sql = sql.replace("$accounts", "$accounts::UUID[]")
        contract = {
            "title": template.title,
            "purpose": PURPOSE,
            "owners": sorted(owners),
            "sql": sql,
            "parameters": {name: value for name, value in parameters.items() if name in used_names},
        }
        return Analysis(template, owners[0], contract)

    def draw_lookup(self, banks: Sequence[str]) -> Analysis:
        """Return a lookup over `banks`, whose requester is drawn with Zipf weights."""
        return self.draw_analysis(LOOKUP_TEMPLATE, self._shuffle_banks(banks))

    def choose_literals(self, template: Template, share: float) -> bool:
        """Return whether the next analysis of `template` has literals, as `share` of them do."""
        # Successive templates start in opposite phases, so that single uses have that share too.
        credit = self._literal_credits.get(template.name, len(self._literal_credits) % 2 / 2)
        has_literals, self._literal_credits[template.name] = divmod(credit + share, 1)
        return bool(has_literals)

    def _deal(self, items: Sequence[Any]) -> Iterator[Any]:
        while True:
            yield from self.random.sample(items, len(items))

    def _draw_owners(self) -> list[str]:
        count = self.random.randint(OWNER_COUNT_MIN, min(OWNER_COUNT_MAX, self._dataset.bank_count))
        return self._shuffle_banks(self._dataset.banks)[:count]

    def _shuffle_banks(self, banks: Sequence[str]) -> list[str]:
        """Sample `banks` without replacement, with Zipf weights."""
        return sorted(banks, key=lambda bank: self.random.expovariate(1 / get_bank_number(bank)))

    def _draw_window(self, template: Template) -> dict[str, datetime]:
        if template.window_hours is None:
            return {"until": self._now}
        shortest, longest = template.window_hours
        length = timedelta(minutes=self.random.randint(60 * shortest, 60 * longest))
        until = self._now
        if self.random.random() > _RECENT_SHARE:
            slack_minutes = (PERIOD_END - PERIOD_START - length) // timedelta(minutes=1)
            until = PERIOD_END - timedelta(minutes=self.random.randint(0, slack_minutes))
        return {"since": until - length, "until": until}

    def _draw_parameter(self, kind: Any, owners: Sequence[str]) -> Any:
        [bank] = self.random.choices(owners, [1 / get_bank_number(owner) for owner in owners])
        number, account_count = get_bank_number(bank), self._dataset.get_row_count(bank, "accounts")

        def evaluate_ids(ranks: str) -> list[Any]:
            return self._evaluate(
                f"list_transform({ranks}, lambda r: format_id({number}, get_number({number}, r)))"
            )

        def draw_ranks(count: int) -> str:
            return str([int(account_count * self.random.random() ** 2) for _ in range(count)])

        match kind:
            case [low, high]:
                return self.random.randint(low, high)
            case {"choice": values}:
                return self.random.choice(values)
            case {"days_ago": [low, high]}:
                return self._now.date() - timedelta(days=self.random.randint(low, high))
            case "account":
                return evaluate_ids(draw_ranks(1))[0]
            case "zipf_account":
                return evaluate_ids(f"[{int(account_count ** self.random.random()) - 1}]")[0]
            case "accounts":
                return evaluate_ids(draw_ranks(self.random.randint(10, 100)))
            case "merchant":
                return evaluate_ids(f"[get_merchant_rank({number}, {self.random.random()})]")[0]
            case "device":
                return self._evaluate(f"[get_shared_device({self.random.random()})]")[0]
            case "reference":
                row_index = self.random.randrange(self._dataset.get_row_count(bank, "transactions"))
                return self._evaluate(f"[get_reference(get_key({number}, {row_index}))]")[0]
        raise ValueError(f"unknown kind of parameter: {kind!r}")

    def _evaluate(self, list_expression: str) -> list[int | str]:
        [(values,)] = self._connection.sql(f"SELECT {list_expression}").fetchall()
        return [value if isinstance(value, int) else str(value) for value in values]
