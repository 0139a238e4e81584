# The simulator checked a task against another attempt's permits

- **Found by:** a model-run simulation (alliance seed 4182 on 44f9cf7).
- **Symptom:** P5 failed: a task ran "without a permit" of the requester.
- **Cause:** One node began two attempts for a run, nine steps apart. Only the second had every permit, and it ran the task. For a workspace
  that had pulled nothing, the checker guessed the first attempt that fitted. The nodes were right.
- **Fix:** Each simulated workspace is bound to its attempt when that is registered. Every final computation is checked for permits too.
- **Cost:** None to the product.
- **Test:** `python -m tests.simulation replay 4182` passes on 44f9cf7 with only this change. A seed names another schedule on other code.
- **Failed attempts:** None.
