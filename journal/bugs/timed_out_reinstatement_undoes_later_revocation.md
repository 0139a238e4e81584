# A reinstatement that had timed out undid a later revocation

- **Found by:** a model-run test of consent and revocation.
- **Symptom:** A scope that an officer had revoked again was reinstated when a paused node resumed.
- **Cause:** Revoking a revoked scope wrote nothing, so the generation that the reinstatement named stayed current.
- **Fix:** Each revocation decides a record of its own, and a repeated one takes the next generation.
- **Cost:** A revocation needs two Paxos rounds before it is recorded. `generation` grows with each repetition.
  The median of 200 revocations without permits rose from 6–7 ms to 10–11 ms, with three nodes on one busy machine.
- **Test:** `tests/simulation/alliance/test_late_requests.py::test_late_copy_has_no_effect`
- **Failed attempts:** None.
