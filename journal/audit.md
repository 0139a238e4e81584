# The audit export

**Problem.** An auditor must be able to show, without access to a node, that a file is the member's
complete export and that every release in it had consent.

## Where the hash chain is built

| Option | Outcome |
|---|---|
| Chain records as they are written | Needs a total order, so every permit and release would wait for consensus. The ledger exists to avoid that |
| One chain per node | No consensus, but a restored disk forks its chain, which is indistinguishable from tampering |
| Chain and sign at export | Chosen. No cost per analysis |

Neither of the first two was built. The price of the choice: the export proves nothing against the
holder of the member's signing key. A chain built at write time would not either, unless its head were
regularly given to someone else. The auditor's guide says so.

## One stream or signed pages

Pages would let an export fail over between nodes. But the client would pass the chain's state back to
the node, so each page's signature would also have to cover its start and end cursor, or a client could
skip records and still obtain a valid file. A single stream with one seal needs no such rule. A failed
export is repeated, and the client replaces the output file only with a complete one.

## Evidence

A verifier that looks up a release's approval among the earlier lines needs memory for the whole
history, and fails when clock differences sort a permit after its release. Instead, each batch of 250
records is preceded by the contracts, permit sets and decisions of its releases. That repeats some
records, and bounds the verifier's memory by one batch.

A release record does not prove that bytes left: a refused append can still be copied between
replicas. Comparing its time with a revocation's would therefore raise false alarms, even with
perfect clocks, so the verifier [consults its closing record](bugs/audit_verify_accepts_late_release.md).

An owner verifies only the approvers' entries of a permit set but stores the set as received. The first
version decoded every entry, so one malformed extra entry from a peer would have made every later
verification of that member's trail fail. Now only the entries that the owner relied on count.

## Cost

A synthetic trail of 2,000 runs with three approvers and one release each exports to 9.9 MB. Verifying
it took 1.16 to 1.27 s with all member files, and 0.51 to 0.52 s with only the exporter's (Python 3.11,
one core of a shared machine, three runs). Signatures dominate, so the streams of one attempt share
their verification.

## Missing member files, and exports of a period

`verify` used to succeed with the exporter's file alone. It printed "every release has a permit of every
approver", with a warning below it and exit code 0, although an exporter could have written those
permits itself. A script would never see the warning. A missing file now fails the verification.

An export of 100,000 contracts takes 50 s and its verification 71 s ([long-history.md](long-history.md)),
and both grow with the member's age. Each release carries its own evidence, so a period can be exported
and verified by itself. The signed header names the period, so that a part cannot pass for the whole.
That needed format version 2, since a version 1 verifier would ignore those fields.
