# Load evicted healthy nodes, and rows left their owners again

- **Found by:** a model-run test of the executor's limits, and a wave on 40 hosts, which moved the tasks of a healthy node 31 times.
- **Symptom:** Of 40 staged runs at once, none was ready after 100 s. Nodes were evicted 688 times, and each run's rows were released 15 times.
  On links of 40 Mbit/s, the copies of 120 results timed out, and each run was computed about three times.
- **Cause:** Fixed timeouts included queueing, and a full queue or a reset connection was handled like a failed node. Each reaction repeated the most expensive work.
- **Fix:** `call_until_unreachable` waits for as long as the callee answers pings, and repeats a request whose connection was lost.
  [The design's entry](../load-is-not-a-fault.md#queues-and-full-links) lists each site. The 40 runs now release their rows once, without an eviction, and so do the 120.
- **Cost:** In the simulator, a crashed worker is evicted within 0.7 s and a paused one within 4.7 s; its timeouts added up to 4.5 s before. By the constants, a cut-off worker takes about 4.5 s instead of 3.5 s,
  and a single lost data connection, beside others that deliver, 1 s longer to notice, or 10 s for a large stream. These were not timed.
- **Test:** `tests/simulation/alliance/test_overload.py`, `tests/simulation/tables/test_queued_copies.py`, `tests/unit/escrow/test_stream_hedging.py`, `tests/faults/test_limited_link.py`
- **Failed attempts:** Repeating `RunTask` after a reset first loaded a finished bucket again, because only the outputs of stages were remembered.
