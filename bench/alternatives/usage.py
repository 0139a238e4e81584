"""Resource figures that every comparison reports."""

import contextlib
import os

import psutil


def get_cpu_seconds() -> float:
    """Return the CPU time of this process and its descendants, including reaped ones."""
    seconds = 0.0
    for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
        with contextlib.suppress(psutil.NoSuchProcess):
            seconds += sum(process.cpu_times()[:4])
    return seconds


def get_load_average() -> float:
    return os.getloadavg()[0]
