# An oversized stream displaced every job, and got small runs refused

- **Found by:** a model-run test of [the restarts for disk space](larger_writer_refused_for_endless_job.md), which had caused it.
- **Symptom:** A stream of 1.6 GB arrived at an escrow with 800 MiB above its margin. Four valid jobs were restarted in turn, the disk reached its reserve, and one or two runs of 20 MB were refused.
- **Cause:** At the margin, the supervisor restarted a job however much larger a stream was, and then suspended the margin for 2 s. Each job gave the stream that much more time.
- **Fix:** A stream displaces one job. The next time that it is the largest writer, it is stopped. In the same case, 1,344 MiB stayed free, and all 110 small runs and four jobs delivered.
- **Cost:** A valid stream beside two endless jobs that are each smaller can be refused, as before the restarts.
- **Test:** `test_oversized_stream_displaces_at_most_one_job`
