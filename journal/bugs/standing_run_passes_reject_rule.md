# A run of an officer-approved standing contract passed a `reject` rule

- **Found by:** a model-run test of consent.
- **Symptom:** Under `min_amount < 900`, the value `"5"` delivered 1,674 rows instead of 42. An id plus 0.25 delivered the row of a rejected account.
- **Cause:** A failing or ambiguous rule meant review, which counted as an approval since officers had approved the parent. A failure also hid all later entries.
- **Fix:** Such an entry refuses a run if it reads a value that differs from the default. A failing entry is treated like an ambiguous one, so its conditions and the next matching entry bind officers. A `reject` rule that fails on text or a Boolean is tried on its number.
- **Cost:** A contract on which a rule fails is now rejected if a later `reject` rule matches. Removing an entry with conditions at or after one that may fail needs both officers.
- **Test:** `tests/unit/policy/test_unreviewed_values.py`, `tests/simulation/alliance/test_unreviewed_runs.py`
- **Failed attempts:** The property test of tightening showed that the added conditions made two more edits loosenings. Letting one officer add a `reject` rule that may fail is now sound, but was undone, since a node of 0.6.0 still hides the later entries.
