# Reuse of saved joins

## The problem

A saved join is a copy of several banks' rows. A later contract with other terms must not get at it,
and revoking the contract that produced it must block everything derived from it.

## Options

| Option | Verdict |
|---|---|
| The escrow checks the origin's terms, and deletes on a revocation notice | The notice can be late, so a result could be delivered after the acknowledgment |
| Origins' approvers check at approval time | The escrow chooses saved steps later, and an approval is not a lock |
| **Origins are named in every permit** | Chosen: the existing guard and closing routes then cover reuse with no new mechanism |

## Decisions

**An execution permit omits a refused origin.** The first sketch refused the permit, and the escrow
then made a second attempt without reuse. The permit now lists the origins that its issuer guarded.
If one is missing, the same attempt recomputes from fresh releases, with no extra round, and the
requester is not told why.

**The later contract's conditions must imply the origin's.** Applying the origin's postconditions
to another query fails on column names, and would refuse a run that recomputation would deliver. A
condition must not depend on whether a cache was hit, so reuse is skipped instead.

**Saved steps are not replicated.** They can be recomputed. Their ledger records are replicated, so
that any node can list them, delete them, or forward a run to the node that has them. At first they
did not survive a restart either: see [saved-steps.md](saved-steps.md).

**A derived step expires with its source.** Otherwise a chain of contracts could extend the
retention that the first one's officers approved.

**Concurrent runs wait for the first.** A run that would match a step being computed on the same
node waits before it takes a job slot or any permit, so waiting holds no lock and cannot deadlock:
a run only waits for runs that arrived earlier.
