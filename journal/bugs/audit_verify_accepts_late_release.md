# `audit verify` accepted a release 59 minutes after an acknowledged revocation

- **Found by:** a model-run test that moved a release in a real export, and sealed it again.
- **Cause:** Only times ordered the two records, with an hour's tolerance for wrong clocks.
- **Fix:** Once a revocation is stored, the guard of every new release fails. The acknowledging node then reads the latest time in the audit trail from a
  majority, and stores it as `release_time_max`. A release with a later time did not precede the revocation, however the clocks were set.
- **Limits:** With several nodes, a release can be in flight during that read, so the bound is at least 5 s after it. A node that has missed the revocation also
  logs a release that the others refuse, so the bound applies only if the closing record shows bytes. The hour remains for the others, and as a cap if the trail has a
  record from the far future. An acknowledgment of 0.6.0 has only its time: it allows the hour. Five minutes for a member with one node
  were tried, and undone: a model-run test showed that they fail an intact export of 0.6.0 for good after a clock's correction, which has the same bytes as a late release.
- **Cost:** One more ledger read per revocation, concurrent with the closing of its permits and with its witness. The acknowledgment has 26 more bytes.
  In three alternating runs of 150 revocations at three nodes on a busy machine, the median was 31, 30 and 29 ms before, and 36, 29 and 35 ms after.
  The nodes' CPU time per revocation rose by 0.4 to 1.4 ms, from 25 to 28 ms.
- **Test:** `tests/unit/audit/test_release_order.py`, `tests/simulation/alliance/test_audit_order.py`
- **Failed attempts:** None. Rejected: a tolerance of zero fails an intact export for good after a clock is set back. The order of a replica's log is not causal
  with several nodes, and the archive drops it. Dating the acknowledgment after the latest release would falsify its time.
