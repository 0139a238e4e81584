# Second review of the protocol

## The problem

In quick succession, the ledger gained a redo log and a one-round `decide`, and the consent path gained
delegated approvals, MACs, early fetch permits, an overload window, partitions and join keys. Each
change had its own tests. This review read them together against the five promises, and looked for
interactions that neither the simulator's random faults nor the fault run produce. It is a
model-written review by reading. Each finding below was reproduced in the simulator first.

No path was found to a release without every permit, an early acknowledgment, two decided values or
a lost acknowledged write.

## Findings

### A blob repair failed while the only good copy was on a paused node

`hedge` now repeats failed nodes while another is silent. The repair, written at the same time,
removed each node from a set when it reported the blob missing, so the second report raised
`KeyError`. The read then failed with an internal error although a good copy existed. It needs one
paused peer and one without the blob, in the same member.

Fixed with `discard`; the test is `test_repair_waits_for_a_paused_node_that_has_the_only_good_copy`.
The other callers of `hedge` were read for the same assumption, and none depends on a single call
per node.

### One slow member made a gateway refuse unrelated runs

The overload window took every slow approval for congestion. Refusals then kept the congested state
alive. Simulated on an otherwise idle alliance for 60 s, with one gateway:

| One owner | Submissions a second | Share with that owner | Unrelated runs refused | With the change below |
|---|---|---|---|---|
| No delay | 2 | 1/2 | 0 of 60 | 0 |
| Answers after 1.5 s | 2 | 1/2 | 22 of 60 | 0 |
| Answers after 3 s | 2 | 1/2 | 37 of 60 | 2 |
| Answers after 3 s | 2 | 1/5 | 23 of 96 | 0 |
| Answers after 8 s | 1 | 1/2 | 21 of 30 | 0 |
| Pauses for 5 s, runs for 1 s, pauses again | 2 | 1/2 | 28 of 60 | 0 |

The change: a slow approval is no sign of congestion if a run that started later was approved within
0.25 s. [overload.md](overload.md) covers the window under real overload, which this table does not.

### A cancelled partitioned run leaves its partial outputs

An escrow deletes partial outputs after a result, a refusal or a revocation. A cancellation reaches
it only as stopped attempts, which look like a stall, so it keeps the outputs for the next request.
In 4 of 4 seeds, 1 to 3 outputs remained after 10 minutes. They are encrypted, listed among the
owners' holdings and never delivered, and they expire with the contract.

Deleting them at once needs a new message from the requester. Instead, the sweep now deletes a run's
outputs once it has stored none for six hours, the timeout of an execution. A shorter time could discard
the work of a slow run again and again. An output that is deleted before the merge is recomputed.

## Suspects that were cleared by reading

| Suspect | Why it is safe |
|---|---|
| A classic round adopts the wrong fast vote | Every majority contains a fast voter, and a chosen value has the vote of each. A vote that was lost and later restored has a lower generation sum |
| Fast votes stored by 0.1.0 on nodes 3 and 4 | Their ballot is the lowest, and a voter that holds one refuses a different value |
| A checkpoint contains a frame that is then torn | SQLite holds a superset of the synced frames, cut between atomic steps |
| Replay continues into an old frame | A frame's id depends on its predecessor's checksum, and a failed write is retried at the same position |
| A backup lacks the redo log | The directory is copied under its lock, and the log is applied to the copy |
| A roster entry adds a second root to the shared TLS context | The roster accepts exactly one self-signed certificate. Member names are in lower case, so no two subjects compare equal |
| A client trusts another member's server | Both kinds of connection call `authenticate` with the expected node before they write |
| One member forges the MAC of another's permit | The key is selected by the issuer, whose name is in the message |
| A permit record that precedes its approval | It is reused only under an identical guard, and is signed only after the chosen decision and pin are checked |
| An early fetch delivers an uncommitted result | The requester's permit waits for the outcome, and the escrow needs every permit |
| Join keys leave after an acknowledgment | A closed workspace refuses pulls, and a release closes only once its connection is reset or answered |
| Conditions tighten after a partition scheme is pinned | A query without a group measurement counts each row as a group of 1, and is refused |
| A quota or the window delays a revocation | Revocations, fences and closures pass neither |
| The column cache serves a dropped table | A scan names only the parts of its snapshot. Idle columns leave memory within 375 s |

## Left as it is

- While the node that holds an intermediate is silent, a local recomputation that fails with a full
  disk is repeated, and each repetition releases the inputs again. Since reproduced and fixed:
  `test_recomputation_on_a_full_disk_is_not_repeated_for_a_silent_holder`.
- `plan/` records are not charged to a member's ledger quota. [They now are](overload.md).
- `vulture` reported only registered handlers, worker entry points, library callbacks, fields that
  take part in a comparison, digest or response, and helpers for tests and benchmarks. The only exact
  duplicates in the changed source are import lists and parameter lists.
