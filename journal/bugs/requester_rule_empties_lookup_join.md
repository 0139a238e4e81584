# A size of the requester's rule dropped groups that count a lookup column

- **Found by:** a model-run test of the limits of a policy, after their first fixes.
- **Symptom:** Two groups of 100 were omitted. No release had this bug.
- **Cause:** The separate threshold also counted the rows of unlimited tables without a subject.
- **Fix:** It counts only subjects.
- **Cost:** None.
- **Test:**
  `tests/integration/consent/test_thresholds.py::test_size_of_the_contract_does_not_count_a_lookup_beside_a_limit`
- **Failed attempts:** None.
