# The test of heartbeats timed out on an overloaded machine

- **Found by:** a CI run at a load average of about 100 on 32 cores.
- **Symptom:** The test waited 60 s for the false suspicion that its scenario needs.
- **Cause:** Loop lag raises the detector's slack above the heartbeat interval, and an old watch does not ping between heartbeats.
  Both are as designed, so the test was wrong.
- **Fix:** For that wait only, the test uses the minimum slack and renews its watch each second. Its assertion and sleeps are unchanged.
- **Cost:** None.
- **Test:** `tests/unit/transport/test_liveness.py::test_long_request_is_not_repeated_while_pings_are_lost`
- **Failed attempts:** None.
- **Later:** [A peer that sends heartbeats is no longer pinged](../load-is-not-a-fault.md), so the test injects its false suspicion.
