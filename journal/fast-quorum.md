# Decisions in one round on three replicas

## Problem

The fast round of `decide` [needed all five replicas](ledger.md). In a ten-bank alliance its batches were
36 of 102 ledger messages per analysis, and half of those only woke and synced a spare replica. Any
paused node also forced classic rounds on its bank.

## Options

| Option | Assessment |
|---|---|
| A leader that owns a ballot for all keys | Not built. A new leader must first pull a majority's logs, and the other four nodes lose their one-round path |
| A prepare that travels with the preceding read | Not built. It makes the read a synced write, and helps only decisions that follow a read |
| Any four of five, as in the textbook | Unsafe with restored disks; see [ledger.md](ledger.md) |
| One fixed fast quorum: nodes 0, 1 and 2 (kept) | Every majority includes one of them. They are also the replicas that appends prefer |

## Why it is safe

A voter casts one fast vote per key. A value is chosen when all voters have voted for it at one ballot
and replied with equal boot hashes. Other replicas cast no fast votes. A classic round hears from at
least one voter, so it finds a chosen value; two different votes at one ballot show that neither was
chosen. A recovering voter hears from at least one other intact voter, so it regains the vote.

The difficulty is a restored backup. Let voters A and B vote for w, lose their disks, and vote with C
for v, which is chosen. Then both are restored from backups that hold w. The disks look exactly as if
w had been chosen and C were the restored one. With five voters, counting settled this; with three it
cannot. So the stale vote must have a lower ballot:

- Each boot of a voter reads its own last `generation/<index>/<n>` record from a majority, and appends
  n + 1, before it casts a fast vote. No number that an earlier boot wrote, even in part, is higher.
- A proposal carries the generations of all voters as its proposer knows them, and its ballot is their
  sum. A voter refuses unless its own entry is its current generation.

A stale vote was cast by an earlier boot of A, so its entry for A is lower than v's. Its entry for B
was written before A's later boot. B voted for v after that boot, since its hash includes it, and at
its then current generation. So no entry is higher, and the sum is lower. Recovery and classic rounds
take the highest ballot, and no longer count votes.

Two simpler ballots were rejected on paper. The number of known boot ids can fall, when the only disk
that knew a half-announced boot is lost. One epoch for the whole member can tie for the same reason.

The mutations `fast_ballot_ignores_generations`, `fast_vote_for_old_generation`,
`fast_quorum_is_any_majority` and `second_fast_vote` each remove one of these rules, and each causes a
detected safety violation.

## Result

The two spare replicas use a third of their former CPU, and a cold analysis 15 to 20% less in all
([figures](redo-log.md)). A coordinator on node 3 or 4 asks three peers instead of two. Until a
restarted voter's generation has reached a proposer, that proposer's decisions take classic rounds.

**A wrong load estimate.** A fast round is abandoned after 20 to 60 ms plus four times the best peer's
mean reply time. The spare replicas now got only copies, which they answer without a sync, so that
mean stayed small when all disks were slow. In a wave at load average 98, 4.7 of 15 decisions per
analysis fell back to classic rounds. With copies left out of the mean, 0.2 of 9 did, in a steady run
at load average 122. Test: `test_uniformly_slow_disks_cause_no_classic_round`.
