# Many consecutive unapproved runs hide a member's runs from a recipient (open)

- **Found by:** a model-run test of the consent fixes. 0.6.0 has it too.
- **Symptom:** After 12,000 rejected proposals that name a recipient, its listing has no run of that member, and names the member as unavailable.
- **Cause:** A cursor discloses its run, so a scan can end only at a visible one. It exceeds the timeout of 3 s, and a retry starts again.
- **Attempt:** The scan no longer fetches a report for each hidden run, and ends at any visible run of a page. It is still linear: on a busy machine, a listing behind 6,000 took 2.0 s, and 12,000 still failed.
- **Not tried:** An encrypted cursor, which needs a wire change, or an index of approved runs only.
- **Test:** `test_listing_reads_as_many_runs_after_ten_times_the_unapproved_runs` in `tests/simulation/alliance/test_run_searches.py`, an expected failure.
