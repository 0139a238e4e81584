# A schedule stayed active after an owner of release 0.6.0 revoked its attached run

- **Found by:** a model-run test of the fix of [revoked windows](revoked_window_ends_schedule.md), which had caused it.
- **Symptom:** with an upgraded requester, each window was refused as `revoked`, and the schedule read `active`.
- **Cause:** the requester ended the schedule only after a `PreviewApprovals`, which release 0.6.0 does not serve. That release marks the refusal of a standing contract, but not that of an attached run.
- **Fix:** if the contract attaches a run, and the refusing member answers `PreviewDeliveries` but not `PreviewApprovals`, the revoked window ends the schedule, as in release 0.6.0.
- **Rejected:** ending it whenever the member is silent. An outage after the revocation of one window would then end the schedule for good.
- **Cost:** two empty requests after a revoked window of such a schedule. With such an approver, the revocation of one window ends it too.
- **Test:** `test_revoked_attached_run_ends_the_schedule` in `tests/simulation/alliance/test_window_revocations.py`.
