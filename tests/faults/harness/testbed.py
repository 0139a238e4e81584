"""A local alliance behind the relay, and the faults that can be injected into it."""

import json
import mmap
import multiprocessing
import os
import re
import shutil
import signal
import subprocess
import threading
import time
import uuid
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from unittest import mock

import psutil

from consentry.devtools.alliance import LocalAlliance, signal_node
from consentry.devtools.health import wait_for_nodes
from consentry.devtools.preparation import AllianceOptions, prepare_alliance
from consentry.devtools.processes import send_signal, wait_until
from consentry.node.roster_store import read_bootstrap_roster, write_bootstrap_roster
from tests.faults.harness.relay import ADVERTISED_HOST, LISTEN_HOST, Rule, run_relay
from tests.support.namespaces import enter_mount_namespace

NODES_PER_BANK = 5
RECOVERY_TIMEOUT_SECONDS = 120

HOOK_DIRECTORY = Path(__file__).with_name("node_hooks")
_CLOCK_POLL_SECONDS = 0.05  # Of the hook that reads a node's clock offset
_TMPFS_SIZE = "4g"
_FILLER_BYTES = 16 << 20
_OBJECT_HEADER = b"CONSENTRY-OBJECT"
_STATE_PATTERNS = ("ledger.db*", "archive", "blobs", "engine")


def split_node(node):
    bank, _, index = node.partition("/")
    return bank, int(index)


def _invert_bytes(content, offsets):
    for offset in offsets:
        content[offset] ^= 0xFF


class Testbed:
    """Nodes are named `<bank>/<index>`. Each fault is a context manager that undoes it on exit."""

    __test__ = False

    def __init__(self, directory, bank_count, partition_bytes=None, new_bank_count=0):
        """`new_banks` run from the start, but the rosters of `banks` lack them."""
        self.directory = Path(directory).resolve()
        prepare_alliance(
            self.directory,
            AllianceOptions(
                bank_count=bank_count + new_bank_count,
                nodes_per_bank=NODES_PER_BANK,
                synthetic_row_count=0,
                node_thread_count=2,
                node_job_count=4,
                node_partition_bytes=partition_bytes,
            ),
        )
        self.alliance = LocalAlliance(self.directory)
        self.banks = self.alliance.banks[:bank_count]
        self.new_banks = self.alliance.banks[bank_count:]
        self.nodes = self.list_nodes(*self.alliance.banks)
        for path in map(self.get_directory, self.list_nodes(*self.banks)):
            write_bootstrap_roster(path, read_bootstrap_roster(path)[:bank_count])
        self.tmpfs_nodes = []
        self._control_root = self.directory / "faults"
        self._relay_lock = threading.Lock()
        self._cleanup = ExitStack()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def mount_tmpfs(self, node):
        """Move the directory of `node` to a tmpfs before `start`. Return False if not permitted."""
        directory = self.get_directory(node)
        files = {path: path.read_bytes() for path in directory.iterdir()}
        command = ["mount", "-t", "tmpfs", "-o", f"size={_TMPFS_SIZE},mode=700", "tmpfs", directory]
        if not enter_mount_namespace() or subprocess.run(command, capture_output=True).returncode:
            return False
        self._cleanup.callback(self._unmount_tmpfs, directory)
        for path, content in files.items():
            path.write_bytes(content)
            path.chmod(0o600)
        self.tmpfs_nodes.append(node)
        return True

    def start(self, archive_age_seconds=None, python_path=HOOK_DIRECTORY):
        """`archive_age_seconds` replaces the age from which the nodes archive records."""
        for node in self.nodes:
            (self._control_root / node).mkdir(parents=True)
            path = self.get_directory(node) / "node.toml"
            pattern = rf'((?:peer|data)_address = "){re.escape(ADVERTISED_HOST)}'
            path.write_text(re.sub(pattern, rf"\g<1>{LISTEN_HOST}", path.read_text()))
        context = multiprocessing.get_context("spawn")
        self._relay_pipe, pipe = context.Pipe()
        relay = context.Process(target=run_relay, args=(self.directory / "cluster.json", pipe))
        relay.start()
        pipe.close()
        self._cleanup.callback(relay.join)
        self._cleanup.callback(self._relay_pipe.close)
        self.list_transfers()  # Returns once the relay listens
        self._cleanup.callback(self.alliance.stop)
        variables = {
            "PYTHONPATH": str(python_path),
            "CONSENTRY_FAULTS": str(self._control_root),
        }
        if archive_age_seconds is not None:
            variables["CONSENTRY_FAULTS_ARCHIVE_AGE"] = str(archive_age_seconds)
        self._cleanup.enter_context(mock.patch.dict(os.environ, variables))
        self.alliance.start()

    def list_nodes(self, *banks):
        return [f"{bank}/{index}" for bank in banks for index in range(NODES_PER_BANK)]

    def get_directory(self, node):
        return self.directory / "nodes" / node

    def list_transfers(self):
        return self._call_relay("list_transfers")

    def list_node_events(self):
        """See `node_hooks/node_events.py`. A log's last line may still be incomplete."""
        paths = self._control_root.glob("*/*/events.jsonl")
        return [json.loads(line) for path in paths for line in path.read_text().split("\n")[:-1]]

    def count_stalled_requests(self, receivers):
        return self._call_relay("count_stalled_requests", receivers)

    def has_written(self, node, text):
        """Return whether `text` is in the files of the ledger of `node`, on a majority or not."""
        paths = self.get_directory(node).glob("ledger.db*")
        return any(text.encode() in path.read_bytes() for path in paths)

    def has_waited_for_contract(self, node, contract_id):
        return (self._control_root / node / f"waited_for_{contract_id}").exists()

    def has_sleeping_worker(self, node):
        """Return whether a thread of a worker of `node` is in `time.sleep`."""
        for worker in self._list_workers([node]):
            with suppress(FileNotFoundError, ProcessLookupError):
                paths = Path(f"/proc/{worker.pid}/task").glob("*/wchan")
                if any("nanosleep" in path.read_text() for path in paths):
                    return True
        return False

    def list_archive_files(self, node):
        return sorted(self.get_directory(node).glob("archive/[!.]*"))

    def kill_nodes(self, nodes):
        for node in nodes:
            self.alliance.kill_node(*split_node(node))

    def start_nodes(self, nodes):
        self.alliance.start_nodes([split_node(node) for node in nodes])

    def launch_nodes(self, nodes):
        """Start `nodes`, and return once they listen."""
        entries = self.alliance._launch([split_node(node) for node in nodes])
        wait_for_nodes(self.directory, entries, ["serving", "recovering"], RECOVERY_TIMEOUT_SECONDS)

    def wait_until_serving(self, nodes):
        entries = [self.alliance.get_node(*split_node(node)) for node in nodes]
        wait_for_nodes(self.directory, entries, ["serving"], RECOVERY_TIMEOUT_SECONDS)

    def copy_disk(self, node):
        """Return a directory with the state that a crash of `node` would leave now."""
        return self.copy_disks([node])[0]

    def copy_disks(self, nodes):
        copies = [self.directory / "disk_copies" / uuid.uuid4().hex for _ in nodes]
        ignore = shutil.ignore_patterns("engine", "node.log")
        with self.pause_nodes(nodes):
            for node, copy in zip(nodes, copies, strict=True):
                shutil.copytree(self.get_directory(node), copy, ignore=ignore)
        return copies

    def wipe_disk(self, node):
        """Leave only the configuration and keys of a stopped node, as on a new machine."""
        for pattern in _STATE_PATTERNS:
            for path in self.get_directory(node).glob(pattern):
                if path.is_dir():
                    shutil.rmtree(path)
                else:
                    path.unlink()

    def restore_disk(self, node, copy):
        self.wipe_disk(node)
        shutil.copytree(copy, self.get_directory(node), dirs_exist_ok=True)
        shutil.rmtree(copy)

    def list_parts(self, node):
        """Return the paths of the table parts on `node`, oldest first."""
        return self._list_files(node, "blobs/*", b"PAR1")

    def list_results(self, node):
        """Return the paths of the results and partial outputs on `node`, oldest first."""
        return self._list_files(node, "blobs/*", _OBJECT_HEADER)

    def list_saved_steps(self, node):
        return self._list_files(node, "engine/intermediates/*/*", _OBJECT_HEADER)

    def corrupt_file(self, path, position=1 / 3):
        """Overwrite bytes inside a page, so that the file may still parse."""
        with path.open("r+b") as file:
            file.seek(int(path.stat().st_size * position))
            file.write(os.urandom(16))

    @contextmanager
    def corrupt_silently(self, paths, positions):
        """Invert the byte at each relative position of files on a tmpfs.

        A tmpfs changes no file time for a write to a mapped page that has been read before.
        """
        with ExitStack() as stack:
            for path in paths:
                with suppress(FileNotFoundError), path.open("r+b") as file:
                    content = stack.enter_context(mmap.mmap(file.fileno(), 0))
                    offsets = {int(len(content) * position) for position in positions}
                    _invert_bytes(content, offsets)
                    stack.callback(_invert_bytes, content, offsets)
            yield

    @contextmanager
    def stop_nodes(self, nodes):
        self.kill_nodes(nodes)
        try:
            yield
        finally:
            self.start_nodes(nodes)

    @contextmanager
    def pause_nodes(self, nodes):
        with ExitStack() as stack:
            for node in nodes:
                stack.callback(self.alliance.resume_node, *split_node(node))
                self.alliance.pause_node(*split_node(node))
            for node in nodes:
                self._wait_until_paused(node)
            yield

    @contextmanager
    def slow_down_nodes(self, nodes):
        """The nodes and their workers run for 10 ms in every 100."""
        entries = [self.alliance.get_node(*split_node(node)) for node in nodes]
        is_done = threading.Event()

        def alternate_signals():
            while not is_done.is_set():
                for signal_number, seconds in ((signal.SIGSTOP, 0.09), (signal.SIGCONT, 0.01)):
                    for entry in entries:
                        signal_node(entry, signal_number)
                    time.sleep(seconds)

        thread = threading.Thread(target=alternate_signals)
        thread.start()
        try:
            yield
        finally:
            is_done.set()
            thread.join()

    @contextmanager
    def stop_workers(self, nodes):
        """Stop the workers that the nodes have now, and yield them. The nodes keep running."""
        workers = self._list_workers(nodes)
        send_signal(workers, signal.SIGSTOP)
        try:
            yield workers
        finally:
            send_signal(workers, signal.SIGCONT)

    @contextmanager
    def cut_links(self, nodes, others, **options):
        with (
            self.stall_traffic(nodes, others, **options),
            self.stall_traffic(others, nodes, **options),
        ):
            yield

    def drop_data_ports(self, nodes):
        return self.cut_links(nodes, self.nodes, channel="data")

    @contextmanager
    def stall_traffic(self, senders, receivers, **options):
        """See `Rule`. Clients connect directly, so they still reach every node."""
        rule_id = uuid.uuid4().hex
        rule = Rule(frozenset(senders), frozenset(receivers), **options)
        self._call_relay("set_rule", rule_id, rule)
        try:
            yield
        finally:
            self._call_relay("set_rule", rule_id, None)

    @contextmanager
    def isolate_nodes(self, nodes, direction="both"):
        """Partition `nodes` from all others. `direction` may also be `inbound` or `outbound`."""
        others = set(self.nodes).difference(nodes)
        with ExitStack() as stack:
            if direction != "inbound":
                stack.enter_context(self.stall_traffic(nodes, others))
            if direction != "outbound":
                stack.enter_context(self.stall_traffic(others, nodes))
            yield

    @contextmanager
    def fill_disk(self, node):
        """Shrink the tmpfs of `node`, and fill what remains."""
        directory = self.get_directory(node)
        self._resize_tmpfs(directory, shutil.disk_usage(directory).used + _FILLER_BYTES)
        try:
            with suppress(OSError), (directory / "filler").open("wb", buffering=0) as file:
                while True:
                    file.write(bytes(1 << 20))
            yield
        finally:
            self._resize_tmpfs(directory, _TMPFS_SIZE)
            (directory / "filler").unlink(missing_ok=True)

    @contextmanager
    def shift_clock(self, node, offset_seconds):
        with self._write_control_file(node, "clock_offset", str(offset_seconds)):
            time.sleep(_CLOCK_POLL_SECONDS)
            yield

    @contextmanager
    def fail_sync(self, node):
        """Fail the next sync of the ledger's log. The node is restarted on exit."""
        with self._write_control_file(node, "fail_sync", ""):
            yield
        self.alliance.restart_node(*split_node(node))

    def hang_disks(self, nodes):
        """Block each `fsync` and `fdatasync` of the ledger's log, parts and results."""
        return self._write_control_files(nodes, "hang_syncs")

    def suspend_requests(self, nodes, breakpoint_name):
        """Suspend the requests that reach `submission` or `run_vote`. The nodes keep running."""
        for node in nodes:
            (self._control_root / node / f"reached_{breakpoint_name}").unlink(missing_ok=True)
        return self._write_control_files(nodes, f"suspend_{breakpoint_name}")

    def has_reached_breakpoint(self, node, breakpoint_name):
        return (self._control_root / node / f"reached_{breakpoint_name}").exists()

    def hide_host_load(self):
        """Keep other work on this machine from deciding which escrow gets a run."""
        return self._write_control_files(self.nodes, "hide_load")

    @contextmanager
    def _write_control_files(self, nodes, name):
        with ExitStack() as stack:
            for node in nodes:
                stack.enter_context(self._write_control_file(node, name, ""))
            yield

    @contextmanager
    def _write_control_file(self, node, name, text):
        path = self._control_root / node / name
        path.write_text(text)
        try:
            yield
        finally:
            path.unlink(missing_ok=True)

    def _list_workers(self, nodes):
        node_ids = {self.alliance.get_node(*split_node(node)).pid for node in nodes}
        workers = []
        for process_id in set(psutil.pids()) - node_ids:
            with suppress(psutil.NoSuchProcess, FileNotFoundError, ProcessLookupError):
                if os.getpgid(process_id) in node_ids:
                    workers.append(psutil.Process(process_id))
        return workers

    def _list_files(self, node, pattern, header):
        change_times = {}
        for path in self.get_directory(node).glob(pattern):
            with suppress(OSError), path.open("rb", buffering=0) as file:
                if file.read(len(header)) == header and not path.suffix:
                    change_times[path] = path.stat().st_ctime
        return sorted(change_times, key=change_times.get)

    def _wait_until_paused(self, node):
        process = psutil.Process(self.alliance.get_node(*split_node(node)).pid)
        wait_until(
            lambda: process.status() == psutil.STATUS_STOPPED,
            RECOVERY_TIMEOUT_SECONDS,
            lambda: f"{node} to be paused",
        )

    def _resize_tmpfs(self, directory, size):
        subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)

    def _unmount_tmpfs(self, directory):
        log_path = directory / "node.log"
        log = log_path.read_bytes() if log_path.exists() else b""
        subprocess.run(["umount", "--lazy", directory], check=True)
        log_path.write_bytes(log)

    def _call_relay(self, name, *arguments):
        with self._relay_lock:
            self._relay_pipe.send((name, arguments))
            return self._relay_pipe.recv()
