# An attached run's column names after a revocation

A draft [confirms each attached run](../bugs/draft_returns_revoked_column_names.md) before it replies. That confirmation holds no permit, so if one member delays it, another's revocation
can be acknowledged up to about 2 s before the names arrive, or earlier by as long as the gateway is paused (12 s tested). No row arrives. A submission that is already being recorded keeps the names too.

## The attempt: hold the schema's permits for the whole draft

The schema's fetch stayed open until the draft or its explanation was complete. A revocation stopped it like a download, and the reply was discarded.
It was undone, because a blocked acknowledgment is worse than the gap. A model-run test on real nodes found that, by pausing an unrelated approver, which stretched a draft to 10 to 13 s.

| During the draft | With the confirmation | With the permits held |
|---|---|---|
| The escrow is paused | The names arrived 1.5 s after the acknowledgment | No names in five timings. Each acknowledgment waited for the 8 s pause |
| The gateway, one of three nodes, is killed. The owner revokes 10 s later | Acknowledged within 0.1 s | Not acknowledged after 40 s |
| The gateway is its member's only node, and is killed | Not recorded | Acknowledged 3 s after its restart |
| The gateway, or an escrow's only node, is paused | Not recorded | Blocked until it resumed (25 s tested) |

The wrong guess was that this costs as much as a download. A download's client sends a receipt, with which the member's other nodes close the permits of a dead gateway.
The gateway invents the id of a schema's fetch, so no client can send one.

## Other options

None of these was built.

| Option | Why it fails |
|---|---|
| Wait for slow members first, and hold the permits only for the last step | Planning needs the schema, and the approvers' previews need the plan. A second delivery at the end doubles the audit records. A gateway that dies while a slow member delays it still blocks the revocation |
| The client chooses the fetch id and sends a receipt | It changes the API. Clients of 0.6.0 and plain HTTP clients send none, so their drafts would still block |
| Let the permits expire | A paused gateway could reply after the expiry, unless the client checks a lease. That is the same change of the API |
| Confirm again, or with a shorter timeout | The last confirmation always has a gap. A shorter one fails valid drafts under load |

Tests, in `tests/simulation/alliance/test_attached_schemas.py`: the expected failure `test_draft_is_refused_after_a_revocation_during_its_last_confirmation`,
and `test_killed_gateway_of_a_draft_does_not_block_a_revocation`, which fails with the attempt.
