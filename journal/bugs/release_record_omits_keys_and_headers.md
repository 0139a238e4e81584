# A release's record omitted the keys and headers of retained outputs

- **Found by:** the fault run's checker.
- **Symptom:** A stream had more bytes than its record explained. The checker was then given an allowance of 160 bytes for each output, counted by a hook in the node.
- **Cause:** The sender counted only the segments' data.
- **Fix:** The record also has `details.overhead_byte_count`, which can only lower the checker's allowance, since a node could miscount rows as overhead. `byte_count` stays the bytes of rows, which quotas and the documented
  0 of a fully retained release rely on.
- **Cost:** Each segment's header is encoded twice.
- **Test:** `test_later_runs_receive_only_the_parts_that_the_escrow_lacks`, and `tests/faults/test_checker.py`
