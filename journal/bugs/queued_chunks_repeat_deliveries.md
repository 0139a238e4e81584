# Concurrent downloads on a slow link were delivered twice

- **Found by:** a model-run test of limits on 0.6.0, as a lead, and then a measurement of that site.
- **Symptom:** 100 fetches of 1.6 MB, from an escrow whose nodes send 10 Mbit/s, logged 136 deliveries and 196 MB.
- **Cause:** A gateway's fetches share one connection to an escrow node. A chunk's timeout of 60 s included the chunks ahead of it, and a node drops its responses once 64 MiB are queued.
- **Fix:** A gateway has at most 32 chunk requests at a node, and the others wait their turn. A request times out once that node has sent no chunk to any fetch for 60 s, or after 30 minutes.
  The same fetches log 100 deliveries and 160 MB.
- **Cost:** They took 124 s instead of 104 s, in one run each. Fewer of them moved to a second node's link. One stuck request can wait longer while other fetches progress.
- **Test:** `tests/simulation/alliance/test_download_resets.py::test_chunks_that_queue_on_a_slow_link_are_delivered_once`
- **Failed attempts:** The new timeout alone changed nothing: 136 and 143 deliveries. The guess that only the timeout mattered had missed the limit on queued responses.
