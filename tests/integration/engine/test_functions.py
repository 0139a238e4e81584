import asyncio
import os
import socket
import textwrap

import pytest

from consentry.model.errors import RefusalReason, RefusedError
from consentry.wire.contract import Conditions, Function
from tests.support.engine import run_analysis

ROWS_SQL = "SELECT range AS id, range % 2 AS key, 'secret' AS text FROM range(10)"
QUERIES = {"sql": "FROM alliance.t", "totals": "SELECT count(*) AS n FROM alliance.t"}


def create_function(body):
    header = "import consentry, os\n@consentry.contract_function\ndef run(context):\n"
    return Function("run", header + textwrap.indent(textwrap.dedent(body), "    "))


async def run_function(escrow, owner, body, **options):
    owner.write_part(ROWS_SQL)
    table = await run_analysis(escrow, [owner], QUERIES, function=create_function(body), **options)
    return table.to_pydict()


@pytest.mark.parametrize(
    ("body", "expected"),
    [
        ("return context.read('totals')", {"n": [10]}),
        ("return {'n': [context.read().num_rows * context.parameters['scale']]}", {"n": [30]}),
        ("return [{'a': 1}, {'b': 'x'}]", {"a": [1, None], "b": [None, "x"]}),
        ("return {'accuracy': 0.5, 'model': 'tree'}", {"accuracy": [0.5], "model": ["tree"]}),
        (
            "return context.read('sql').to_pandas().groupby('key')[['id']].sum()",
            {"key": [0, 1], "id": [20, 25]},
        ),
        ("return context.read('sql').to_pandas().query('id > 8')[['id']]", {"id": [9]}),
        (
            """
            from sklearn.ensemble import RandomForestClassifier
            rows = context.read("sql").to_pandas()
            model = RandomForestClassifier(5, n_jobs=2, random_state=0, bootstrap=False)
            model.fit(rows[["key"]], rows["key"])
            return [{"accuracy": model.score(rows[["key"]], rows["key"])}]
            """,
            {"accuracy": [1.0]},
        ),
    ],
    ids=["table", "columns", "rows", "scalars", "named_index", "unnamed_index", "scikit_learn"],
)
def test_return_value_becomes_the_result(run_scenario, body, expected):
    @run_scenario()
    async def _(escrow, owner):
        assert await run_function(escrow, owner, body, parameters={"scale": 3}) == expected


@pytest.mark.parametrize(
    ("body", "expected_message"),
    [
        ("raise ValueError(context.read()['text'][0])", "raised an exception"),
        ("return 'secret'", "returned something other"),
        ("context.read('_fragment_0')", "does not declare"),
        (
            """
            try:
                context.read(str(context.read()["text"][0]))
            except BaseException:
                return {"n": [1]}
            """,
            "does not declare",
        ),
        ("bytearray(1 << 30)", "memory limit"),
        ("os._exit(0)", "ended abnormally"),
        ("return (", "cannot be loaded: .*SyntaxError"),
    ],
    ids=["raise", "return", "fragment", "caught_read", "memory", "exit", "syntax"],
)
def test_failed_function_is_refused_without_cell_values(
    run_scenario, list_workers, caplog, body, expected_message
):
    @run_scenario(function_memory_bytes=256 << 20)
    async def _(escrow, owner):
        with pytest.raises(RefusedError, match=expected_message) as caught:
            await run_function(escrow, owner, body, memory_bytes=256 << 20)
        assert caught.value.reason is RefusalReason.EXECUTION_FAILED
        assert "secret" not in str(caught.value) + caplog.text
        assert list_workers("function") == []


def test_function_is_killed_at_its_time_limit(run_scenario, list_workers):
    @run_scenario(function_timeout_seconds=0.5)
    async def _(escrow, owner):
        with pytest.raises(RefusedError, match=r"limit of 0\.5 s"):
            await run_function(escrow, owner, "while True: pass")
        assert list_workers("function") == []


def test_unmarked_function_is_refused(run_scenario):
    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        function = Function("run", "def run(context): return {}")
        with pytest.raises(RefusedError, match="not marked"):
            await run_analysis(escrow, [owner], QUERIES, function=function)


@pytest.mark.parametrize(
    "conditions",
    [
        Conditions(max_result_rows=1),
        Conditions(post=("SELECT min(accuracy) > 0.7 FROM result",)),
        Conditions(min_group_size=2),
    ],
)
def test_conditions_bind_the_function(run_scenario, conditions):
    @run_scenario()
    async def _(escrow, owner):
        with pytest.raises(RefusedError) as caught:
            await run_function(
                escrow, owner, "return {'accuracy': [0.6, 0.9]}", conditions=conditions
            )
        assert caught.value.reason is RefusalReason.POSTCONDITION_FAILED


def test_sandbox_denies_the_network_other_files_and_other_processes(run_scenario, tmp_path):
    body = """
        import fcntl, mmap, resource, socket
        parameters = context.parameters
        operations = {
            "tcp": lambda: socket.create_connection(("127.0.0.1", parameters["port"])),
            "udp": lambda: socket.socket(socket.AF_INET, socket.SOCK_DGRAM),
            "unix": lambda: socket.socket(socket.AF_UNIX),
            "read_key": lambda: open(parameters["key_file"]),
            "chmod_key": lambda: os.chmod(parameters["key_file"], 0o644),
            "delete_key": lambda: os.unlink(parameters["key_file"]),
            "list_spill": lambda: os.listdir(parameters["spill_directory"]),
            "write_file": lambda: open(parameters["new_file"], "w"),
            "read_node": lambda: open(f"/proc/{parameters['node_pid']}/status"),
            "list_connections": lambda: open("/proc/self/net/tcp"),
            "reserve_disk": lambda: os.posix_fallocate(context._files["sql"].fileno(), 0, 1),
            "signal_node": lambda: os.kill(parameters["node_pid"], 0),
            "fork": lambda: os.fork() or os._exit(0),
            "close_liveness_socket": lambda: os.close(200),
            "disarm_liveness_socket": lambda: fcntl.fcntl(200, fcntl.F_SETFL, 0),
            "shared_memory": lambda: mmap.mmap(-1, 4096),
            "change_limit": lambda: resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30)),
        }
        outcomes = {}
        for name, operation in operations.items():
            try:
                operation()
                outcomes[name] = ["allowed"]
            except (PermissionError, ValueError):
                outcomes[name] = ["denied"]
        return outcomes
        """

    @run_scenario()
    async def _(escrow, owner):
        with socket.create_server(("127.0.0.1", 0)) as listener:
            parameters = {
                "port": listener.getsockname()[1],
                "key_file": str(escrow.config.key_file),
                "spill_directory": str(escrow.config.spill_directory),
                "new_file": str(tmp_path / "new"),
                "node_pid": os.getpid(),
            }
            outcomes = await run_function(escrow, owner, body, parameters=parameters)
        assert len(outcomes) == 17
        assert outcomes == {name: ["denied"] for name in outcomes}


def test_sandbox_shows_the_huge_page_size_that_duckdb_needs(run_scenario):
    path = "/sys/kernel/mm/transparent_hugepage/hpage_pmd_size"
    if not os.path.exists(path):
        pytest.skip("the kernel has no transparent huge pages")

    @run_scenario()
    async def _(escrow, owner):
        result = await run_function(
            escrow, owner, f"return {{'size': [int(open({path!r}).read())]}}"
        )
        assert result["size"][0] >= 1 << 20


def test_result_holds_no_value_that_the_function_filtered_out(run_scenario):
    body = """
        frame = context.read().to_pandas().astype({"id": "category"})
        return frame[frame.key == 1][["id"]]
        """

    @run_scenario()
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        table = await run_analysis(escrow, [owner], QUERIES, function=create_function(body))
        assert table["id"].chunk(0).dictionary.to_pylist() == [1, 3, 5, 7, 9]


def test_each_job_gets_a_new_process(run_scenario):
    body = "os.run_count = getattr(os, 'run_count', 0) + 1\nreturn {'n': [os.run_count]}"

    @run_scenario()
    async def _(escrow, owner):
        for _ in range(2):
            assert await run_function(escrow, owner, body) == {"n": [1]}


def test_function_is_stopped_past_its_thread_limit(run_scenario):
    body = """
        import threading, time
        threading.stack_size(1 << 16)
        for _ in range(600):
            threading.Thread(target=threading.Event().wait).start()
        time.sleep(20)
        return {"n": 1}"""

    @run_scenario()
    async def _(escrow, owner):
        with pytest.raises(RefusedError, match="limit of 512 threads"):
            await run_function(escrow, owner, body)


def test_idle_duckdb_threads_do_not_exhaust_the_memory_limit(run_scenario):
    body = """
        import duckdb
        rows = context.read()
        connections = [duckdb, *(duckdb.connect() for _ in range(3))]
        connections.append(duckdb.connect(config={"threads": 8}))
        sql = "SELECT sum(id), current_setting('threads') FROM rows"
        results = [item.from_arrow(rows).query("rows", sql).fetchall()[0] for item in connections]
        bytes(1 << 30)  # Half of the memory limit is still available
        return [{"total": total, "thread_count": count} for total, count in results]
        """

    @run_scenario()
    async def _(escrow, owner):
        result = await run_function(escrow, owner, body)
        assert result == {"total": [45] * 5, "thread_count": [2, 2, 2, 2, 8]}


def test_function_has_at_most_64_descriptors(run_scenario):
    body = """
        import contextlib, select
        instances = []
        with contextlib.suppress(OSError):
            for _ in range(100):
                instances.append(select.epoll())
        return {"count": [len(instances)]}
        """

    @run_scenario()
    async def _(escrow, owner):
        (count,) = (await run_function(escrow, owner, body))["count"]
        assert 40 < count < 64


def test_function_runs_a_polars_query(run_scenario):
    body = "import polars\nreturn polars.from_arrow(context.read()).group_by('key').len()"

    @run_scenario()
    async def _(escrow, owner):
        result = await run_function(escrow, owner, body)
        assert result["len"] == [5, 5]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the run is refused")
@pytest.mark.parametrize(
    "body",
    [
        "import pandas\nreturn pandas.DataFrame({'n': [pandas.Period('2026-01')]})",
        """
        import threading, time
        threading.stack_size(1 << 16)
        for _ in range(600):
            threading.Thread(target=time.sleep, args=[20], daemon=True).start()
        time.sleep(20)
        return {"n": 1}""",
    ],
    ids=["pandas_periods", "600_threads"],
)
def test_function_may_use_any_frame_and_thread_count(run_scenario, body):
    @run_scenario()
    async def _(escrow, owner):
        try:
            await run_function(escrow, owner, body)
        except RefusedError as error:
            raise AssertionError(f"the run was refused: {error}") from error


def test_function_that_yields_its_memory_runs_again(run_scenario, caplog):
    body = "import time\nweights = b'x' * (800 << 20)\ntime.sleep(2)\nreturn {'n': [len(weights)]}"

    @run_scenario(memory_bytes=1 << 30)
    async def _(escrow, owner):
        owner.write_part(ROWS_SQL)
        function = create_function(body)
        runs = (run_analysis(escrow, [owner], QUERIES, function=function) for _ in range(2))
        tables = await asyncio.gather(*runs)
        assert [table.to_pydict() for table in tables] == [{"n": [800 << 20]}] * 2
        assert "restarting a worker for memory" in caplog.text
