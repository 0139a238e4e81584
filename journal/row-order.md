# Row order and timestamp precision

## Problem

A wave at full size released 36 to 43 GB, and the goal was 21. The first step was to compare each released column with its entropy.

The tables are those of full size, for seven banks (1, 2, 3, 5, 8, 13 and 21), with windows of average length. The large analyses read
the last 4 million transactions of each. A cell has the encoded bytes per row, then the entropy of the largest bank's values, or of its times' differences.
That entropy assumes a free dictionary of all values, and a sample of 4 million rows caps it at 2.7.

| Fragment of | Payer | Payee | Amount or sum | Time | Others | MB before | MB after |
|---|---|---|---|---|---|--:|--:|
| `account_counterparties`, accounts | | | | | Name 6.3, phone 4.0 | 66 | 66 |
| `watchlist_payments` | | 2.97; 2.27 | 1.87; 1.81 | | | 62 | 35 |
| `shared_devices` | 2.56; 2.56 | | 2.21; 1.92 | | Device 6.0 | 47 | 38 |
| `velocity` | | 3.00; 2.39 | | 2.71; 2.35 | | 9 | 9 |
| `trace_funds` | 2.56; 2.55 | 3.01; 2.64 | | 2.80; 2.56 | | 80 | 80 |
| `payment_cycles` | 2.56; 2.49 | 3.01; 2.55 | 2.28; 2.16 | 2.94; 2.55 | | 49 | 49 |
| `inflow_bursts` | | 3.00; 2.64 | 2.24; 1.95 | | Count 0.1 | 112 | 70 |
| `distinct_payers` | 2.57; 2.56 | 3.00; 2.65 | | | Device 6.0, country 0.2 | 190 | 159 |
| `takeover`, both | 2.56; 2.46 | | 2.27; 2.14 | 2.86; 2.49 | Country 0.2 | 60 | 60 |
| `pass_through`, all three | 2.60; 2.65 | 3.00; 2.70 | 2.24; 1.97 | | Name 6.3 | 141 | 99 |
| `forwarded_payments` | 2.42; 2.55 | 2.79; 2.08 | 1.87; 1.82 | 2.49; 2.21 | Channel 0.3 | 287 | 287 |
| `payee_risk` | | 2.97; 2.26 | 1.87; 1.81 | 2.51; 2.22 | Channel 0.2 | 204 | 83 |
| `amount_profile` | | 2.97; 2.26 | 1.87; 1.81 | | Channel 0.2 | 136 | 80 |
| `active_payers` | 2.55; 2.64 | | 1.64; 1.68 | | | 25 | 14 |

A better coder of single columns could save about a tenth. Two things that the queries do not need were larger:
the order of the rows, and the time of day.

## Options

`python -m bench.alternatives.row_order --cache DIRECTORY` prints these for the second bank. A cell has bytes per row, then nanoseconds to
encode, as the best of five runs. The load average was 270 to 370 on 32 cores, which inflates random memory access most.

| Fragment of | As scanned | Truncated | **And each segment sorted** | And eight segments sorted together |
|---|---|---|---|---|
| `watchlist_payments` | 4.84; 35 | | 2.76; 42 | 2.36; 51 |
| `shared_devices` | 10.80; 33 | | 8.95; 83 | 8.54; 93 |
| `inflow_bursts` | 5.16; 54 | | 3.35; 90 | 3.14; 136 |
| `distinct_payers` | 11.74; 51 | | 9.88; 109 | 9.02; 175 |
| `payee_risk` | 7.42; 67 | 5.08; 57 | 3.06; 92 | 2.73; 184 |
| `active_payers` | 4.21; 8 | | 2.27; 18 | 1.92; 25 |
| `payee_risk`, IBAN, a tenth of the size | 8.89; 129 | 6.11; 122 | 4.68; 166 | 4.65; 277 |
| `payee_risk`, UUID, a tenth of the size | 14.47; 114 | 11.69; 122 | 10.32; 273 | 7.35; 250 |

Sorting eight segments saves another 5 to 15% of these fragments with integer ids, for up to twice the CPU time. It does nothing for a run in stages,
whose buckets have about 25,000 rows per task. Those gain 1.6 to 1.8 bytes per row instead of 1.9 to 2.1. The owners' CPU time limits a wave, so
each segment is sorted alone.

Sorting is not free. The sort takes 9 ns per row, and reordering 1 to 3 per column. A sorted payee spares the 7 ns of its prefix dictionary.
Against the previous source, a segment of plain rows takes 11 to 46 ns more per row. One of partial sums takes 11 to 54 less, because wide decimals
had been given a dictionary that was slower and larger than their planes. The escrow's joins took 10 to 20% less CPU time on sorted rows.

| Tried without gain | Result |
|---|---|
| Sorting a fragment that has exact times by its payee | 9.81 became 9.70 bytes. Times in order already save those bits |
| Choosing the key by its whole range | It chose the amount over the account: 2.60 bytes instead of 2.25 |
| zstd level 3 or 9 for names | 6.4 bytes became 6.0 or 5.7, for 1.3 or 6 times the CPU time |
| Separators instead of lengths for names | 6.2 bytes |

## What is exact

- Rows are reordered only if every read reaches an aggregate that ignores order, or the right side of a semi join, through filters, projections and joins.
  `first`, `list`, a window, a `LIMIT` and a saved step keep the table's order. A floating-point sum may change in its last digit, as with another thread count.
- The slot of a NULL key can hold a value that the filter excluded. It is replaced before the sort, or the order would disclose it.
- `time < midnight` and `time >= midnight` survive truncation, but `<=` and `>` do not. Nor does the inequality of an ASOF join, which also ranks the matches.
- Retained cells are neither sorted nor truncated, since later queries read them.

## What remains

Weighted by a measured wave, the tuning analyses' 24 GB become about 19. That is an estimate from the table above. Half of the rest
is rows with exact times, within about a tenth of their entropy. No encoding reaches 40% of 0.3.0's bytes. Only
[shared join keys](join-key-reduction.md) and [retained inputs](retained-inputs.md) release much less, and owners must agree to both.

Not built: one representative amount for each outcome of `amount >= $minimum`, and dropping the row count that only measures groups. Together
they would save under 2% of a wave.

## A leak found on the way

A run of the generated queries with segments of one row found changed bytes after a change to unreleased cells. Arrow pads a slice with the slots
that follow it, and the slot of a NULL can hold a value of an excluded row. With the usual sizes, that took a batch of over 16 MiB whose slices
have under 2,048 rows. Such a slice is now copied first.
