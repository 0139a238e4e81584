# Eight checks accepted what those of release 0.4.0 did not

- **Found by:** a model's review of every change to the fault and differential tests since 0.4.0.
- **Symptom:**
  - P1 accepted a transfer within an escrow up to 240 s after its permits, not 120 s.
  - P1 accepted a step's request of any reported size.
  - P1 accepted a step's copy from a node whose permits followed the reader's.
  - The successes of added analyses, such as second runs, raised the share that must reach 99.9%.
  - A `refused` or `undefined` statement with parameters or numbered rows ended its case before the check of changed cells.
  - Without stages, and on running nodes, a step was reused only with the owners in reverse order.
  - `python -m tests.differential` exited with 0 after a crash or timeout of the reference.
  - The mutation `reuse_ignores_retention` needed a second edit, and its first edit alone caused no violation in 120 seeds.
- **Cause:** Each was a side effect of a new check, mode or workload.
- **Fix:** The earlier limits apply again, beside the new ones. The mutation keeps both edits, and each also has its own test.
- **Cost:** None in the product. A generated case with a step has one more run per reuse mode.
- **Test:** `delayed_*`, `step_copy_with_a_large_request` and `step_copy_from_a_later_holder` in `tests/faults/test_checker.py`;
  `test_delivered_second_run_does_not_raise_the_availability`; `test_refusal_of_a_derived_statement_does_not_hide_a_leak`;
  `test_result_of_each_owner_order_is_compared`; `test_exit_code_of_the_command`; `test_run_does_not_select_an_expired_step`.
- **Failed attempts:** None.
