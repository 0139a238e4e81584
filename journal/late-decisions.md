# Late copies of an officer's decision

## Problem

A 30-minute [fault run](fault-testing.md) found an approval that took effect 160 ms after its call had
failed with `not_found`. The client had sent the call to a second node because the first was silent.
Both waited for the contract to arrive. One gave up and answered; the other saw the contract.

Two attempts to reproduce it differed in one detail. A node that is paused *before* the request
arrives does nothing, because the client has closed the connection and the body can no longer be
read. A node that is paused *while it waits* records the decision when it resumes. The same holds for
every check that depends on time: a copy that is refused in a revoked scope, or by a policy limit,
would succeed after a reinstatement or a policy change.

## Options

| Option | Verdict |
|---|---|
| Cancel the handler when its client disconnects | A paused node sees the disconnect and its timer in the same iteration, and a partitioned one never sees it |
| Wait for the contract with a read, and only then send the decision | Fixes `not_found` alone |
| Wait for every copy before reporting an error | One paused node blocks the officer |
| Report the error as indeterminate | True, but the officer has no way to make it definite |
| **The copies agree on the outcome of the checks** | Chosen |

The client sends a random key. Each copy runs the read-only checks, and proposes their outcome to the
ledger under that key: the error, or the decision record with its policy version and scope
generations. Every copy continues with the chosen outcome. What follows can fail only on facts that
never change, such as an earlier rejection.

It costs one Paxos round for each decision of an officer, and nothing for a rule's.
All three cases of `tests/faults/test_late_decisions.py` fail without the agreement.

## Late copies of a submission

A submission that one node refused could still be accepted by a node that had been silent. At first this
was left: agreeing on the error seemed to use up the analyst's own idempotency key on a typing mistake.
Then the short fault run failed on two cores. A bank had lost its majority and was removing a member. One
copy had passed the roster check before that, and recorded the run. Another answered `invalid_contract`.

| Option | Verdict |
|---|---|
| Read the run's key before reporting an error | Misses a copy that records the run afterwards |
| Agree under a key of the request, as for decisions | A second Paxos round for every accepted submission |
| A marker that guards the run's `append` | The driver starts before that `append`, and a takeover would not see the marker |
| **Decide the refusal under the run's own key** | Chosen. An accepted submission costs what it did |

The refusal carries the client's random `request_id`. A copy that finds its own id raises that error. Any
other request derives the next run id from the idempotency key, so a corrected contract can reuse the key.
A refusal now costs one Paxos round.

## A refusal after the approval took effect

A fault run (seed 67367) made P1 invalid. An officer's approval was decided, the run delivered, and the contract was revoked, all
within the six seconds that two paused nodes delayed the officer's call. The call then read that revocation, and
reported `revoked`. Every release had its approval, but the officer was told otherwise. A request whose own decision was chosen
now succeeds, and returns the contract in the state `revoked`. A new request is still refused.

## Every change

Independent tests later found the same fault in policies, revocations, holds, tokens and table changes. The agreement on the checks
became one mechanism for all of them, `ledger/requests.py`; submissions keep their own key. [bugs/](bugs/) has each case.

Making `token revoke` complete or refuse every request that its token had begun was considered and not built. It would cost each
change another ledger round, and revoking a stolen token would then finish the thief's interrupted requests.
