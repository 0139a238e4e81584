# Reservations under quotas

## The problem

Forty concurrent runs released 23 to 101 MB and stored 192 MB under quotas of 5 MB, against 7.4 and 9.6 MB in sequence, since only finished
streams and stored objects counted. On three nodes, `max_running: 2` let three or four runs execute, since each node counted its own replica.

## Where reservations are kept

| Option | Outcome |
|---|---|
| Each node, for itself | Closures reach other replicas up to a second late, so the excess still grows with the rate |
| Store the permit, then count a majority's open permits | An issuer cannot close a surplus permit by itself, since another of its nodes may have granted the same attempt |
| Reservation records in the ledger | Two more rounds per stream, mutual back-offs, and a record kind to close after crashes and to archive |
| The memory of the member's first reachable node | One internal call and no record. A failover forgets open reservations. Chosen, since no safety property depends on a quota |

Only the last was built. A node of 0.6.0 does not serve the calls, so the next node takes the role.

## What is reserved, and when

No size is known when a run is proposed. A bound from the tables' sizes would serialize every lookup on a large table, and one learned from earlier runs
fails when small runs precede large ones. So each reservation is made at the first point that has a size:

- **A stream** reserves the owner's estimate before its release is logged, and waits while open streams may use up the rest. It reserves at least 1/32 of the limit, so
  that wrong estimates add at most 32 streams, [unless its parts are smaller](bugs/byte_quota_caps_open_streams.md). Reserving per run would deadlock: a large run holds one owner's estimate while it waits for all others.
  The plain estimate assumes 20 bytes per text, and let four streams of 21.6 MB pass a limit of 60 MB, so each row counts with all its columns, at the Arrow size that the files suggest. The files' own size let five pass; the guess that a replica lacked the new policy was wrong.
  If every run that has begun could finish, the excess would grow with their number, so one may.
- **A result** reserves its exact size before it is stored. A run that loses this race has had its inputs released in vain, as it had before.
  Its own retained inputs do not count against it.
- **An admission** counts toward `max_proposals_per_hour` at the quota node before its record is stored. A run that the local replica already excludes makes no call.
- **A permit** takes a slot in the quota node's index of open permits. Under `max_running` it no longer shares a sync with the rule's decision.

## Windows have no order

After a byte limit is raised, later windows can run before the first ones of 15 waiting schedules. That looked like an effect of the reservations, but each window polls by itself,
with an interval that grows with its wait. In one run of each, 0.6.0 and this design both released 18 later windows and no first one within 15 s.
