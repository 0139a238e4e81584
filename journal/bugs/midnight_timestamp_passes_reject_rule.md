# A timestamp passed a rule that rejects its date

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** `2026-02-01 00:00:00` and `02026-02-01` passed a `reject` rule on `== "2026-02-01"`, and a template
  released that day's rows.
- **Cause:** A time had one reading, in one format. Text that Python's ISO parser refused was unequal to everything.
- **Fix:** Text is read in DuckDB's grammar as DATE, TIMESTAMP and TIMESTAMPTZ, and a reading that denotes a literal of
  the rule is that literal. A test compares the readings with DuckDB's casts.
- **Cost:** Up to three readings per parameter; not measured. A timestamp whose date alone fails an `approve` rule on
  dates goes to review.
- **Test:** `tests/unit/policy/test_conditions.py::test_reject_rule_matches_each_spelling_of_midnight`
- **Failed attempts:** Casting with DuckDB itself also covered intervals, but the node process must not import it.
