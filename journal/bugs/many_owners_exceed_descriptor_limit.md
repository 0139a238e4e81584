# A staged run of 18 owners exceeded the descriptor limit

- **Found by:** a model-run test of races and faults.
- **Symptom:** A valid run over 16 MB was refused as if it lacked memory.
- **Cause:** A task that read a divided fragment whole needed a file for every owner and bucket.
- **Fix:** Such a task reads the output of a stage that copies the fragment, which arrives as one file from each other node.
- **Cost:** One more stage for such a read; not measured.
- **Test:** `tests/unit/planner/test_rewrite_preconditions.py::test_no_task_reads_all_buckets_of_a_divided_fragment`
- **Failed attempts:** None.
