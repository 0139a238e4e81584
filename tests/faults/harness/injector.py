"""Injects a seeded sequence of faults. Except in an outage, each bank keeps a majority."""

import heapq
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial

from tests.faults.harness.testbed import split_node

_MINORITY_COUNT = 2
_SCHEDULE_COUNT_MAX = 6
_CORRUPT_RESULT_COUNT = 20
_FIRST_HASH_SECONDS = 1  # A part that is still being loaded or merged has no checksum yet


@contextmanager
def record_outage(testbed, recorder, bank, fault):
    """Record when `fault` certainly kept `bank` from answering, and when the bank served again."""
    entry = {"op": "outage", "bank": bank, "requested_at": time.time()}
    with fault:
        entry["start"] = time.time()
        yield
        entry["end"] = time.time()
    testbed.wait_until_serving(testbed.list_nodes(bank))
    recorder.add_entries([{**entry, "recovered_at": time.time()}])


class Injector:
    """Each thread takes a bank that no other thread has, injects a fault, and undoes it."""

    def __init__(self, testbed, recorder, seed, fault_seconds_max):
        self._testbed = testbed
        self._recorder = recorder
        self._seed = seed
        self._fault_seconds_max = fault_seconds_max
        self._stopped = threading.Event()
        self._bank_locks = {bank: threading.Lock() for bank in testbed.banks}
        self._executor = ThreadPoolExecutor(_SCHEDULE_COUNT_MAX)

    def __enter__(self):
        testbed = self._testbed
        network_faults = {
            f"partition_{direction}": partial(testbed.isolate_nodes, direction=direction)
            for direction in ("both", "inbound", "outbound")
        }
        faults = {"kill": testbed.stop_nodes, "pause": testbed.pause_nodes, **network_faults}
        disk_faults = {
            "roll_back": self._roll_back_disks,
            "wipe": self._wipe_disks,
            "failed_sync": lambda nodes: testbed.fail_sync(nodes[0]),
            "corrupt": self._corrupt_part,
            "corrupt_objects": self._corrupt_objects,
            "corrupt_archive": self._corrupt_archive,
            **({"fill": self._fill_disk} if testbed.tmpfs_nodes else {}),
        }
        minority_faults = {
            **faults,
            "partition_between_banks": self._partition_from_other_banks,
            "partition_from_one_bank": self._partition_from_one_bank,
            "partition_from_own_bank": self._partition_from_own_bank,
            "slow": testbed.slow_down_nodes,
            "hung_workers": testbed.stop_workers,
            "dropped_data_port": testbed.drop_data_ports,
            "clock_ahead": lambda nodes: testbed.shift_clock(nodes[0], 25 * 3600),
            "clock_behind": lambda nodes: testbed.shift_clock(nodes[0], -2 * 3600),
        }
        schedules = [
            (minority_faults, self._inject_minority_fault, 0.1),
            (minority_faults, self._inject_minority_fault, 0.1),
            (disk_faults, self._inject_minority_fault, 0.1),
            (faults, self._inject_outage, 4),
        ]
        if testbed.tmpfs_nodes:
            silent_faults = {"corrupt_silently": testbed.corrupt_silently}
            schedules.append((silent_faults, self._inject_silent_corruption, 0.5))
        schedules.append(({"hung_disk": testbed.hang_disks}, self._inject_minority_fault, 3))
        for index, schedule in enumerate(schedules):
            generator = random.Random(f"{self._seed}/faults/{index}")
            self._executor.submit(self._run_schedule, generator, *schedule)
        return self

    def __exit__(self, *_):
        self._stopped.set()
        self._executor.shutdown()

    def _run_schedule(self, generator, faults, inject, gap_ratio):
        """Inject every fault once, in random order, and repeat."""
        kinds, gap_seconds = [], 2
        with self._recorder.record_errors():
            while not self._stopped.wait(gap_seconds):
                kinds = kinds or generator.sample(sorted(faults), len(faults))
                bank = generator.choice(self._testbed.banks)
                with self._bank_locks[bank]:
                    kind = kinds.pop()
                    seconds = generator.uniform(1, self._fault_seconds_max)
                    inject(random.Random(generator.random()), bank, kind, faults[kind], seconds)
                gap_seconds = gap_ratio * generator.uniform(0.5, 1.5) * self._fault_seconds_max

    def _inject_minority_fault(self, generator, bank, kind, create_fault, seconds):
        testbed = self._testbed
        nodes = generator.sample(testbed.list_nodes(bank), generator.randint(1, _MINORITY_COUNT))
        if kind == "fill":
            nodes = [node for node in testbed.list_nodes(bank) if node in testbed.tmpfs_nodes]
        with self._recorder.record_interval("fault", kind=kind, nodes=nodes):
            with create_fault(nodes):
                self._stopped.wait(seconds)
            testbed.wait_until_serving(nodes)

    def _inject_silent_corruption(self, generator, bank, kind, create_fault, seconds):
        """A copy that no node reads is not repaired, so the fault restores it on exit."""
        testbed = self._testbed
        (node,) = set(testbed.list_nodes(bank)).intersection(testbed.tmpfs_nodes)
        paths = testbed.list_parts(node) + testbed.list_results(node)[-_CORRUPT_RESULT_COUNT:]
        self._stopped.wait(_FIRST_HASH_SECONDS)
        positions = [generator.random() for _ in range(generator.randint(1, 8))]
        with (
            self._recorder.record_interval("fault", kind=kind, nodes=[node]),
            create_fault(paths, positions),
        ):
            self._stopped.wait(seconds)

    def _inject_outage(self, generator, bank, kind, create_fault, seconds):
        nodes = self._testbed.list_nodes(bank)
        if not kind.startswith("partition") and generator.random() < 0.5:
            nodes = generator.sample(nodes, _MINORITY_COUNT + 1)
        with (
            self._recorder.record_interval("fault", kind=f"bank_{kind}", nodes=nodes),
            record_outage(self._testbed, self._recorder, bank, create_fault(nodes)),
        ):
            self._stopped.wait(seconds)

    def _partition_from_other_banks(self, nodes):
        """The nodes still reach their own bank, so its other nodes do not suspect them."""
        testbed = self._testbed
        others = set(testbed.nodes).difference(testbed.list_nodes(nodes[0].partition("/")[0]))
        return testbed.cut_links(nodes, others)

    def _partition_from_one_bank(self, nodes):
        testbed = self._testbed
        bank = testbed.banks[testbed.banks.index(nodes[0].partition("/")[0]) - 1]
        return testbed.cut_links(nodes, testbed.list_nodes(bank))

    def _partition_from_own_bank(self, nodes):
        peers = set(self._testbed.list_nodes(nodes[0].partition("/")[0])).difference(nodes)
        return self._testbed.cut_links(nodes, peers)

    @contextmanager
    def _roll_back_disks(self, nodes):
        copies = {node: self._testbed.copy_disk(node) for node in nodes}
        yield
        with self._testbed.stop_nodes(nodes):
            for node, copy in copies.items():
                self._testbed.restore_disk(node, copy)

    @contextmanager
    def _wipe_disks(self, nodes):
        with self._testbed.stop_nodes(nodes):
            for node in nodes:
                self._testbed.wipe_disk(node)
            yield

    @contextmanager
    def _corrupt_part(self, nodes):
        """Corrupt the largest part of `wires` and of `payments`, which scans read often."""
        for node in nodes:
            with suppress(FileNotFoundError):  # A merge may have removed the part
                parts = [
                    path
                    for path in self._testbed.list_parts(node)
                    if b"archive_day" not in path.read_bytes()
                ]
                for path in heapq.nlargest(2, parts, key=lambda path: path.stat().st_size):
                    self._testbed.corrupt_file(path)
        yield

    @contextmanager
    def _corrupt_objects(self, nodes):
        """The load fetches the newest results again, and may reuse any saved step."""
        testbed = self._testbed
        for node in nodes:
            results = testbed.list_results(node)[-_CORRUPT_RESULT_COUNT:]
            for path in results + testbed.list_saved_steps(node):
                with suppress(FileNotFoundError):
                    testbed.corrupt_file(path)
        yield

    @contextmanager
    def _corrupt_archive(self, nodes):
        """A copy that no node reads is not repaired, so only nodes 0 and 1 of a bank get this."""
        bank, index = split_node(nodes[0])
        node = f"{bank}/{index % _MINORITY_COUNT}"
        for path in self._testbed.list_archive_files(node):
            with suppress(FileNotFoundError):
                self._testbed.corrupt_file(path)
        yield

    def _fill_disk(self, nodes):
        (node,) = nodes
        return self._testbed.fill_disk(node)
