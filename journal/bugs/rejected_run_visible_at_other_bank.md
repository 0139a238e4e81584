# Another bank read the title of a run that its requester's bank had rejected

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** `get_run` showed the title and the officer's reason.
- **Cause:** Only the list of runs tested for the requester's approval.
- **Fix:** Until that approval, another member's status has neither a title nor the refusal's own message.
- **Cost:** One majority read for each such request.
- **Test:**
  `tests/simulation/alliance/test_conditions.py::test_recipient_reads_no_title_or_reason_before_the_requesters_member_approves`
- **Failed attempts:** None.
