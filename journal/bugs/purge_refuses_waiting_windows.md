# One erasure refused a monitor's waiting windows for good

- **Found by:** a model-run trial of an hourly monitor at four banks.
- **Symptom:** Three windows waited for one bank's `complete_through`. Another bank purged one old row, and all three were refused as `input_unavailable`.
- **Cause:** Each bank pinned its snapshot as soon as it was complete itself, hours before the window could run.
- **Fix:** A window first asks every approver with its standing contract, which pins nothing, until all tables are complete, all quotas
  admit it and an escrow answers. Only then does it request its own approvals, which pin the snapshots after the purge.
- **Cost:** One more request to each approver, and one probe of an escrow, per window. A policy that rejects only one window's values refuses it after that wait.
- **Test:** the scenarios `purge_while_windows_wait` and `purge_while_windows_wait_for_quota`, with their mutations, in `tests/simulation/alliance/test_promises.py`
- **Rejected:** A second pin after the purge. It needs a proof that no permit of the first pin exists, nodes of 0.6.0 would apply later purges to the
  wrong pin, and "pinned once" (P4) would no longer hold. An approval without snapshots fails the same promise, since approvals are evidence.
- **Later:** [A second pin](purge_refuses_pinned_run.md) was built after all, and fixed most of the two items below.
- **Remains:** A purge still refuses a window that has its approvals: one that is executing, or is in an escrow's queue. So it does an ordinary run
  that waits for an officer. Both are expected failures in `tests/simulation/alliance/test_purges_of_pinned_runs.py`. The quota check reserves nothing,
  so a window also waits with its pins if another run takes the running slot or the last bytes between that check and its own approval.
- **Open, for a backlog:** A model-run test showed that four windows that become complete together all pass the check of `max_released_bytes_per_day`.
  The first exhausts it, and a purge refuses the other three (an expected failure in the same file). Two fixes were considered, and neither was built.
  A reservation at the check needs a size, which is unknown before the run, and a release when the window waits for another owner. One window at a time under
  a byte quota would let a window that waits for one owner block all later ones, and would not cover other contracts' runs.
