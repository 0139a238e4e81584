# Under a template, a requester read the other recipients' partitions

- **Found by:** a model-run test of consent.
- **Symptom:** Twenty submissions with their own `max_result_rows` and `post` gave the row count and an account id of another partition.
- **Cause:** A template's hash omits the contract's conditions, the escrow evaluates them on the whole result, and the requester sees whether they hold.
- **Fix:** No rule or template approves a contract with its own conditions if it is partitioned, or if the requester's member is no recipient. The review's note says why. Conditions that the policy's own imply are exempt, and so is a requester's member whose tables are not read.
- **Cost:** More reviews. An approval that a rule of 0.6.0 gave to such a contract ends. **Still open:** a requester's or recipient's member can put the same conditions into its own policy or approval, which no owner's policy sees. Refusing those at the release would also refuse each bank whose row limit is merely lower than the owners', and evaluating them per partition needs a new field in the task graph.
- **Test:** `tests/integration/consent/test_condition_warnings.py`, whose expected failure shows the open case, and `tests/simulation/alliance/test_condition_warnings.py`
- **Failed attempts:** At first the requester's own member reviewed too. That protects no row, and kept the contract from the owners' officers.
