# An Iceberg directory loaded an old version if a catalog had written a newer one

- **Found by:** model-run tests of tables and of assumptions about libraries.
- **Symptom:** With files named `00002-<uuid>.metadata.json`, a lagging hint loaded the old rows. Beside a `v1.metadata.json`, even
  a current hint was ignored.
- **Cause:** Only names of the form `v<N>` were compared.
- **Fix:** The last file of each naming scheme and the hinted file are ordered by their sequence number and time. The newest loads
  if it is a `v<N>` file, whose creation is the commit, or if the hint names it. Otherwise the load is refused.
- **Cost:** The file of a catalog's failed commit refuses the directory. The current `.metadata.json` still loads.
- **Test:** `tests/unit/loading/test_lake_tables.py::test_iceberg_directory_never_loads_an_old_version`
- **Failed attempts:** None. The highest number is no answer: it restarts at 0 when a table joins a catalog.
