# Owner-local joins

## Problem

"Large payments with the payer's name" released every bank's whole accounts table to keep a few dozen rows. A
payer's account is at the bank that holds the payment, but no declared constraint may be trusted for that.

## Options

| Option | Verdict |
|---|---|
| Pull the matching rows at once, check, and pull the rest on a failure | Saves a round trip on success. Not built: every failure would cost the owners a second scan of the source, and the escrow would have to know which owners had reduced |
| The escrow returns each owner's own keys | Saves that scan. But the escrow becomes a sender, so a paused holder [delays a revocation](join-key-releases.md) of every join |
| Ranges first, then the key column if they overlap | Owners would see three outcomes instead of two |
| **Check first, with a proof chosen by the key's type; then ask for the matching rows or for all** | Chosen |

The escrow stages the source with a *proof*: each owner's lowest and highest key if it is an integer, and otherwise its
key column. The check fails if one owner's source has a key that another owner may hold and does not reference
itself. After a pass, each owner computes its own keys and applies them as it would shared ones.

More rows than the matching ones never change the result. So an owner sends the whole fragment whenever its keys are
too many, too costly or fail to compute, and two replicas need not agree on that.

## What it discloses

Owners see which request follows: one bit about the others' rows, which a crafted filter can aim. The flows declare
it, and an undeclared check does not run, so a stored contract has none. Each permit says whether its issuer limits
the columns of a table that is read. That, or any minimum group size, turns the check off.

The bit is the choice between two requests. At first it had no record of its own. The escrow now logs a `key_check`
release for each owner, under the usual guard, in one append that overlaps the first round of requests. A holder that is
paused across a revocation can still send such a request, which the owner refuses. Making a fence wait for it was rejected: an
escrow's outage would then block the revocation of every join, to withhold one declared bit.

A join that also equates `_owner`, or that reads one owner's tables, needs no check and discloses nothing.

## When it is tried

The plan cannot depend on data, so it guesses:

- The source has the more selective filter. A filter that names values counts as three others.
- A failed check with ranges costs a round trip, so it is tried for any unfiltered target.
- A failed check with the key column sends that column twice. So it is tried, as is one on a filtered target, only if
  both columns have the same name or the target's is `id`. A payee's account fails the check nearly always.

The check is skipped if the source exceeds 256 MiB, or if the first inputs are large enough for stages.

## Measured

As in [static inference](static-inference.md#measured), and on top of it. The figures include the proofs.

| Analysis | Ids | MB without | MB with | Owners' CPU seconds |
|---|---|---|---|---|
| `large_foreign_payments` | Integer | 7.58 | 0.002 | 0.18 to 0.19 |
| `takeover` | Integer | 4.17 | 2.93 | 0.25 to 0.54 |
| `pass_through` | Integer | 10.86 | 11.02 | 0.6 to 1.3 |
| `active_payers` | Integer | 3.83 | 4.42 | 1.7 to 3.0 |
| `large_foreign_payments` | IBAN-like | 10.26 | 2.64 | 0.33 to 0.44 |
| | UUID | 15.82 | 8.23 | 0.26 to 0.32 |
| `takeover` | IBAN-like | 7.26 | 6.64 | 0.62 to 1.29 |
| | UUID | 12.07 | 10.62 | 0.32 to 0.78 |

In `pass_through` and `active_payers` nearly every account matches, and the gaps in the ids compress worse. An owner now
declines if its source is over a quarter of the target table's size. The four other tuning analyses with a check
join on the payee, and their proofs add about 1 kB. `account_counterparties` is one of them: only
[shared keys](join-key-reduction.md#outer-joins-expressions-and-traces) can reduce it.

## Checks

The simulator detects six mutations: a failed check ignored, a check on incomplete inputs, rows omitted without a check,
own keys from one part only, and a check under either kind of limit.

A second query generator writes joins over accounts that mostly belong to one bank, in the three forms of id. 1,998
of its queries all equalled pooled DuckDB, with 232 passed checks by ranges, 335 by key column, 42 failed checks and 166
joins without a check.

## Small tables

A check on keys of different names usually fails, and [added 52 ms](scan-cpu.md#small-tables) to a tiny analysis of 115 ms. It is now skipped
if the target's table has at most 256 KiB at every owner. Checks on keys of the same name always run, since they protect a small bank's accounts too.

The escrow knows no size before its first request, so each owner adds one bit to its reply with the permit. The bit is outside the signed permit, which
the other owners receive. It is false under a column limit or a group size, and depends on no filter or value. The first version sent it
also for a check that the contract did not declare. It is now part of that declaration. Owners can tell from the absence of a
proof request that all of these tables are small. Remembering failed checks at the escrow was rejected: it carries a bit from one contract to another.

That bit is a flow too, and had no record. The options for one:

| Option | Verdict |
|---|---|
| Remove the bit | Returns the 52 ms to tiny analyses |
| Send it as an estimate, after all permits | Every large speculative join would pay a round trip and a sync at each owner. Not built |
| A `target_size` record in the permit's append | Chosen. No further sync. The bit can still precede another approver's refusal, which the guarantees state |

The first requests of a speculative check already depend on these bits, so its `key_check` records precede them. That costs
one sync at the escrow, also if all tables are small.

## The build side

DuckDB estimates parts with a declared schema at one row. It therefore built the semi join's hash table from the target, and probed it with the keys. To
release 186 of 2.8 million accounts, a scanner took 0.32 to 0.77 s and touched 136 to 221 MB of new pages. A scan with keys now keeps the sides as written,
and takes 0.13 to 0.14 s and 1 MB. With 158,000 keys, 0.34 to 0.47 s became 0.19. Shared join keys had the same fault.

With 760,000 keys the scan still takes 0.7 s, against 0.14 for the whole fragment, because every task parses the keys. The limit on the source's size
excludes most such joins.
