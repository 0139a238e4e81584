# Nothing bounded the bucket spools on an owner's disk

- **Found by:** a model-run review of the code. It was not reproduced on real nodes.
- **Symptom:** The staged runs of many escrows could fill an owner's disk, and be refused at their fifth attempt.
- **Cause:** Every first request for buckets started a scan of its whole part range into a spool.
- **Fix:** A run's first spool on a node [waits for disk space](../admission.md#spools).
- **Cost:** One `statvfs` call per spool. When the disk is short, an idle spool may be scanned again. Neither was timed.
- **Test:** `tests/unit/owner/test_bucket_spools.py`
