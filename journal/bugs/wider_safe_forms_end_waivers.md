# A waived contract with `trunc` lost its result at the upgrade

- **Found by:** a model-run check of the clients' fixes.
- **Symptom:** Release 0.6.0 approved `GROUP BY trunc(age)` with a waiver. After the upgrade, its stored result and further runs were refused.
- **Cause:** `trunc` of an integer and `x // n - CAST(test AS INTEGER)` had become total, for the SQLAlchemy dialect's `//`. A safe form has no waiver, and its plan needs the subject column, which the contract's flows lack.
- **Fix:** Only the dialect's spelling `trunc(x // n) - CAST(test AS TINYINT)` is total. Neither operation is by itself, as in 0.6.0.
- **Cost:** A waived contract with exactly that spelling still ends at the upgrade, which the changelog says. The dialect of 0.6.0 never wrote it.
- **Test:** `tests/unit/planner/test_quotient_decrement.py::test_each_operation_by_itself_still_needs_a_waiver`
- **Not built:** A plan without the check for a contract that has a waiver. Any later widening of the safe forms needs it.
