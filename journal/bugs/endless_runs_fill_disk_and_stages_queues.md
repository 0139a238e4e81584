# Two analysts' runs in the `disk` queue, or three in `stages`, blocked every other large run

- **Found by:** a model-run review of the known issues.
- **Symptom:** A further analyst's large run waited until `limits.job_timeout_seconds`.
- **Cause:** Endless runs, and those queued behind them, keep their shares. The queues exempt only one and two analysts' shares.
- **Fix:** Once a queue has admitted nothing for 10 s, it admits one run of an analyst who has no share. Such runs together have at most the queue's capacity.
- **Rejected:** Preempting a holder, whose owners would release their rows again. An unbounded overflow, since nothing else bounds the descriptors of stages.
- **Remains:** Further endless runs can fill the overflow: two of the largest size in `disk`, or one in `stages`.
- **Cost:** At worst, a node stages three times the capacity of `disk` instead of twice, and stages use 2/3 of the descriptors instead of half. Slow transfers
  also stall a queue. A run that waits has one more timer per second. It was tested on the admission queues alone, in simulated time.
- **Test:** `tests/unit/escrow/test_runaway_requesters.py`
