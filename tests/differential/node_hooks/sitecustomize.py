"""Lowers the size thresholds of nodes and workers, so that small tables are handled as large.

Python imports this from PYTHONPATH. A node that reads its scan cache creates the file
`scan_cache_hit` in its directory.
"""

import sys
from importlib import import_module

_NODE_THRESHOLDS = {
    "owner.scan.scanners": {"_ESTIMATED_BYTES_MIN": 0},
    "owner.scan.cache": {"_FREE_BYTES_MIN": 0},
    "owner.scan.tasks": {
        "_TASK_COST": 1000,
        "_AGGREGATED_ROW_COUNT_MAX": 30,
        "_BUCKET_BYTES_TARGET": 100,
        "_SELECTIVE_ROW_BYTES_MAX": 4,
    },
    "owner.scan.transfer": {"_PARALLEL_COST_MIN": 1000},
    "owner.part_ranges": {"_OUTPUT_BYTES_PER_PART_RANGE": 300, "_FILTERED_BYTES_PER_KEY_BYTE": 1},
}
_WORKER_THRESHOLDS = {
    "owner.scan.estimates": {"_SAMPLE_ROW_COUNT": 8, "_SAMPLED_OUTPUT_BYTES_MIN": 300},
    "streams.codec.segments": {"_PACKED_ROW_COUNTS": range(8, (1 << 17) + 1)},
    "escrow.compute.segment_filters": {
        "_TARGET_ROWS_PER_KEY_MIN": 1,
        "_TARGET_ROWS_PER_SOURCE_ROW_MIN": 1,
        "_TARGET_ROW_COUNT_MIN": 1,
    },
    "owner.scan.sources": {"_SMALL_TABLE_STORED_BYTES_MAX": 0},
    "planner.distribution.estimates": {"LARGE_ROW_COUNT": 10},
}


def _set_thresholds(thresholds):
    for module_name, values in thresholds.items():
        module = import_module(f"consentry.{module_name}")
        assert vars(module).keys() >= values.keys(), f"{module_name} lacks one of {list(values)}"
        vars(module).update(values)


def _report_cache_hits():
    from consentry.owner.scan.cache import ScanCache

    open_output = ScanCache.open_output

    async def open_and_report(cache, key):
        if (data := await open_output(cache, key)) is not None:
            (cache._directory.parent / "scan_cache_hit").touch()
        return data

    ScanCache.open_output = open_and_report


try:
    if "consentry.devtools.supervisor" in sys.orig_argv:
        _set_thresholds(_NODE_THRESHOLDS)
        _report_cache_hits()
    elif "consentry.engine.worker_main" in sys.orig_argv:
        _set_thresholds(_WORKER_THRESHOLDS)
except Exception as error:  # Python would report it, and continue with the default thresholds.
    sys.exit(f"cannot lower the thresholds: {error!r}")
