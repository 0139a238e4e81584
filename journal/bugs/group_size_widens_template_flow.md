# A requester's group size made a template release every row

- **Found by:** a model-run test of the policy fixes.
- **Symptom:** With `min_group_size: 2` or `omit_small_groups`, a template that was reviewed for 632 bytes of partial sums released 16,384 bytes of rows.
- **Cause:** A group guard replaces partial aggregates by rows, and the hash omits it.
- **Fix:** Hashes are unchanged. If the guard differs from what the member's own policy demands, the member also plans the SQL with only its own part and its own subjects. The first fix kept a co-owner's `subject`, which then made the template release any column that the co-owner named. A fragment that those flows do not cover sends the contract to review.
- **Cost:** One more plan for each such SQL, not timed. A template that was reviewed under another owner's limit now needs a size in its own member's policy.
- **Test:** `tests/integration/consent/test_group_size_setters.py`, `tests/simulation/alliance/test_template_columns.py`
- **Failed attempts:** A hash that covers the guard was rejected without a trial: stored hashes would stop matching under the member's own limits.
