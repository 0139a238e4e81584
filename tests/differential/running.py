"""Runs contracts on a running alliance, through the Python client."""

import uuid
from contextlib import contextmanager
from pathlib import Path

import duckdb

from consentry.devtools.alliance import LocalAlliance
from consentry.devtools.preparation import AllianceOptions, prepare_alliance
from consentry.model.errors import RefusedError
from consentry.node.config import CONFIG_FILE_NAME
from tests.differential.datasets import OWNERS
from tests.differential.flows import Flow, Run
from tests.differential.in_process import InProcessTarget, describe_table
from tests.support.alliances import create_policy, list_releases, wait_until
from tests.support.engine import describe_part
from tests.support.thresholds import LOW_THRESHOLDS

ESCROW = "bank_04"
STAGED_ESCROW = "bank_02"
# Escrows that divide most inputs from small and from large tables into buckets
_PARTITION_BYTES = {STAGED_ESCROW: 800, "bank_03": 60_000}
_LARGE_PART_BYTES = 50_000
GROUP_SIZES = {"limited": 2, "unreachably_limited": 100_000}  # By table
_RULE = {"name": "all", "when": "true", "action": "approve", "allow_join_keys": True}
_POLICY_FIELDS = {
    "rules": [_RULE],
    "tables": {table: {"min_group_size": size} for table, size in GROUP_SIZES.items()},
    "intended_names": list(GROUP_SIZES),
}
# Runs of this purpose use what earlier queries left in the escrow. Others get fresh releases.
RETAINED_PURPOSE = "retained_comparison"
_RETENTION = {
    "table": "*",
    "columns": ["*"],
    "escrows": ["*"],
    "purposes": [RETAINED_PURPOSE],
    "retention": "1h",
}
_TIMEOUT_SECONDS = 60
SCALED_NODE_COUNT = 3  # Per bank. Each file is also loaded as this many parts


@contextmanager
def run_alliance(directory, is_scaled=False):
    """With `is_scaled`, tables have estimates, part ranges, cached scans and sorted segments."""
    options = AllianceOptions(
        bank_count=4,
        nodes_per_bank=SCALED_NODE_COUNT if is_scaled else 1,
        synthetic_row_count=0,
        policy=create_policy(**_POLICY_FIELDS),
        node_thread_count=2,
        node_job_count=4,
        node_memory_bytes=4 << 30,
    )
    prepare_alliance(directory, options)
    with LocalAlliance(directory) as alliance:
        for node in alliance.nodes:
            limits, thresholds = options.node_limits, dict(LOW_THRESHOLDS)
            if byte_count := _PARTITION_BYTES.get(node.member):
                limits["partition_bytes"] = byte_count
                thresholds["fetched_input_memory_share_max"] = byte_count / limits["memory_bytes"]
            with Path(node.data_directory, CONFIG_FILE_NAME).open("a") as file:
                file.write(_format_section("limits", limits))
                file.write(_format_section("thresholds", thresholds if is_scaled else {}))
        alliance.start()
        for owner in OWNERS[1:]:
            policy = create_policy(**_POLICY_FIELDS, retained_inputs=[_RETENTION])
            alliance.connect(owner, "officer").apply_policy(policy)
        yield alliance


def _format_section(name, values):
    return f"\n[{name}]\n" + "".join(f"{key} = {value}\n" for key, value in values.items())


class AllianceTarget:
    """Has the methods of `InProcessTarget`."""

    flow_check_period = 25  # Each check loads the tables twice

    def __init__(self, alliance, directory, partition_period=4, is_scaled=False):
        """One query in `partition_period` also runs partitioned, which costs several runs."""
        self._partition_period = partition_period
        self._alliance = alliance
        self.is_scaled = is_scaled
        self._analyst = alliance.connect(OWNERS[0])
        self._large_tables = set()
        self._in_process = InProcessTarget(directory)

    def load_table(self, table, paths):
        self._in_process.load_table(table, paths)
        columns = describe_table(paths)
        for owner in OWNERS:
            if any(path.stat().st_size > _LARGE_PART_BYTES for path in paths[owner]):
                self._large_tables.add(table)
            part_paths = _split_files(paths[owner]) if self.is_scaled else paths[owner]
            admin, missing_columns = self._alliance.connect(owner, "admin"), ()
            for index, path in enumerate(part_paths):
                column_count = len(describe_part(str(path)))
                if column_count == len(columns):
                    _add_columns(admin, table, missing_columns)
                admin.load_table(table, path, "append" if index else "replace")
                missing_columns = columns[column_count:]
            _add_columns(admin, table, missing_columns)

    def drop_table(self, table):
        self._in_process.drop_table(table)
        for owner in OWNERS:
            self._alliance.connect(owner, "admin").drop_table(table)

    def run_plain(self, statement, min_group_size=None):
        fields = {"conditions": {"min_group_size": min_group_size}} if min_group_size else {}
        return [Run(self.run_contract(statement, purpose=RETAINED_PURPOSE, **fields)[1])]

    def run_twice(self, statement):
        """The first run reads the owners' scan caches, and the second the retained outputs."""
        return [Run(self.run_contract(statement)[1]), *self.run_plain(statement)]

    def list_filter_terms(self, statement, owner):
        return self._in_process.list_filter_terms(statement, owner)

    def trace_flows(self, statement):
        """The audit trail has the size of each stream, but no checksum."""
        run, table = self.run_contract(statement)
        wait_until(
            lambda: all(r.byte_count is not None for r in list_releases(self._alliance, run))
        )
        releases = sorted(
            (owner, record.table, record.columns, record.byte_count)
            for owner in OWNERS
            for record in list_releases(self._alliance, run, [owner])
        )
        flows = self._analyst.explain(_create_contract(statement)).flows
        return Run(
            table, [Flow(f.owner, f.table, f.columns, f.row_filter) for f in flows], releases
        )

    def run_partitioned(self, statement):
        if len(statement.sql) % self._partition_period:
            return []
        is_large = any(name in statement.sql for name in self._large_tables)
        escrows = [list(_PARTITION_BYTES)[is_large]]
        run, table = self.run_contract(statement, escrows=escrows)
        if not any("buckets" in item.details for item in list_releases(self._alliance, run)):
            return [Run(table, is_mode_used=False)]
        _, retained = self.run_contract(statement, escrows=escrows, purpose=RETAINED_PURPOSE)
        return [Run(table), Run(retained)]

    def run_with_local_joins(self, statement):
        """Running nodes apply them in every plain run."""
        return []

    def run_with_keys(self, statement, key_name):
        return [Run(self.run_contract(statement, share_join_keys=[key_name])[1])]

    def run_with_reuse(self, origin, label, statement, **fields):
        fields["purpose"] = f"case_{uuid.uuid4().hex}"  # No other case reuses this one's step
        try:
            _, origin_table = self.run_contract(origin, reuse={"save": [label]}, **fields)
        except RefusedError as error:
            if error.reason == "execution_failed":  # The in-process error has the engine's message
                self._in_process.run_with_reuse(origin, label, origin)
            raise
        runs = [Run(origin_table)]
        for owners in (OWNERS, OWNERS[::-1]):
            run, table = self.run_contract(statement, owners=owners, **fields)
            runs.append(Run(table, is_mode_used=bool(run.get_status().reused_intermediates)))
        return runs

    def run_with_staged_reuse(self, origin, label, statement):
        """The modes also count runs whose inputs are below the escrow's limit."""
        is_large = any(name in origin.sql for name in self._large_tables)
        escrows = [list(_PARTITION_BYTES)[is_large]]
        return self.run_with_reuse(origin, label, statement, escrows=escrows)

    def has_saved_step(self, run):
        holdings = self._alliance.connect(OWNERS[0], "officer").list_holdings()
        return ("intermediate", run.contract_id) in {(h.kind, h.contract_id) for h in holdings}

    def list_audit_records(self, run, members):
        auditors = [self._alliance.connect(member, "auditor") for member in members]
        return [
            r for item in auditors for r in item.iter_audit_records(contract_id=run.contract_id)
        ]

    def run_contract(self, statement, requester=OWNERS[0], **fields):
        run = self._alliance.connect(requester).submit(_create_contract(statement) | fields)
        try:
            return run, run.fetch_result(_TIMEOUT_SECONDS)
        except RefusedError as error:
            if error.reason == "execution_failed":
                self._in_process.run_plain(statement)  # Its error has the engine's message
            raise


def _add_columns(admin, table, columns):
    for column in columns:
        admin.add_column(table, column.name, column.type)


def _split_files(paths):
    """Yield files that have the rows of `paths` in the same order."""
    for path in paths:
        with duckdb.connect(config={"threads": 1}) as connection:
            [(row_count,)] = connection.execute(f"SELECT count(*) FROM '{path}'").fetchall()
            limit = max(-(-row_count // SCALED_NODE_COUNT), 1)
            for offset in range(0, max(row_count, 1), limit):
                part_path = path.with_suffix(f".{offset}.parquet")
                # In a dictionary, every NaN gets the sign of the first.
                connection.execute(
                    f"COPY (FROM '{path}' LIMIT {limit} OFFSET {offset}) TO '{part_path}' "
                    "(DICTIONARY_SIZE_LIMIT 0)"
                )
                yield part_path


def _create_contract(statement):
    return {
        "purpose": "comparison",
        "owners": OWNERS,
        "escrows": [ESCROW],
        "valid_for": "10m",
        "sql": statement.sql,
        "parameters": statement.parameters,
    }
