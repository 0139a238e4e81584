# A new policy version ended a waiting proposal without notice

- **Found by:** a model-run test of the console.
- **Symptom:** Neither the officer who applied it nor the proposer was told.
- **Cause:** The page knew only the proposals of the current version, as of its loading.
- **Fix:** The confirmation names the proposals that it ends, and the policy page shows those that the current version
  has ended.
- **Cost:** One more request for the page, and one for the confirmation.
- **Test:** `tests/integration/console/test_changing_state.py::test_officers_learn_that_a_version_ends_a_proposal`
- **Failed attempts:** None.
