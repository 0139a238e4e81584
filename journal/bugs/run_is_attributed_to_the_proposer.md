# A recipient's run of a standing contract had the proposer's name

- **Found by:** a model-run test of earlier leads.
- **Symptom:** An owner's rule rejected the user `intern`. The intern started a run of a colleague's standing lookup with an id of their own
  choice, and got the balance. The owner's permit, release and usage named the colleague.
- **Cause:** Any recipient at the requester may start a run, but its child contract kept the parent's `requester_user`.
- **Fix:** The child names the user who started it. An approver accepts another name than the parent's only for a recipient, and never for a
  scheduled window. Rules, audit records, the escrow's fairness and `hosted evict` all read that field.
- **Other option:** Letting only the proposer start runs would end shared lookups, which work today.
- **Cost:** An approver that still runs 0.6.0 refuses such a run. A rule that approves only the proposer no longer approves a colleague's values.
  A further run of an ordinary contract keeps the proposer's name, since it has the proposer's values.
- **Tests:** `tests/integration/consent/test_standing_contracts.py::test_rules_and_records_name_the_user_who_starts_a_run`, and
  `tests/simulation/alliance/test_run_users.py` with two mutations. The simulator's checker now checks that field by its own rule.
