"""A Trino server or cluster on loopback, over the banks' Parquet files."""

import json
import re
import subprocess
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import duckdb
import psutil
import pyarrow as pa

from bench.literals import inline_parameters
from consentry.devtools.ports import allocate_ports
from consentry.devtools.processes import wait_until

_START_TIMEOUT_SECONDS = 300
_HEAP_SHARE = 0.4  # Of the machine's memory

# Code cache, recompilation and G1 settings for a long-running query engine on Java 17.
_JVM_OPTIONS = (
    "-XX:G1HeapRegionSize=32M",
    "-XX:+ExplicitGCInvokesConcurrent",
    "-XX:+ExitOnOutOfMemoryError",
    "-XX:ReservedCodeCacheSize=512M",
    "-XX:PerMethodRecompilationCutoff=10000",
    "-XX:PerBytecodeRecompilationCutoff=10000",
    "-Djdk.attach.allowAttachSelf=true",
    "-Djdk.nio.maxCachedBufferSize=2000000",
    "-XX:+UnlockDiagnosticVMOptions",
    "-XX:+UseAESCTRIntrinsics",
    "-XX:-G1UsePreventiveGC",
)

_COORDINATOR_PROPERTIES = "coordinator=true\nnode-scheduler.include-coordinator=true"
_SERVER_PROPERTIES = """
{role}
node.environment=bench
node.bind-ip=127.0.0.1
node.internal-address=127.0.0.1
http-server.http.port={port}
http-server.log.enabled=false
discovery.uri=http://127.0.0.1:{coordinator_port}
plugin.dir={directory}/plugin
query.max-memory={cluster_megabytes}MB
query.max-memory-per-node={query_megabytes}MB
max-recursion-depth=3
"""

# Metadata, statistics and file listings are cached, as a warm deployment would have them.
_CATALOG_PROPERTIES = """
connector.name=hive
hive.metastore=file
hive.metastore.catalog.dir=file://{directory}/metastore
hive.metastore-cache-ttl=1d
hive.file-status-cache-tables=*
hive.file-status-cache-expire-time=1d
hive.security=allow-all
hive.timestamp-precision=MICROSECONDS
"""


class TrinoError(Exception):
    pass


class TrinoServer:
    def __init__(self, directory: Path, port: int, processes: Sequence[psutil.Popen]) -> None:
        self._directory = directory
        self._port = port
        self._processes = processes

    def get_cpu_seconds(self) -> float:
        return sum(sum(process.cpu_times()[:2]) for process in self._processes)

    def is_ready(self) -> bool:
        if any(process.poll() is not None for process in self._processes):
            raise TrinoError((self._directory / "server.log").read_text()[-4000:])
        # The server answers some seconds before it can schedule a scan of the Hive catalog.
        try:
            self.execute("CREATE SCHEMA IF NOT EXISTS pooled")
            self.execute("CREATE TABLE IF NOT EXISTS probe AS SELECT 1 AS x")
            node_count = self.execute("SELECT node_id FROM system.runtime.nodes").num_rows
            is_complete = node_count == len(self._processes)
            return is_complete and self.execute("SELECT x FROM probe").num_rows == 1
        except (OSError, TrinoError):
            return False

    def create_table(self, table: str, paths: Mapping[str, Sequence[Path]]) -> None:
        """Register `table` with one partition of `paths` per bank, and collect its statistics."""
        location = self._directory / "tables" / table
        for bank, bank_paths in paths.items():
            partition = location / f"owner={bank}"
            partition.mkdir(parents=True)
            for path in bank_paths:
                (partition / path.name).symlink_to(path)
        with duckdb.connect(config={"threads": 1, "async_threads": 0}) as connection:
            relation = connection.read_parquet(str(path))
            columns = ", ".join(map("{} {}".format, relation.columns, relation.types))
        columns = columns.replace("TIMESTAMP", "TIMESTAMP(6)")
        self.execute(
            f"CREATE TABLE {table} ({columns}, owner VARCHAR) WITH (format = 'PARQUET', "
            f"external_location = 'file://{location}', partitioned_by = ARRAY['owner'])"
        )
        self.execute(f"CALL system.sync_partition_metadata('pooled', '{table}', 'ADD')")
        self.execute(f"ANALYZE {table}")

    def run_contract(self, contract: Mapping[str, Any]) -> pa.Table:
        """Run the contract's SQL, with its parameters as literals and its owners as a filter."""
        sql = re.sub(
            r"\balliance\.(\w+)",
            r"(SELECT *, owner AS _owner FROM \1 WHERE owner IN $_owners)",
            contract["sql"],
        )
        parameters = {**contract["parameters"], "_owners": contract["owners"]}
        return self.execute(inline_parameters(sql, parameters))

    def execute(self, sql: str) -> pa.Table:
        """Return the rows of `sql`. Decimals, dates and timestamps are strings, as Trino sends."""
        headers = {"X-Trino-User": "bench", "X-Trino-Catalog": "hive", "X-Trino-Schema": "pooled"}
        headers["X-Trino-Client-Capabilities"] = "PARAMETRIC_DATETIME"  # Keeps microseconds
        names, rows = [], []
        with closing(HTTPConnection("127.0.0.1", self._port)) as connection:
            connection.request("POST", "/v1/statement", sql.encode(), headers)
            while True:
                response = connection.getresponse()
                if response.status != 200:
                    raise TrinoError(f"HTTP {response.status} for {sql}")
                page = json.load(response)
                if "error" in page:
                    raise TrinoError(f"{page['error']['message']} in {sql}")
                names = [column["name"] for column in page.get("columns", ())] or names
                rows += page.get("data", ())
                if "nextUri" not in page:
                    break
                connection.request("GET", urlsplit(page["nextUri"]).path, headers=headers)
        return pa.table({name: [row[i] for row in rows] for i, name in enumerate(names)})


@contextmanager
def start_trino(home: Path, node_count: int = 1) -> Iterator[TrinoServer]:
    """Run the Trino of the conda environment `home`, with only the Hive connector.

    Each node is a worker process. The first one is also the coordinator.
    """
    installation = home / "opt" / "trino-server"
    heap_megabytes = int(psutil.virtual_memory().total * _HEAP_SHARE / 2**20 / node_count)
    command = [home / "bin/java", f"-Xmx{heap_megabytes}m", *_JVM_OPTIONS]
    command += ["-Dconfig=etc/config.properties", "-cp", f"{installation}/lib/*"]
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory("", "consentry-trino-")))
        log_file = stack.enter_context(open(directory / "server.log", "wb"))
        (directory / "plugin").mkdir()
        (directory / "plugin/hive").symlink_to(installation / "plugin/hive")
        ports, processes = allocate_ports(directory, node_count), []
        for port in ports:
            values = {
                "directory": directory,
                "port": port,
                "coordinator_port": ports[0],
                "role": _COORDINATOR_PROPERTIES if port == ports[0] else "coordinator=false",
                "query_megabytes": heap_megabytes * 6 // 10,
                "cluster_megabytes": heap_megabytes * 6 // 10 * node_count,
            }
            settings = directory / f"node-{port}" / "etc"
            (settings / "catalog").mkdir(parents=True)
            (settings / "config.properties").write_text(_SERVER_PROPERTIES.format(**values))
            (settings / "catalog/hive.properties").write_text(_CATALOG_PROPERTIES.format(**values))
            process = psutil.Popen(
                [*command, "io.trino.server.TrinoServer"],
                cwd=settings.parent,
                stdout=log_file,
                stderr=subprocess.STDOUT,
            )
            stack.callback(_stop_process, process)
            processes.append(process)
        server = TrinoServer(directory, ports[0], processes)
        wait_until(server.is_ready, _START_TIMEOUT_SECONDS, lambda: "Trino to start")
        yield server


def _stop_process(process: psutil.Popen) -> None:
    if process.poll() is None:
        process.kill()
    process.wait()
