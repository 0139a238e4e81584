# A storage quota made every run read all of the escrow's results

- **Found by:** model-run tests of limits and of consent.
- **Symptom:** With 6,000 small results and a `max_stored_bytes` that nobody was near, 43 to 123 of 300 analyses were delivered in 60 s. With 10,080 the escrow was unreachable for two minutes.
- **Cause:** Each request read and decoded every unexpired result from a majority, and then selected the requester. So did each page of `hosted list` and each eviction.
  The sweep and each page of holdings loaded all open results without yielding.
- **Fix:** `HostedIndex` follows the local replica, with totals per requester and orders by size and expiry. A listing, or a refusal at the quota, first copies what the replica lacks.
  An eviction reads only its objects from a majority. Deletions keep their majority reads, and concurrent ones share the listing of steps and retained inputs.
- **Cost:** One small entry in memory per stored result, loaded in pages after a start.
- **Test:** `tests/simulation/alliance/test_escrow_history.py` counts the records read with 300 and with 3,000 results.
- **Failed attempts:** None.
