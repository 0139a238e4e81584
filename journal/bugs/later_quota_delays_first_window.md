# A later quota delayed the first window of an approved contract

- **Found by:** a model-run review of the quota check that precedes a window's pins.
- **Symptom:** A contract was approved under no quota. Its first window then waited for a `max_proposals_per_hour` that was added later.
- **Cause:** That check passes the standing contract, and the exemption of the first run only recognized a child contract.
- **Fix:** The check applies the exemption to slot 0. The requester names the slot, but the child's own approval checks the recorded one.
- **Cost:** Under a quota, a first window reads the contract's first decision and its policy version.
- **Test:** the scenario `add_quota_while_first_window_waits` and its mutation in `tests/simulation/alliance/test_promises.py`
