# A gateway could open any number of deliveries with one set of permits

- **Found by:** a model-run review of the code.
- **Symptom:** In the simulator, one permit set opened 100 deliveries. Each kept a stream in memory and a release record in
  the escrow's ledger.
- **Cause:** Only permits were limited.
- **Fix:** An escrow node holds at most 4,096 open deliveries per gateway, and charges their records to a quota of the
  gateway's member.
- **Cost:** A member's fetches wait at an escrow node after about 1 GB of records in a day; not measured.
- **Test:** `tests/simulation/alliance/test_fairness.py::test_one_permit_set_opens_a_limited_number_of_deliveries`
- **Failed attempts:** None.
