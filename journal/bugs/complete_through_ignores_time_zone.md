# `complete_through` ignored the load's time zone

- **Found by:** a model-run pilot of four banks.
- **Symptom:** With `--time-zone Europe/Berlin --complete-through 2027-01-10T07:00`, the rows ended at 06:00 UTC and the table was
  complete through 07:00 UTC. A monitor delivered that hour with a count of 0.
- **Cause:** The client read a time without an offset as UTC, whatever the load's zone.
- **Fix:** `load_table`, which the command line calls too, converts it with the SQL that converts the rows. A time that occurs twice
  or never is refused. The HTTP request has no zone, since its parts are already converted.
- **Cost:** East of UTC, a feed's first load after the upgrade may declare an earlier time than the wrong one that is stored, and is
  refused until its times pass that one.
- **Test:** `tests/integration/loading/test_completeness_time_zone.py`
- **Failed attempts:** None.
