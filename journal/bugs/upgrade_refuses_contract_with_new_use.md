# After the upgrade, approved contracts were refused for a column use that no policy limits

- **Found by:** a model-run test of the upgrade.
- **Symptom:** Of 1,350 generated contracts that 0.4.0 planned, 179 gained a column use, and 131 exceeded their flows.
- **Cause:** The corrected analysis finds more uses in the same SQL. Only `group` and `aggregate` on a `join` column were accepted.
- **Fix:** An approved contract may gain any use. Each permit evaluates the policy with the gained uses. A first approval still needs every use to be listed.
- **Cost:** One policy evaluation per permit of such a contract; not measured. Of those 1,350, two need a fragment that no flow covers and stay refused, and one has a `share_join_keys` that is invalid.
- **Test:** `tests/simulation/alliance/test_planner_upgrade.py::test_stored_result_is_fetched_under_the_uses_of_the_new_planner`
- **Failed attempts:** None.
