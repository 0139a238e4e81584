# Runs were missing from their recipient's list

- **Found by:** a model-run test of the clients.
- **Symptom:** After a gateway's crash, 36 of 237 ready runs were not listed. Nor was any run of 0.1.0 to 0.3.0.
- **Cause:** Only the gateway wrote the index, after it had decided the run.
- **Fix:** Every driver and each cancellation writes it before the outcome. The first listing adds the entries of stored
  runs, once per member.
- **Cost:** One more ledger round for a run with other recipients than its requester, and one scan of all runs; not
  measured.
- **Test:**
  `tests/simulation/alliance/test_withdrawals.py::test_run_whose_gateway_wrote_no_index_is_in_its_recipients_list`
- **Failed attempts:** Writing the entries with the decision would index a rival proposal that is not chosen.
