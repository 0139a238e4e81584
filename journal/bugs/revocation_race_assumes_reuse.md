# The test of 200 flows failed in its set-up on a busy machine

- **Found by:** a model-run repetition of the fault tests.
- **Symptom:** In 1 of 14 runs, one of 39 analyses did not reuse the saved step.
- **Cause:** The step's node answered a ping late, so the node that had forwarded the run recomputed it, as docs/saved-steps.md says. With
  25 nodes on two cores, 12 of 936 such runs began to recompute, each in `Executions._forward_job` while the step's node was suspected.
- **Fix:** The test submits replacements, at most twice, until exactly 39 runs have reused the step. A run that recomputed must have done so on
  another node, after a hook saw that node suspect the step's node, and must be refused after the revocation too.
- **Cost:** None to the product.
- **Test:** `tests/faults/test_revocation_races.py::test_revocation_stops_200_flows_in_every_stage`
- **Failed attempts:** None.
