# A resumed download of a tokenized result started again

- **Found by:** a model-run test of the clients.
- **Symptom:** For the last 100 bytes of 70 MB, the gateway read and opened the whole result, in 5.4 s.
- **Cause:** The client's offset counts clear bytes, and the escrow stores tokens, whose lengths differ.
- **Fix:** At the start of a batch, at most every 4 MiB, the gateway sends both offsets and the schema to its member's other nodes. Each keeps the last 64 of 256 results in memory, and resumes from the nearest.
  At another node, the last 100 bytes of 76 MB then took 0.05 to 0.4 s in three requests, and 1.9 MB from the escrow. The whole download took 2.3 s and 104 MB.
- **Cost:** One small message per node and checkpoint. A download still reads its current batch again, of up to 32 MiB, so a result of one batch starts again (an expected failure).
  So does one at a node that has restarted, or is on 0.6.0.
- **Test:** `test_tokenized_download_resumes_at_any_offset_and_node` in `tests/integration/api/test_known_limits.py`.
- **Rejected:** Offsets in the stream would change its bytes between releases. Offsets in a lease would not serve plain HTTP clients. Ledger records would need their own deletion.
