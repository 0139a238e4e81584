# The fault checker reported a repeated revocation as a lost acknowledgment

- **Found by:** a CI run at a load average of about 100 on 32 cores.
- **Symptom:** P3 was invalid: generations 0 and 1 were acknowledged, and a read during a third `revoke` showed generation 2 as `recorded`.
- **Cause:** A repeated revocation starts a new generation, as docs/protocol.md says. The checker ignored generations.
- **Fix:** It accepts `recorded` only for a generation above all acknowledged ones, which an unfinished call may have started.
- **Cost:** None. The workload, seed and timing are unchanged.
- **Test:** `tests/faults/test_revocation_reads.py`
- **Failed attempts:** None.
