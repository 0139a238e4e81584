# What a draft cannot know about an unreachable owner

`submit` returns a signed contract, which fixes the columns, the measured tables, their subject and each approver's hold. Its id is what the other owners approve.
If an owner changes one of these and fails before the gateway has heard of it, the gateway's state is the same as without the change. It drafts the same
contract in both histories, so a fix needs one contract that suits both. The owner's refusal releases none of its rows, and a new submission works.

## Attempts

| Attempt | It fixed | It broke |
|---|---|---|
| Assume a `min_group_size` at each owner without a catalog | A limit without a subject that the node has not seen | Reachable owners without any limit release their rows, see below. A subject is still unknown |
| Ignore the subject in an invalidated catalog | A subject that the owner has just removed | `test_run_keeps_the_group_size_of_an_invalidated_catalog`: an owner that only loaded another table refuses the run |

Bytes that a reachable owner released, with three banks of one node, 1,000 rows each, no limits, and another owner down at the submission:

| Query | Now | With an assumed limit |
|---|---|---|
| `sum` in four groups | 632 | 16,384 |
| `count(*)` | 304 | 1,424 |
| The three lowest values | 312 | 8,288 |
| A self-join | 8,288 | 8,288 |

## Rejected without being built

- **Waiting for the owner in `submit`.** Every submission during an outage would time out, also the usual ones that now wait as runs and succeed.
- **Drafting again when the owner returns.** The run would change its contract after `submit` has returned the id. A revocation or rejection of that id would not cover the new one.
- **Storing catalogs, or fetching each invalidated one at once.** That shortens the window, but an owner can still fail right after its change.
- **Holds.** The nonce is unpredictable so that no forgotten contract can name it, and [only the owner's report of it can be trusted](../bugs/rollback_loses_hold_of_peer.md).

Tests: the expected failures in `test_unreachable_owner.py` and `test_after_restore.py`, and `test_owner_with_a_group_size_approves_a_run_from_its_outage`
