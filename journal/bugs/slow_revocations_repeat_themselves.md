# Slow revocations repeated themselves

- **Found by:** a model-run benchmark with 300 analyses in flight on 40 hosts.
- **Symptom:** At the largest bank, 70 revocations ran 616 times, mostly after their acknowledgment, and took 20 to 65 s.
- **Cause:** The client calls every 2 s. A request that ended between two calls was forgotten, so the next call did all its work again, which took over 2 s again. A reply of "not recorded" also
  moved the client to the next node, and each other node resumed the revocation after 1 to 5 s.
- **Fix:** A result is kept until a call returns it, for up to 60 s. A copy that finds the acknowledgment only confirms it on a majority. The client stays for up to 10 s with a node that passes a strict
  probe. A node times one ledger round before it resumes, and waits 16 times as long. [The figures](../waiting-runs-at-an-owner.md).
- **Cost:** If the coordinator and its client both fail while ledger rounds are slow, node N resumes up to 4 × (N + 1) s later. A node that passes probes and cannot record is left after 10 s instead of 2 s.
- **Tests:** `tests/simulation/alliance/test_revocation_retries.py`, `test_unrecorded_revocation_leaves_only_an_impaired_node`
