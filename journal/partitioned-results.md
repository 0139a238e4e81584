# Partitioned results

Telling three banks about their mule accounts took three contracts. `deliver.partition_by` must give each gateway its member's rows, and
nothing about the others, not even a count.

| Option | Outcome |
|---|---|
| Filter at the gateway | Rejected: the other rows would reach that member |
| Filter at each fetch | Rejected: the sender runs in the node process without Arrow, a retry must continue the same bytes, and postconditions must be known to hold before the run is ready |
| One stored object per member | Rejected: up to 40 blobs, records, commits and receipts for a result that must be deleted as one |
| One object with an IPC stream per member | Chosen. The encrypted format is unchanged, and the record has each member's byte range |

None of the rejected options was built.

## What would have leaked

The test compares a partition's bytes with those of a run that has only that member's rows.

- **Batch sizes.** The guess was that DuckDB fills each exported batch. It ends one with each row group of the whole result: 80,932 rows arrived
  as 40,921 and 40,011, which tells the partition's share. The test found this, and rows are now regrouped by a fixed count.
- **Dictionaries and views** of a function's output keep all values after a filter, so they are cast to plain types first.
- **Chunk sizes.** Sending the stored records that overlap a range would disclose its offset. A chunk is cut from two records instead.
- **Collations.** Rows are matched as bytes, and the partitions' counts must add up to the whole.

A postcondition must hold for an empty partition too, since its recipient learns that count. The refusal names no member.

## Cost

From submission to ready, 3 banks of 3 nodes on 3 cores of a loaded machine, three partitions. Medians of three, in two series:

| Rows | Whole | Partitioned |
|---|---|---|
| 5,000 | 0.03 s, 0.03 s | 0.04 s, 0.04 s |
| 1,000,000 | 0.34 s, 0.50 s | 0.49 s, 0.62 s |

An ordinary analysis (4 banks of 1 node, 300 runs, alternated) took 43.7, 52.6 and 46.2 ms of the node processes' CPU time before, and 48.1, 51.7 and
51.7 ms after. The ranges overlap, so this shows no cost, but does not exclude a few percent.
