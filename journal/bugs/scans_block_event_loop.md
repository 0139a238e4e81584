# Two scans did not yield, and three outlived their clients

- **Found by:** a model-run test that counts the rows of each request and callback, and a reading of all listings.
- **Symptom:** At a member with one node, one callback read all unexpired approvals for a revocation of a purpose. The upkeep of tables read all stored results and parts in one callback.
  In a model-run test of an old alliance, `policy apply` timed out with 66,000 unexpired approvals, and four abandoned previews kept the node busy for 121 s.
- **Cause:** The reads of a single node never wait, so each caller of the paged listing had to yield, and some did not. Results share a group with table parts. Only routes that return a page were cancelled.
- **Fix:** The paged listing yields by itself, and the upkeep reads in pages. Previews and the list of revocations end with their connection.
  Once the member has answered one request, the command line waits up to 10 minutes for a preview or that list.
- **Cost:** One more request in those commands. If the member fails after it, the command can wait for those 10 minutes.
- **Test:** `test_request_costs.py`, `test_restoring.py::test_upkeep_of_tables_reads_results_and_parts_in_pages`, `test_abandoned_requests.py`, `test_long_previews.py`
- **Failed attempts:** None.
