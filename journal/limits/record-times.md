# What the time of a record cannot show

## A late write

A node reads its clock, and then sends the record. It can pause between the two for any time, and cannot detect that before the replicas have stored it.
So a later reading only narrows the window. The replicas cannot date the record themselves, since they must store equal bytes. They could refuse one that is old by their
clocks, but then a wrong clock or a slow disk would block revocations. A revocation's `acknowledged_at`, from which P2 holds, is read after the write.

**Attempt:** `commit_record` read the clock again just before its last `decide`, and accepted a chosen record that differed from its proposal only in its time.
A pause of 20 s after the checks was then dated correctly, and the 23 tests of `test_late_requests.py` that passed before still did. The same pause inside that `decide` was still dated 20 s early.
It was not kept. The bug remains, and the time is part of what tells two requests with equal values apart, so both could succeed with one write.

Tests: `test_late_requests.py::test_delayed_change_is_audited_at_the_time_of_its_write`,
`test_late_requests.py::test_change_that_pauses_before_its_last_round_is_audited_at_the_time_of_its_write`

## An approval of 0.4.0

This section and the next are arguments. No alternative was built.

An endorsement of 0.4.0 has only its officer, its conditions and its time. Take two histories: an escrow is revoked and then the first officer approves, or the reverse.
With a wrong clock, both leave the same records. P2 forbids counting the approval in the second, so it cannot count in the first. Nothing is released, and that officer approves again.

Test: `test_endorsement_scopes.py::test_first_approval_of_an_older_release_survives_an_earlier_revocation`

## A purpose that the upgrade revokes again

Under 0.4.0, revoking `Fraud` left `fraud` in use. The upgrade revokes every spelling, which ends further contracts. With the original time, the trail would show their lawful releases
after a revocation, in a period that may have been exported. Without an audit record, those contracts would end with no recorded cause. So the record stays, and its reason names the upgrade.

Test: `test_coverage.py::test_purpose_revocation_stored_as_written_keeps_its_time`
