# A computed run was refused because of the records of its steps

- **Found by:** a model-run test of saved steps and reuse.
- **Symptom:** With 24 steps and 15,000 ids, the run failed after its releases: "a ledger write exceeds the limit".
- **Cause:** The result and all steps are recorded in one write, and each step's record has the parameters and its descriptor.
- **Fix:** A step whose record does not fit is not saved, and the next sweep deletes its pieces.
- **Cost:** Later runs recompute such a step.
- **Test:**
  `tests/integration/escrow/test_reused_rows.py::test_run_is_delivered_if_the_records_of_its_steps_exceed_one_ledger_write`
- **Failed attempts:** None.
