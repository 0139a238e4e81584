# One abandoned download started an endless cycle of resets

- **Found by:** a model-run test of limits and overload.
- **Symptom:** After a client disconnected among 30 concurrent downloads, permits per fetch rose from 1 to 6 or 7 and stayed
  there. A download of 300 MiB timed out.
- **Cause:** A gateway's fetches share one connection to an escrow node. Each fetch with an unanswered request reset it when
  it ended, also if an earlier reset had caused that. And a sender that a fetch had left reset it at the fetch's end.
- **Fix:** The gateway resets the connection only if it has not done so since the request. The node that receives the end of
  a fetch tells the other senders that the gateway has ended it. A revocation's fence resets as before.
- **Cost:** `StopRelease` has one more field. An abandoned download still makes the concurrent ones obtain permits once more.
- **Test:** `tests/simulation/alliance/test_download_resets.py::test_resets_end_while_fetches_overlap`
- **Failed attempts:** The gateway's change alone left the cycle in place at an escrow of three nodes.
  The cycle also went on for 15 s while the reply that a stream is not open counted as no reply.
