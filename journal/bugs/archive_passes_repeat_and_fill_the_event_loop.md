# Archive passes repeat, and fill the event loop

- **Found by:** py-spy, in the [20-minute fault run on ten cores](../long-fault-runs.md#ten-cores). That run archives after 60 s, and every 8 table changes.
- **Symptom:** The archiver had 17% to 30% of the samples of the busiest nodes. In the run's idle minute, the nodes used 1.6 to 5.7 cores. One node pruned the same 1,879 rows eight times.
- **Causes and fixes:**

  | Cause | Fix | Test |
  |---|---|---|
  | A pruned row stays visible until a checkpoint. The oldest one started the pass again at each check | It starts no pass, and a pass skips it | `test_pruned_rows_start_no_second_pass_before_their_checkpoint`: 1 instead of 45 times |
  | A pass over table history looked up the records of all analyses too | It looks up only the kinds that it may move | `test_pass_over_table_history_looks_up_no_record_of_an_analysis` |
  | Each key searched every index twice, since its narrow term defeated the cache | The shared term is cached alone. The narrow one is searched only if a manifest lists the shared one in `full_terms` | `test_keys_of_one_contract_share_one_search_of_the_indexes` |
  | A pass paused for 2 ms, however long a page had taken on busy cores | It pauses as long as the page took, up to 50 ms | `test_pass_with_slow_pages_leaves_half_of_the_event_loop_to_requests` |
  | Concurrent listings and deletions overran the cache of 24 decoded files | It has 128 | `test_repeated_lookups_in_many_files_read_each_file_once` |

- **Measured:** On the ledgers of a finished run, seven banks listed all their runs at once. That took 291 CPU-seconds and up to 38 s with 24 files (one run), and 40 and 26 CPU-seconds and up to 5 s with 128.
- **Cost:** In that test, the largest node had 266 and 251 instead of 155 MiB. An idle node frees the cache [only after a write](idle_node_keeps_archive_cache.md). A pass takes up to twice as long.
- **Wrong guess:** The first two fixes would suffice. The archiver still had 13% to 30%, by then mostly in index searches.
- **Failed:** Pauses of three times a page, up to 0.5 s. Under overload, a node then finished no pass for 11 minutes, and three ledgers ended with 62,000 to 97,000 rows, against 17,000 after seven minutes of an earlier run.
- **Rejected:** Skipping rows that are newer than every segment. A later version of an archived record would then stay visible for longer.
- **Open:** It still had 19% in the tenth minute. That was before the larger cache. Each pruned row is still looked up again by its key.
