# Saving a step evaluated a shared CTE twice

- **Found by:** a model-run test of saved steps and reuse.
- **Symptom:** A query that numbers accounts with `row_number() OVER ()`, and saves a join to those numbers, named the wrong
  accounts.
- **Cause:** Each step is a statement of its own, so a CTE that a step and the query both read was evaluated in each, with other
  row orders.
- **Fix:** `planner/determinism.py` finds the relations whose rows depend on the order of their input. A step that shares one with
  another statement is computed inside its query, and not saved.
- **Cost:** Such a step serves no later run, unless the shared CTE is saved too.
- **Test:** `tests/unit/planner/test_determinism.py::test_step_is_saved_only_if_what_it_shares_with_its_query_is_determined`
- **Failed attempts:** None.
