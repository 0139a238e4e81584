# Mixed versions

Each of the releases 0.2.0 to 0.5.0 stopped every node of the alliance, and migrated the ledger with no way back. Relaxing the
version check alone would have been unsafe: msgspec drops unknown fields, so an old owner would have ignored a new restriction.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Strict decoding | Encode the decoded document again. Only if the bytes differ, walk both for an unknown field | `forbid_unknown_fields` on each nested struct: one forgotten struct reopens the hole, and contract formats 1 and 2 have fields that no class declares |
| The attempt id | Still the digest of the decoded struct, which now refuses unknown fields. The frozen formats fix its field order and defaults | Carrying it as bytes changes every message and record with an attempt. The ids differ only for a non-canonical encoding of the same values |
| The plan digest | Clears the fields that only the escrow uses | A list of the covered fields would silently omit a later field of a scan |
| Hash keys | A digest in each `FragmentLayout`, which owners and the escrow's nodes check. A mismatch makes the run one job | In the plan digest, every small run would derive them at every approver, and a mismatch would refuse it |
| A contract's version | Its `format_version`, from 6 on | A second number with the same purpose |
| Finalization | Poll, append a floor, poll again, append the version | One poll: a node that is rolled back after its answer keeps serving. A marker file on each node: an old disk lacks it |
| Ledger migrations | At the first start after finalization | Online, they would need the checkpoint thread to pause. None is pending yet |
| The description of formats | One frozen file per released version, compared by structure | One file for the working tree conflicts in every concurrent change |

The digest still has the SQL of scan expressions, because a key match has no other complete form. A change of their rendering
therefore separates two releases. The frozen sample digests detect it only for the eight sampled queries.

## Checks

| Check | Result |
|---|---|
| Simulator, seeds 150 to 749: 1, 3 and 5 nodes, all fault kinds, and rollbacks right after a node's answer | No violation. 417 finalizations were acknowledged under faults and 183 were not; 805 boots were refused |
| Mutations: no boot check, no floor, no second poll | Each is detected within seeds 0 to 149 |
| `python -m tests.faults --upgrade-from b797caf8 --banks 5 --rate 1 --wave 10 --duration 30`, on 3 cores | 35 restarts; all promises valid; 47 of 47 approvable analyses delivered. Both commits have version 6 |
| The same harness towards a generated release with version 7 | All promises valid. The first run left P5 unknown for lack of an outage, so the harness now has one |

## Code for earlier releases

Only the idempotency keys of reviews and revocations served old programs, and were deleted (45 lines). The other sites read old
data, and a migration cannot replace most of them: ledger records are immutable, and replicas converge on the earliest value of a key.

| Kept | Reason |
|---|---|
| `PartitionScheme`, `strict_groups` | Signed digests cover them |
| `target_size` records, old audit indexes | They are audit history |
| `expand_scopes` | Stored approvals and permits name a purpose as written. Expanding at decoding would only move the code |
| Old load keys | Without them, a repeated load adds its rows twice |
