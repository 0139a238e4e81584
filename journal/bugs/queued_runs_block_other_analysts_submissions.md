# One analyst's waiting runs made a node refuse every submission

- **Found by:** a model-run test of limits and overload.
- **Symptom:** With 512 runs of one analyst waiting for a stopped escrow, a colleague got `overloaded` for a healthy one.
- **Cause:** The limit on running runs had no share per analyst.
- **Fix:** An analyst with fewer than 16 running runs is admitted up to twice the limit.
- **Cost:** A node may drive 1,024 running runs; not measured.
- **Test:** `tests/simulation/alliance/test_fairness.py::test_one_analyst_at_the_running_limit_does_not_block_a_colleague`
- **Failed attempts:** None.
