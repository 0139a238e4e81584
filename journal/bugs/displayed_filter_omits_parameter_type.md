# An officer's flow showed a DOUBLE parameter as a DECIMAL literal

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** The displayed filter selected one FLOAT row, and three were released.
- **Cause:** Literals were printed without their type.
- **Fix:** A double, a small decimal and a timestamp with a time zone are printed as literals of their own type.
- **Cost:** None.
- **Test:** `tests/unit/contracts/test_literals.py::test_displayed_literal_has_the_type_and_value_of_the_parameter`
- **Failed attempts:** None.
