# A purge after a rollback did not stop an execution on a second pin

- **Found by:** a model-run review of [the second pin](purge_refuses_pinned_run.md).
- **Symptom:** A run read two tables and waited for an officer. The owner appended a row to one, and purged the other, so the run was pinned again. During the computation,
  the owner rolled back to 0.6.0 and purged the appended row. The purge succeeded with no pending escrow and no stored result, and the result was then delivered with that row.
- **Cause:** Release 0.6.0 finds executions only by their first pin. The owner checked that no node ran 0.6.0 when it pinned again, but until `finalize` any node can return to it.
- **Fix:** A second pin needs the active version 7, which bars 0.6.0 for good. This replaces the request to every node, so a node that is down no longer prevents a second pin.
- **Cost:** Between its upgrade and `finalize`, a member's purge refuses the runs that pinned the snapshot, as in 0.6.0. After it, a second pin saves one request to each node.
- **Test:** `test_member_that_can_still_roll_back_keeps_the_purged_pin` in `tests/simulation/alliance/test_second_pins.py`, with a mutation.
- **Wrong guess:** A first attempt purged one table twice, and the run was stopped. A purge of 0.6.0 covers every earlier snapshot that has a deleted part, which included the first pin's.
  Only a part that was added between the pins escapes.
