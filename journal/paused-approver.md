# A paused approver stalled runs

## Problem

With 1% of nodes paused, one small analysis took 8.35 s, the length of the pause of one owner's node.
Every call to an owner is hedged, so that should not happen.

## Finding the cause

The first guess was a pull that is not hedged once it has started. It was wrong. On 10 banks of 5
nodes, an owner's node was paused for 4 s at a random moment early in each run. 7 of 133 runs waited
for the whole pause, and their audit trails showed that the pulls had moved to another replica within
0.2 s. The wait was for a later permit.

A dump of all tasks during a stall showed that the caller had detected the silence, and that no other
node of the owner was handling a request. They had all answered "not approved":

1. The paused node had coordinated the `decide` of the approval and the pin. A chosen record is copied
   in the background, and the pause came first.
2. The other replicas held only votes, which `read` does not report. They complete an abandoned
   decision after 3 to 6 s.
3. The hedged call had tried each of them once, and then waited for the silent node.

## Options

| Option | Verdict |
|---|---|
| Append the chosen record before answering | One more round and sync in every approval. Not tried |
| Let every `read` complete the votes that it meets | A read of a decision in progress would compete with its fast round. Not tried |
| **A permit request that misses the record completes the local votes** | Chosen. It costs nothing when the record is there |

This is the classic round that completes abandoned decisions, only sooner, so it relies on no new rule.

## Result

0 of 145 runs waited for the pause. The slowest took 0.81 s and the median 0.25 s, on a shared machine.

Regression test: `tests/simulation/alliance/test_paused_approver.py`, of which 7 of 8 seeds fail
without the fix.
