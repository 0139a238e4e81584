# Retention by elapsed time

## Problem

Replaced parts stay for 31 days, for pinned runs and `undo`. Retention compared a change's recorded time with the present one, so a
change under a clock that was 40 days behind lost its old rows as soon as the clock was set. Several fixes in [bugs/](bugs/) each
covered one more case, and three expected failures remained. A member's ledger cannot tell that case from 40 days of downtime.

## Options

| Option | Outcome |
|---|---|
| Confirm the present time with another member | Protects only against a clock that is ahead |
| Correct a replacement's time by other members' clocks (0.5.0) | The correction was a volatile task, needed a peer, skipped drops and deletions, and let a peer's wrong clock retain every table |
| Count hours in the catalog's own versions | Orders ticks with loads for free, but a version lists up to 1,000 tables: up to about 0.5 GB a year |
| Count hours in separate records, and stamp each upload with its tick | Needs rules for unstamped uploads. A purge that pauses before its commit gets a lower stamp than an upload that it covers |
| **Count hours in separate records that name a catalog version** | Chosen. Every age is a comparison of version numbers, which old uploads already have |

## Design

A node proposes `tick/<n+1>` one monotonic hour after it has read `tick/<n>`, with the catalog version that it reads just before.
The key is write-once, so five nodes do not count five times. A version that tick n names was committed before that tick, and so is at
least k hours old once tick n + k exists. A jump of a monotonic clock gains at most one tick.

An upload is as old as the first version after the one under which it was received. If no change follows it, the next tick commits an
empty version. Retention still takes a turn in the version sequence, and records there which uploads no load may add and which
replacements no undo may revert. So even wrong ticks cannot delete a part of a current table.

Two cases needed more than the count. Both have a test in `tests/simulation/tables/test_ticks.py`.

- A load can pause for days between its checks and its commit. Only the first version after the period's start can be such a load, so
  retention reads that version's manifests too.
- After the loss of most disks, a tick can outlive its version, whose number a later change then takes. A tick therefore has the
  version's change id, and is skipped if that differs.

## Cost

- One small record an hour, and one more majority read per load.
- Downtime lengthens retention, and so does each restart of a whole member, by up to an hour. A purge stays immediate.
- Earlier releases wrote no ticks, so their replaced data counts from the upgrade, and can stay for 68 days in all. Trusting their recorded
  times would have kept the bug for that data, and the code with it.
