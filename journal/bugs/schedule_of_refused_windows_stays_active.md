# A schedule read `active` while its escrow refused each window

- **Found by:** a model-run test of an upgrade with a partitioned monitor.
- **Symptom:** Each window was refused for a recipient's conditions, and the schedule had no message. The same happened if the escrow no longer hosted the requester.
- **Cause:** The state came from the approvers' previews. Only the escrow compares their conditions, and it previews nothing.
- **Fix:** A listing reports `suspended`, with the refusal, while the latest finished window was refused as `policy_violation` or `no_trusted_escrow`.
  Windows are still fired, and the next one with another outcome makes it `active`. The original case now reads `suspended`, and its control `active`.
- **Cost:** Up to five reads of the local replica for each listed active schedule, and no ledger round. A rule that refuses one window's values also suspends the schedule until the next window.
- **Test:** `tests/simulation/alliance/test_refused_windows.py`
- **Rejected, by reasoning:** Ending the schedule would stop monitors that recover once the other owners add the condition, or the escrow hosts them again.
