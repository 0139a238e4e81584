# An outdated policy request succeeded although its policy was not in force

- **Found by:** a model-run test of races between requests and faults.
- **Symptom:** `apply_policy` returned version 2 while a looser version 3 was current.
- **Cause:** Any equal successor of `expected_version` was taken for a copy of the request.
- **Fix:** Copies are recognized by their request id. Another outdated request succeeds only while its policy is the
  current one.
- **Cost:** None.
- **Test:**
  `tests/simulation/alliance/test_late_requests.py::test_outdated_policy_request_succeeds_only_while_its_policy_is_in_force`
- **Failed attempts:** None.
