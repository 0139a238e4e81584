# Under `max_running`, a paused node at each of two owners stalled their joint runs

- **Found by:** a model-run test of the fixes for purges under that quota. 0.6.0 does the same.
- **Symptom:** Six runs were unfinished 65 s after their submission, and finished when the nodes resumed.
- **Cause:** An attempt had one owner's permit, and so its slot. The other owner's answering nodes refused it for the quota, but the call ends only once every node has failed, and the paused one had 120 s.
  Attempts that held opposite owners' slots waited for each other.
- **Fix:** A request for a permit ends when a node refuses it as overloaded for the second time, since every other node has then failed or is silent.
- **Cost:** None without a silent node. With one, an overloaded approver ends the attempt before any release, as it does when all its nodes answer.
- **Test:** `test_attempts_that_hold_opposite_slots_do_not_wait_for_paused_nodes` fails for each of four seeds without the fix.
