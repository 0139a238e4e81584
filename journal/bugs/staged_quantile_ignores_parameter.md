# A staged quantile ignored its parameter

- **Found by:** a model-run test of SQL results.
- **Symptom:** In stages, `quantile_cont(amount, $fraction)` returned the maximum or the minimum.
- **Cause:** The statement is bound with a sample value. The two-pass quantile read its fraction from the call's bind data, which
  holds that sample, and dropped the argument that marks it.
- **Fix:** A call with a marked sample is not expanded. It has no generated SQL, so the run is one job.
- **Cost:** Such a run has no stages; not measured.
- **Test:** `tests/unit/planner/test_parameter_values.py::test_stages_do_not_use_the_sample_of_a_fraction`
- **Failed attempts:** Requiring a verified SQL form of the call also took stages from literal lists of fractions.
