# Conflicts in the manual of 0.6.0

A model-run reading of the manual alone listed where two pages disagreed, or promised less than the five promises. Where the product could meet the stronger statement, it was changed.

## The product changed

| Conflict | Now |
|---|---|
| A rule's group size had no defined measure | Every size has [the strict one](group-size-measure.md) |
| A policy change could add a dropped escrow | [It cannot](bugs/reinstated_escrow_joins_old_approval.md) |
| `policy apply` missed a contract that arrived after its check | That contract stays in review |
| `audit verify` could not show P2 within an hour | [It can](bugs/audit_verify_accepts_late_release.md), except for acknowledgments of 0.6.0, which have only a time |
| The deletions of purges accumulated at an escrow | [They are bounded](background-calls.md) |
| A paused node behind a single URL stalled requests | Clients and the console repeat them. The console's own files still need the balancer's health check |
| Three analysts' endless jobs blocked a fourth | They do not. Four or more still can, which is a known issue |
| No rolling upgrade between real releases had been run | [It has](long-fault-runs.md) |

## The page changed

| Stronger statement | Why the product cannot meet it |
|---|---|
| Nothing leaves after an acknowledgment | A proxy's buffer, a removed member and a lost disk are out of a node's reach. The README and the officer's guide now name these exceptions |
| A recorded revocation starts no release | It holds at its member. Another owner cannot know of it before it is told, which is what the acknowledgment awaits |
| A missing receipt delays by 3.2 s | Only the gateway knows when the lease began, so it must be reachable |
| A run waits for an unreachable owner until it expires | Each late failure releases the rows again, so their number is limited. A plan from an outdated catalog is not the one that the owner can approve |
| A saved step changes no result | `max_staleness` asks for exactly that, and a step lacks the rows on which a fresh scan would fail |
| A condition never changes the result | `omit_small_groups` asks for exactly that |
| Nobody can approve past a limit | A waiver is the only way to approve SQL outside the safe forms. `allow_group_size_waiver: false` forbids it |
| One database's result | SQL leaves the order of evaluation open, and two plans of one database differ in the same way |
| Others see only names and types | A requester needs the trusted escrows, subjects and tokenized columns to plan a contract |
| A load is exact or refused | [Three kinds of file](limits/ambiguous-sources.md) have the same bytes as a correct one |
| Only an admin removes rows | A daily replacement or an upsert is a loader's work, and refusing it would break those jobs. An admin can undo either |
| Appends do not slow restarts; a node restarts beside a majority | A start verifies every record and file, and after a crash it needs its peers to know what it has lost. Both claims were in the changelog, which now has their conditions |

Flows as upper bounds, `max_staleness`, later refusals and attempts that continue during a partition are less than a literal reading of the promises. The README lists each among its exceptions.
