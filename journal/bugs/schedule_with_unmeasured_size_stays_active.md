# After the upgrade, a schedule with its own group size fired only refused windows

- **Found by:** a model-run test of upgrades.
- **Symptom:** A monitor of 0.6.0 had `conditions: {min_group_size: 5}`. After the upgrade, 18 of 19 windows were refused, and the schedule read `active` and used up its `max_runs`.
- **Cause:** Its plan has no group check, so each window is refused at planning. The standing contract's approval stays valid for the stored results, so nothing ended the schedule.
- **Fix:** A window's refusal has the suffix that ends a schedule, which a requester on 0.6.0 also knows. The approvers' preview reports the same refusal, so a listing or the
  periodic check ends the schedule before its next window. The changelog has the upgrade step.
- **Cost:** One comparison for each previewed schedule, and a pass over its flows if it has a size. The schedule stays ended if that member rolls back to 0.6.0.
- **Test:** `tests/simulation/alliance/test_refused_windows.py::test_schedule_with_an_unmeasured_group_size_ends_after_the_upgrade`
- **Rejected, by reasoning:** The preview alone is not requested for a schedule with short windows unless someone lists it, and never by a requester on 0.6.0.
