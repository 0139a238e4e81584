"""A worker in the background keeps a share of the CPU beside other busy processes."""

import os
import subprocess
import sys
from types import SimpleNamespace

from consentry.workers.handle import Worker

PROGRAM = """
import sys, threading
threading.Thread(target=sys.stdin.read).start()
print(flush=True)
"""


def test_background_threads_keep_their_policy_and_half_of_their_weight():
    command = [sys.executable, "-c", PROGRAM]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        policy = os.sched_getscheduler(process.pid)
        niceness = os.getpriority(os.PRIO_PROCESS, process.pid)
        worker = SimpleNamespace(process_id=process.pid, _is_in_background=False)
        for _ in range(2):  # The supervisor also demotes a worker that starts in the background.
            Worker.move_to_background(worker)
        settings = [
            (os.sched_getscheduler(thread_id), os.getpriority(os.PRIO_PROCESS, thread_id))
            for thread_id in map(int, os.listdir(f"/proc/{process.pid}/task"))
        ]
    assert settings == [(policy, min(niceness + 3, 19))] * 2
