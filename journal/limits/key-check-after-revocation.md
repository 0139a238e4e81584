# A paused escrow node can send a key check's outcome after an acknowledged revocation

An owner learns that bit, or a bucket count, from the request that the escrow sends it. A node that was paused just before that
request sends it when it resumes. The owner refuses it, and sends and logs nothing. No row or key moves.

This is not impossible to fix, but each fix gives up something larger. None was built.

| Option | Cost |
|---|---|
| Make the fence wait for the escrow, as for join keys | One paused node, or an escrow's outage, would block the revocation of most joins and of every run in stages. The guarantees promise that it does not |
| Remove key checks | Owners would release whole tables where a few rows suffice: 7.58 MB instead of 2 kB in [one measured analysis](../local-joins.md#measured). Stages cannot do without bucket counts |
| Open and log each stream first, and send the request on it afterwards, so that the owner's fence resets it | A further round trip and sync per stream, and a new data protocol. It relies on the owner's own reset, so it withholds the bit only from an owner that does not want it |

**Test:** `tests/simulation/alliance/test_revocation_limits.py::test_paused_escrow_sends_no_outcome_of_a_key_check`, an expected failure.
