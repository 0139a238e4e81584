# A statement that binds differently with values bypassed table limits

- **Found by:** a model-run test of owners' limits.
- **Symptom:** `typeof(date_part($unit, ...))` was `DOUBLE` in the group check and the column uses, and `BIGINT` in the run, which
  returned every balance.
- **Cause:** Plans are derived without values, and DuckDB folds `typeof` while it binds.
- **Fix:** `planner/value_dependence.py` binds the statement again with values, and compares the types and constants of both plans
  at each position of the text. It names no function. If fixed probe values change the plan, the statement gets the conservative
  plan, so flows stay independent of values. Any other plan is checked by every member against the contract's own values, since an
  expression can hide a dependence from the probes.
- **Cost:** Up to five more pairs of binds per new statement whose parameters reach a function, and one planner call per node and
  set of such values; not measured. A statement with `date_part($unit, x)` or `x ->> $path` loses pushdown, saving and stages, and
  its stored contracts can exceed their flows.
- **Test:** `tests/unit/planner/test_parameter_values.py::test_statement_whose_types_depend_on_values_has_the_conservative_plan`
- **Failed attempts:** None.
