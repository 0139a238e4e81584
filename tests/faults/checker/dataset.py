"""The tables and analyses of a fault run, and their answers from pooled DuckDB.

Each bank's `payments` grows by numbered batches, and every analysis reports by owner and batch.
A result therefore names the snapshots that it was computed from. `cases` also loses batches.
"""

import hashlib
from datetime import UTC, datetime
from typing import NamedTuple

import duckdb

ACCOUNT_COUNT = 600
APPENDED_ROW_COUNT = 200
WIRE_COUNT = 30_000
FOREIGN_AMOUNT_MAX = 40  # A payment up to this amount may have the `holder_id` of another bank
# Each batch of `archive` is a part with its own range of days. Together they exceed 4 MiB, from
# which size an owner prunes parts.
ARCHIVE_BATCH_COUNT = 4
ARCHIVE_BATCH_ROW_COUNT = 40_000
CASE_BATCH_ROW_COUNT = 100
MARKER_PATTERN = "marker-[0-9a-f]{32}"
FUNCTION_RULE = "function"  # Approves the function `add_nonce`, by its hash, for one purpose
FUNCTION_PURPOSE = "fraud_2"
MONITOR_RULE = "monitoring"  # The only one with `allow_standing`
SLOW_FUNCTION_SECONDS = 3
ATTACHED_AMOUNTS = range(0, 300_000, 3)
JOIN_KEY_RULES = ("fraud_0", "fraud_1")  # Those with `allow_join_keys`


class Template(NamedTuple):
    sql: str  # `{step}` is the name of the CTE that a contract may save
    columns: dict  # By table, the columns that may be released
    shared_join_keys: tuple = ()  # Each `table.column` whose values may go to the owners


_JOIN_SQL = """
    WITH {step} AS (
      SELECT p._owner AS owner, p.batch, p.amount, h.region
      FROM alliance.payments p JOIN alliance.holders h ON h.account_id = p.account_id
      WHERE p.amount >= $min_amount)"""
_JOIN_COLUMNS = {"payments": ("batch", "amount", "account_id"), "holders": ("account_id", "region")}
_WIRES_SQL = """
    SELECT p._owner AS owner, p.batch, count(*) AS pair_count,
           sum((hash(w.note, p.payment_id) % 1000)::BIGINT)::BIGINT AS checksum
    FROM alliance.payments p {join_type} JOIN alliance.wires w
      ON w.account_id = p.account_id AND w.bucket = p.amount % 50
    WHERE p.amount >= $min_amount GROUP BY ALL"""
_WIRES_COLUMNS = {
    "payments": ("batch", "amount", "account_id", "payment_id"),
    "wires": ("account_id", "bucket", "note"),
}
# Stages save pieces of it on every node. Its tables do not grow, so it serves many runs.
_WIRES_STEP_SQL = """
    WITH {step} AS (
      SELECT w.account_id, w.bucket, w.note, h.region
      FROM alliance.wires w JOIN alliance.holders h
        ON h.account_id = w.account_id AND h._owner = w._owner)
    SELECT p._owner AS owner, p.batch, {aggregates}
    FROM alliance.payments p JOIN {step} s
      ON s.account_id = p.account_id AND s.bucket = p.amount % 50
    WHERE p.amount >= $min_amount GROUP BY ALL"""
_WIRES_STEP_COLUMNS = {**_WIRES_COLUMNS, "holders": ("account_id", "region")}
# An escrow can retain cells of these columns of `cases`, and of none of the others.
_RETAINABLE_CASE_COLUMNS = (
    *("batch", "amount", "marker", "balance", "score", "is_open"),
    *("case_id", "opened_on", "opened_at", "closed_at"),
)
_CASE_COLUMNS = (*_RETAINABLE_CASE_COLUMNS, "call_time", "duration", "attachment")
_CASES_SQL = "SELECT _owner AS owner, {} FROM alliance.cases WHERE amount >= $min_amount"

TEMPLATES = {
    "totals": Template(
        """SELECT _owner AS owner, batch, count(*) AS payment_count, sum(amount)::BIGINT AS total
        FROM alliance.payments WHERE amount >= $min_amount GROUP BY ALL""",
        {"payments": ("batch", "amount")},
    ),
    "window": Template(
        """SELECT _owner AS owner, batch, $window_end AS window_end, sum(amount)::BIGINT AS total
        FROM alliance.payments
        WHERE amount >= $min_amount AND payment_id % 7 = epoch($window_start)::BIGINT % 7
        GROUP BY owner, batch""",
        {"payments": ("batch", "amount", "payment_id")},
    ),
    "medians": Template(
        """SELECT _owner AS owner, batch, count(DISTINCT payment_id) AS payment_count,
               quantile_disc(amount, 0.5) AS median_amount
        FROM alliance.payments WHERE amount >= $min_amount GROUP BY ALL""",
        {"payments": ("batch", "amount", "payment_id")},
    ),
    "rows": Template(
        """SELECT _owner AS owner, batch, payment_id, amount, note
        FROM alliance.payments WHERE amount >= $min_amount""",
        {"payments": ("batch", "amount", "payment_id", "note")},
    ),
    "join": Template(
        f"""{_JOIN_SQL}
        SELECT owner, batch, region, sum(amount)::BIGINT AS total FROM {{step}} GROUP BY ALL""",
        _JOIN_COLUMNS,
    ),
    "join_counts": Template(
        f"""{_JOIN_SQL}
        SELECT owner, batch, count(*) AS pair_count, max(region) AS region
        FROM {{step}} GROUP BY ALL""",
        _JOIN_COLUMNS,
    ),
    "join_one_account": Template(
        """SELECT p._owner AS owner, p.batch, p.amount, h.region
        FROM alliance.payments p JOIN alliance.holders h ON h.account_id = p.account_id
        WHERE h.account_id = 7 AND p.amount >= $min_amount""",
        _JOIN_COLUMNS,
    ),
    # Large enough to be partitioned. Only the inner join may send all payments to each partition.
    "wires_inner": Template(_WIRES_SQL.format(join_type="INNER"), _WIRES_COLUMNS),
    "wires_outer": Template(_WIRES_SQL.format(join_type="LEFT"), _WIRES_COLUMNS),
    "wires_safe_form": Template(
        """SELECT p._owner AS owner, p.batch, count(DISTINCT p.payment_id) AS payment_count,
               count(DISTINCT w.note) AS note_count
        FROM alliance.payments p LEFT JOIN alliance.wires w
          ON w.account_id = p.account_id AND w.bucket = p.amount % 50
        WHERE p.amount >= $min_amount GROUP BY ALL""",
        _WIRES_COLUMNS,
    ),
    "wires_step": Template(
        _WIRES_STEP_SQL.format(
            step="{step}", aggregates="sum(hash(s.note, region, payment_id) % 97)::BIGINT AS total"
        ),
        _WIRES_STEP_COLUMNS,
    ),
    "wires_step_counts": Template(
        _WIRES_STEP_SQL.format(
            step="{step}", aggregates="count(DISTINCT s.note) AS note_count, max(region) AS region"
        ),
        _WIRES_STEP_COLUMNS,
    ),
    "wires_by_key": Template(
        """SELECT p._owner AS owner, p.batch, count(*) AS pair_count,
               sum(hash(w.account_id, w._owner, p.amount) % 1000)::BIGINT AS checksum
        FROM alliance.payments p JOIN alliance.wires w ON w.note = p.note
        WHERE p.amount >= 800 AND p.amount >= $min_amount GROUP BY ALL""",
        {"payments": ("batch", "amount", "note"), "wires": ("account_id", "note")},
        shared_join_keys=("payments.note",),
    ),
    # An owner-local join. Its check fails only if `min_amount` admits the foreign holder ids.
    "local_join": Template(
        """SELECT p._owner AS owner, p.batch, count(*) AS pair_count,
               sum(hash(h.name, p.amount) % 1000)::BIGINT AS checksum
        FROM alliance.payments p JOIN alliance.holders h ON h.holder_id = p.holder_id
        WHERE p.amount >= $min_amount AND p.payment_id % 4 = 0 GROUP BY ALL""",
        {"payments": ("batch", "amount", "holder_id"), "holders": ("holder_id", "name")},
    ),
    "trace": Template(
        """WITH RECURSIVE reached(owner, batch, wire_id, hop) AS (
          SELECT _owner, batch, wire_id, 1 FROM alliance.payments
          WHERE amount >= 500 AND amount >= $min_amount
          UNION ALL
          SELECT r.owner, r.batch, w.next_wire_id, r.hop + 1
          FROM reached r JOIN alliance.wires w USING (wire_id) WHERE r.hop < 3)
        SELECT owner, batch, count(*) AS hop_count,
               sum(hash(wire_id, hop) % 1000)::BIGINT AS checksum
        FROM reached GROUP BY ALL""",
        {"payments": ("batch", "wire_id"), "wires": ("wire_id", "next_wire_id")},
        shared_join_keys=("payments.wire_id", "wires.next_wire_id"),
    ),
    # Each `min_amount` is the first day of a batch, and 999 is the last day of the last one.
    "archive": Template(
        """SELECT p._owner AS owner, p.batch, count(*) AS pair_count,
               sum(hash(a.note, p.payment_id) % 1000)::BIGINT AS checksum
        FROM alliance.payments p JOIN alliance.archive a ON a.account_id = p.account_id
        WHERE a.archive_day = $min_amount OR a.archive_day >= 999 GROUP BY ALL""",
        {
            "payments": ("batch", "account_id", "payment_id"),
            "archive": ("account_id", "note", "archive_day"),
        },
    ),
    **{
        name: Template(_CASES_SQL.format(", ".join(columns)), {"cases": columns})
        for name, columns in [("cases", _RETAINABLE_CASE_COLUMNS), ("wide_cases", _CASE_COLUMNS)]
    },
    # Reads an earlier run of `rows`, and the frame `ATTACHED_AMOUNTS`
    "attached": Template(
        """SELECT r.* FROM attached.earlier r JOIN attached.amounts USING (amount)
        WHERE amount >= $min_amount""",
        {},
    ),
    "endless": Template(
        """SELECT _owner AS owner, batch, count(*) AS match_count
        FROM alliance.payments, range(100000000000) AS numbers(n)
        WHERE amount >= $min_amount AND hash(n, payment_id) = 1 GROUP BY ALL""",
        {"payments": ("batch", "amount", "payment_id")},
    ),
}

# No result of a template meets a condition whose name starts with `false`.
CONDITIONS = {
    "true_conditions": {
        "pre": ["input.row_count >= 1"],
        "max_result_rows": 10_000_000,
        "post": ["SELECT count(*) >= 2 FROM result"],
    },
    "false_precondition": {"pre": ["input.row_count < 1"]},
    "false_row_limit": {"max_result_rows": 1},
    "false_group_size": {"min_group_size": 100_000_000},
    "false_postcondition": {"post": ["SELECT count(*) < 2 FROM result"]},
}

# The nonce differs between executions, so a result that was computed twice is detected.
FUNCTION_SOURCE = f"""
import os
import time

import pyarrow

import consentry


@consentry.contract_function
def add_nonce(context):
    table = context.read()
    return table.append_column("nonce", pyarrow.array([os.urandom(8).hex()] * table.num_rows))


@consentry.contract_function
def add_nonce_slowly(context):
    time.sleep({SLOW_FUNCTION_SECONDS})
    return add_nonce(context)


@consentry.contract_function
def read_outside(context):
    return context.read("payments")
"""

_database = duckdb.connect(config={"threads": 1, "async_threads": 0})


def list_tables(template):
    return list(TEMPLATES[template].columns)


def format_partitioned_query(sql, banks):
    """Add the column `payee`, which assigns each row to one of `banks`."""
    return f"SELECT *, {banks}[1 + amount % {len(banks)}] AS payee FROM ({sql})"


def is_key_proof(record):
    """Return whether a release holds the key range for the check of `local_join`."""
    return (record["table"], list(record["columns"])) == ("holders", ["holder_id"])


def find_rule(terms, requester, bank):
    """Return the only rule by which `bank` can approve a contract with `terms`, or None."""
    has_other_recipient = terms["recipient"] not in (None, requester) or terms.get(
        "partition_banks"
    )
    if (
        terms["condition"]
        and has_other_recipient
        and (bank != requester or bank in terms["owners"])
    ):
        return None  # The requester could test rows that it does not receive
    return find_matching_rule(terms)


def find_matching_rule(terms):
    """Like `find_rule`, without the review of conditions, which release 0.6.0 lacks."""
    purpose, function = terms["purpose"], terms["function"]
    rule = purpose  # Each rule is named after the purpose that it approves
    if function is not None:
        rule = FUNCTION_RULE if (purpose, function) == (FUNCTION_PURPOSE, "add_nonce") else None
    if TEMPLATES[terms["template"]].shared_join_keys and rule not in JOIN_KEY_RULES:
        return None
    return rule


def create_marker(bank, batch, seed):
    """Return the text that each row of one batch of `cases` has, and no other row."""
    return f"marker-{hashlib.md5(f'{seed}/{bank}/{batch}'.encode()).hexdigest()}"


def create_rows(table, bank, batch, row_count, seed):
    """Return one batch as an Arrow table. It depends only on the arguments."""
    key = "$seed, $bank, $batch, n"
    # Each bank has a range of wire and holder ids, which starts at its number times `WIRE_COUNT`.
    own_start = f"coalesce(try_cast(right($bank, 2) AS BIGINT), 0) * {WIRE_COUNT}"
    any_start = f"(1 + hash({key}, 'bank') % 6)::BIGINT * {WIRE_COUNT}"
    offset = f"(hash({key}, 'offset') % {WIRE_COUNT})::BIGINT"
    columns = {
        "payments": f"""$batch::INTEGER AS batch, (hash({key}) >> 1)::BIGINT AS payment_id,
            (hash({key}, 'account') % {ACCOUNT_COUNT})::BIGINT AS account_id,
            (hash({key}, 'amount') % 1000)::BIGINT AS amount,
            md5(concat($seed, hash({key}, 'note') % {WIRE_COUNT})) AS note,
            {own_start} + {offset} AS wire_id,
            if(amount > {FOREIGN_AMOUNT_MAX}, {own_start} + account_id // 8 * 8,
               {any_start} + account_id) AS holder_id""",
        "holders": f"""n AS account_id, (hash({key}) % 8)::BIGINT AS region,
            {own_start} + n AS holder_id, md5(concat({key})) AS name""",
        "archive": f"""(hash({key}, 'archive') % {ACCOUNT_COUNT})::BIGINT AS account_id,
            ($batch * 250 + nullif(n % 251, 250))::INTEGER AS archive_day,
            if(n % 7 = 0, NULL, md5(concat({key}))) AS note""",
        "cases": f"""$batch::INTEGER AS batch, (n * 10)::SMALLINT AS amount,
            '{create_marker(bank, batch, seed)}' AS marker,
            (((hash({key}) >> 1)::BIGINT - (1::BIGINT << 62)) * 0.0001)::DECIMAL(30, 4) AS balance,
            (['nan', '-inf', '-0.0', NULL, hash({key}) / 7]::DOUBLE[])[n % 5 + 1] AS score,
            nullif(n % 3, 2)::BOOLEAN AS is_open, md5(concat({key}))::UUID AS case_id,
            DATE '1960-01-01' + (hash({key}) % 30000)::INTEGER AS opened_on,
            make_timestamp((hash({key}) >> 13)::BIGINT) AS opened_at,
            if(n % 4 = 0, NULL, to_timestamp(hash({key}) >> 33)) AS closed_at,
            opened_at::TIME AS call_time, to_milliseconds(n * 1001) AS duration,
            unhex(md5(concat({key}, 'attachment'))) AS attachment""",
        # Each payment has the note of one wire of every bank.
        "wires": f"""(hash({key}, 'wire') % {ACCOUNT_COUNT})::BIGINT AS account_id,
            (hash({key}, 'bucket') % 50)::BIGINT AS bucket, md5(concat($seed, n)) AS note,
            {own_start} + n AS wire_id, {any_start} + {offset} AS next_wire_id""",
    }
    parameters = {"seed": seed, "bank": bank, "batch": batch}
    sql = f"SELECT {columns[table]} FROM range({row_count}) AS numbers(n)"
    with _database.cursor() as cursor:
        return cursor.sql(sql, params=parameters).to_arrow_table()


def summarize_result(table):
    """Return the batches, nonces and an order-independent digest of the rows of an Arrow table."""
    nonces = []
    if "nonce" in table.column_names:
        nonces = sorted(table["nonce"].unique().to_pylist())
        table = table.drop_columns("nonce")
    with _database.cursor() as cursor:
        cursor.register("result", table)
        digest_sql = "SELECT count(*), sum(hash(result::VARCHAR))::VARCHAR FROM result"
        ((row_count, digest),) = cursor.sql(digest_sql).fetchall()
        batches_sql = "SELECT owner, list(DISTINCT batch ORDER BY batch) FROM result GROUP BY owner"
        batches = dict(cursor.sql(batches_sql).fetchall())
    return {"row_count": row_count, "digest": digest, "batches": batches, "nonces": nonces}


class PooledTables:
    """Every batch of every bank in one database."""

    def __init__(self, loads):
        self._database = duckdb.connect(config={"threads": 1, "async_threads": 0})
        self._summaries = {}
        batches = {(e["table"], e["bank"], e["batch"], e["row_count"], e["seed"]) for e in loads}
        for table, bank, *arguments in sorted(batches):
            self._database.register("rows", create_rows(table, bank, *arguments))
            rows_sql = f"SELECT *, '{bank}' AS _owner FROM rows"
            self._database.execute(f"CREATE TABLE IF NOT EXISTS {table} AS {rows_sql} LIMIT 0")
            self._database.execute(f"INSERT INTO {table} {rows_sql}")

    def compute_summary(self, template, min_amount, last_batches, outer_sql="{}", window=()):
        """`last_batches` maps each owner to the last batch of its snapshot."""
        key = template, min_amount, tuple(sorted(last_batches.items())), outer_sql, tuple(window)
        if key not in self._summaries:
            in_snapshot = " OR ".join(f"_owner = '{b}' AND batch <= {n}" for b, n in key[2])
            owners = ", ".join(f"'{owner}'" for owner in last_batches)
            sql = outer_sql.format(TEMPLATES[template].sql.format(step="step"))
            for name in list_tables(template):
                row_filter = in_snapshot if name == "payments" else f"_owner IN ({owners})"
                sql = sql.replace(f"alliance.{name}", f"(FROM {name} WHERE {row_filter})")
            times = (datetime.fromtimestamp(time, UTC).replace(tzinfo=None) for time in window)
            parameters = dict(zip(("window_start", "window_end"), times, strict=False))
            with self._database.cursor() as cursor:
                table = cursor.sql(
                    sql, params={"min_amount": min_amount, **parameters}
                ).to_arrow_table()
            self._summaries[key] = summarize_result(table)
        return self._summaries[key]
