# Commands and pages with 100,000 contracts

## Method

`python -m bench.interfaces` times each command, its route and its console page at a member of 3 nodes,
with 200 and with 100,000 stored contracts. Of the latter, 15,000 are unexpired (a day's proposals of the
whole alliance) and 1,000 wait for an officer. One escrow holds all unexpired results.

The hot-owner benchmark stores rejected proposals, which have no permits, releases or results to search.
`bench/history.py` instead runs the 14 fraud examples and copies their ledger records offline, with new
ids, times and signatures. That took 100 s and 2.0 GB per replica, and the export of the copies verifies.

Figures are milliseconds: the median of 3 runs, or of fewer once they took 10 s in total. The machine was
a shared 32-core AMD EPYC at load 16 to 50, and the two versions did not alternate, so ignore factors
below 2. A page is timed from sign-in, with an empty cache.

## Gaps and fixes

| Operation | 200 contracts | 100,000, before | 100,000, after |
|---|--:|--:|--:|
| Audit search for a table without releases (route) | 42 | 24,395 | 2 |
| Audit search for a destination without releases (route) | 19 | 11,857 | 2 |
| Audit search for rejections (route) | 9 | 4,603 | 18 |
| Audit search for policy changes (route) | 4 | 441 | 3 |
| `consentry holdings` (before: all; after: the first 100) | 775 | 15,909 | 731 |
| Holdings (page) | 134 | 1,420 | 152 |
| Revocation of one contract until the escrow's deletion receipt (15,000 contracts, median of 5) | | 508 | 82 |

**Audit searches** read and decoded the trail until they had a full page, so a search with few matches
read all of it. "Did this table ever leave?" is such a search. Options:

| Option | Assessment |
|---|---|
| Match values inside SQLite | Not built. Still linear, and one long statement blocks the event loop that also handles revocations |
| One index record for each release and term | Not built. Two more rows for every release on every replica |
| One index record for each term and minute | Chosen. It joins the release's atomic append, and is identical within a minute, so replicas store it once. A search skips the minutes without one |

Sending the index record only when the local replica lacks it would be wrong: the local copy may come
from an append that never reached a majority. For rare kinds such as policy changes, the ledger now uses
its key index.

**Holdings** read every unexpired approval to learn which escrows to ask, and each escrow answered with
all of its objects; the command then spent most of its time laying out the table. Approvals now also
append one record for each escrow and day, and the list is paged by expiry.

**Deletion after a revocation** made the escrow list all of its results, once for each revocation. No
command showed this, since deletion follows the acknowledgment; it was found by reading the code. Results
are now indexed by contract and by origin. Revoking a table under 15,000 contracts, one run each: the
slowest probe of the escrow fell from 500 to 99 ms, but deleting everything took 31 s instead of 15 s,
probably because batches are now 100 contracts instead of 1,000. No promise depends on that time.

## Wrong guesses

The inbox, the run list, revocation by table and a node's restart were expected to slow down. None did by
more than a factor of 2.

## Restart and catch-up

`python -m bench.catch_up` times a node of a 3-node member from its launch until it serves, about 1 s of
which is the start of Python. The month assumes 3,000 contracts a day at this bank: 90,000 contracts, 1.6
million records and 1.9 GB per replica. The two sizes ran one after the other, at load averages of 35 to 55.

| Seconds | 200 contracts | 90,000 contracts |
|---|---|---|
| One node was killed | 1.09, 1.16, 1.33 | 1.04, 1.08, 1.10 |
| All nodes were killed | 1.41, 1.13, 1.19 | 1.56, 1.06, 1.11 |
| It missed 50 analyses | 1.05, 1.22, 1.42 | 0.97, 1.14, 1.17 |
| Its disk is 150 analyses old | 1.27 | 1.20 |
| A peer restarts right after that | 1.19 | 1.38 |
| Its disk is empty | 1.62 | 151 |
| A peer restarts right after that | 1.27 | 0.84 |

An earlier run had 2.61 s for one of the missed analyses' samples and 3.24 s for the old disk. Only an empty
disk grows with the history, since a replica needs every record before it votes. It copies 13 MB/s, with
its event loop at a full core, while the other nodes serve.

**A fault that this found.** The history once copied two permits that were still open, 12,858 times in all.
Every node's sweep then started closing all of them at once, and the member answered nothing for minutes. The
sweep is now bounded, and the benchmark refuses such a template.

## Remaining gaps

- The export (1.6 GB) takes about 50 s, and its verification 60 to 71 s. Both are linear, and half of the
  verification's second pass is signature checks. There is no export of a date range.
- A preview by table, purpose or member reads every unexpired approval: 0.55 s for 15,000.
- The inbox reads all open reviews before it returns a page: 64 ms for 1,000.
- Every command takes about 0.65 s on this machine whatever the data. Most of it is imports; aiohttp
  alone takes 0.22 s.

## All figures after the fixes

| Operation | Command, 200 | Route, 200 | Page, 200 | Command, 100,000 | Route, 100,000 | Page, 100,000 |
|---|--:|--:|--:|--:|--:|--:|
| `whoami` | 718 | 2 |  | 687 | 1 |  |
| `console` | 635 |  |  | 527 |  |  |
| `catalog` | 642 | 7 | 131 | 651 | 5 | 155 |
| `explain {draft_path}` | 774 | 15 | 152 | 917 | 16 | 144 |
| `submit {draft_path}` | 654 | 14 |  | 659 | 25 |  |
| `run {draft_path}` | 1,001 | 132 |  | 891 | 114 |  |
| `start {contract}` | 754 | 10 |  | 641 | 15 |  |
| `status {run}` | 676 | 2 |  | 606 | 2 |  |
| `fetch {run}` | 1,203 | 18 | 240 | 1,100 | 14 | 202 |
| `cancel {waiting_run}` | 627 | 4 |  | 690 | 5 |  |
| `runs` | 655 | 12 | 152 | 779 | 12 | 154 |
| `pending` | 988 | 42 | 168 | 962 | 64 | 225 |
| `contracts` | 1,008 | 60 | 183 | 980 | 53 | 242 |
| `show {contract}` | 636 | 4 | 195 | 696 | 4 | 238 |
| `approve {pending}` | 772 | 35 |  | 773 | 22 |  |
| `reject {pending} --reason no` | 696 | 28 |  | 658 | 17 |  |
| `policy show` | 814 | 2 | 184 | 677 | 3 | 112 |
| `holdings` | 835 | 13 | 157 | 731 | 15 | 152 |
| `revocations` | 719 | 2 | 171 | 748 | 4 | 196 |
| `revoke --table transactions --preview` | 784 | 10 | 132 | 1,419 | 547 | 700 |
| `audit list` | 739 | 12 | 173 | 817 | 13 | 251 |
| `audit list --contract {contract}` | 663 | 4 | 186 | 776 | 4 | 141 |
| `audit list --kind release` | 576 | 9 | 230 | 758 | 14 | 203 |
| `audit list --kind policy` | 727 | 2 | 197 | 763 | 3 | 186 |
| `audit list --kind rejection` | 820 | 10 | 162 | 699 | 18 | 159 |
| `audit list --table transactions` | 802 | 27 | 238 | 814 | 42 | 166 |
| `audit list --table unreleased` | 707 | 2 | 87 | 651 | 2 | 124 |
| `audit list --destination bank_03` | 748 | 3 | 171 | 696 | 2 | 106 |
| `audit export {directory}/export` | 737 | 75 |  | 50,950 | 48,999 |  |
| `audit verify {directory}/export {member_files}` | 377 |  |  | 71,071 |  |  |
| `table list` | 697 | 2 | 80 | 726 | 3 | 108 |
| `table load copy {directory}/data/bank_01/accounts.parquet` | 1,340 |  |  | 1,223 |  |  |
| `token list` | 677 | 3 |  | 706 | 3 |  |
| `token create user --role analyst` | 587 |  |  | 687 |  |  |
| `roster list` | 693 | 3 |  | 576 | 2 |  |
| `health` | 746 | 2 | 70 | 459 | 2 | 89 |
| `revoke --contract {contract}` | 615 | 14 |  | 646 | 10 |  |
| `policy apply {policy_path}` | 846 |  |  | 331 |  |  |
| `restart of a node` | 1,394 |  |  | 743 |  |  |
| `revoke --table transactions` | 804 |  |  | 530 |  |  |
| `reinstate --table transactions` | 827 |  |  | 470 |  |  |
