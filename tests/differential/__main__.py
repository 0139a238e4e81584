"""Compares generated queries with pooled DuckDB. See docs/testing.md."""

import argparse
import os
import queue
import re
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import groupby
from pathlib import Path

from tests.differential.checker import SEEDS_PER_DATASET, Checker
from tests.differential.functions import list_calls
from tests.differential.mechanism_checker import MechanismChecker
from tests.differential.mechanisms import ALLOWED_PAIRS, format_pairs
from tests.differential.running import run_alliance
from tests.differential.workers import Worker

_JOBS_PER_ALLIANCE = 4
_PROGRESS_PERIOD = 1000


class Report:
    def __init__(self, listed_verdicts):
        self.verdicts, self._reasons = Counter(), Counter()
        self.modes, self._features = Counter(), Counter()
        self._nonempty_count = 0
        self._listed_verdicts = listed_verdicts
        self._lock = threading.Lock()

    def add_outcome(self, outcome):
        case = outcome.case
        with self._lock:
            self.verdicts[outcome.verdict] += 1
            if self.verdicts.total() % _PROGRESS_PERIOD == 0:
                print(dict(self.verdicts), file=sys.stderr, flush=True)
            if outcome.verdict == "compared":
                self.modes.update(outcome.modes)
                self._features.update(case.features)
                self._nonempty_count += outcome.has_rows
            elif outcome.verdict != "differing":
                reason = re.sub(r"^sql[^:]*: |\d+|'[^']*'", "", outcome.reason)
                self._reasons[f"{outcome.verdict}: {reason:.70}"] += 1
            if outcome.verdict in self._listed_verdicts:
                print(
                    f"seed {case.seed}, {outcome.verdict}: {outcome.reason}\n  {case.statement.sql}"
                )
                if outcome.reason.startswith("reuse") and case.later != case.statement:
                    print(f"  then {case.later.sql} {case.later.parameters}")
                print(
                    f"  {case.statement.parameters} save={case.label} share={case.key_name}",
                    flush=True,
                )

    def print_summary(self, function_count):
        print("\nCompared queries by feature")
        features = sorted(name for name in self._features if not name.startswith("function: "))
        for group, names in groupby(features, lambda name: name.partition(": ")[0]):
            items = (f"{n.partition(': ')[2] or n} {self._features[n]:,}" for n in names)
            print(f"  {group}: {', '.join(items)}")
        print(f"  functions: {len(self._features) - len(features)} of {function_count} names")
        print("Compared results by mode")
        print(f"  {', '.join(f'{mode} {count:,}' for mode, count in self.modes.most_common())}")
        print(f"  {self._nonempty_count:,} of the compared queries had rows")
        print("Not compared")
        for reason, count in self._reasons.most_common(20):
            print(f"  {count:,} {reason}")
        counts = (
            f"{self.verdicts[v]:,} {v}"
            for v in ("compared", "refused", "undefined", "unfinished", "differing")
        )
        print(f"{self.verdicts.total():,} queries: {', '.join(counts)}")


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python -m tests.differential", description=__doc__)
    parser.add_argument("--count", type=int, default=1000, help="number of queries")
    parser.add_argument("--seed", type=int, default=0, help="seed of the first query")
    parser.add_argument("--only", type=int, nargs="+", help="these seeds, instead of a range")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--alliance", action="store_true", help="use running nodes")
    parser.add_argument("--scaled", action="store_true", help="use nodes with low size thresholds")
    parser.add_argument("--pairs", action="store_true", help="combine mechanisms on such nodes")
    parser.add_argument("--reduce", action="store_true", help="minimize each differing query")
    parser.add_argument(
        "--list", nargs="*", default=["differing", "unfinished"], help="verdicts to print"
    )
    arguments = parser.parse_args()
    if arguments.pairs and arguments.reduce:
        parser.error("--reduce cannot preserve the mechanisms of --pairs")
    return arguments


def main():
    arguments, started_at = parse_arguments(), time.monotonic()
    seeds = sorted(arguments.only or range(arguments.seed, arguments.seed + arguments.count))
    batches = queue.SimpleQueue()  # A dataset's tables belong to one worker
    for _, batch in groupby(seeds, lambda seed: seed // SEEDS_PER_DATASET):
        batches.put(list(batch))
    job_count = min(arguments.jobs, batches.qsize())
    is_scaled = arguments.scaled or arguments.pairs
    # The policy names the tables of `--pairs`, so two jobs cannot share an alliance.
    jobs_per_alliance = 1 if arguments.pairs else _JOBS_PER_ALLIANCE
    calls, report = list_calls(), Report(arguments.list)

    def run_worker(worker):
        while (batch := batches.get()) is not None:
            for seed in batch:
                report.add_outcome(worker.check(seed))

    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        workers, alliance_directory = [], None
        for index in range(job_count):
            if (arguments.alliance or is_scaled) and index % jobs_per_alliance == 0:
                alliance_directory = directory / f"alliance_{index}"
                stack.enter_context(run_alliance(alliance_directory, is_scaled))
            options = arguments.reduce, is_scaled, MechanismChecker if arguments.pairs else Checker
            workers.append(Worker(calls, directory, alliance_directory, *options))
            stack.callback(workers[-1].close)
            batches.put(None)
        with ThreadPoolExecutor(job_count) as executor:
            list(executor.map(run_worker, workers))
    report.print_summary(len(calls))
    print(f"{time.monotonic() - started_at:.0f} s with {job_count} jobs")
    missing = set(format_pairs(ALLOWED_PAIRS)) - set(report.modes)
    if arguments.pairs and missing and not arguments.only:
        print(f"No run used these pairs: {sorted(missing)}")
        return 1
    return 1 if report.verdicts["differing"] or report.verdicts["unfinished"] else 0


if __name__ == "__main__":
    sys.exit(main())
