# Two range joins crashed the stage planner

- **Found by:** a model-run test of SQL results.
- **Symptom:** The run was refused: "the planner failed 3 times".
- **Cause:** A stage's estimated size exceeded the 64 bits of MessagePack.
- **Fix:** The estimate has an upper bound.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_rewrite_preconditions.py::test_stage_plan_with_a_huge_estimate_can_be_encoded`
- **Failed attempts:** None.
