# A restart synced every part and result again

- **Found by:** a model-run benchmark of appends.
- **Symptom:** A node needed 11 to 14 s to be ready after 55,000 appends, about 2 ms per file.
- **Cause:** Before it is ready, a node verifies each file, and that synced the file and its directory: 1.1 to 2.7 ms, against 0.03 ms for the hash of a small file.
  The file count also grew, to 5,577, probably with the merges that [competing writers](competing_writers_fill_disk.md) left behind. It no longer does: 10,000 appends from six clients left about 1,170 files,
  and 500 simulated ones, with a retirement 25 times as frequent, between 43 and 58 throughout.
- **Fix:** A file whose modification time marks it as synced is only hashed. The directory is synced once per start, and after each new entry.
  Verifying 5,000 files, 16 at a time, took 2.4, 1.5 and 1.6 s instead of 5.3, 2.4 and 4.9 s, alternately on a machine at load 120. With 1,170 files, a whole restart differed by less than its noise.
  55,000 appends were not repeated.
- **Cost:** A node no longer syncs the files of a directory that was copied with their times. `node backup` and `node restore` sync their copies.
- **Test:** `test_restoring.py::test_verification_after_a_restart_syncs_only_what_is_unsynced`
- **Failed attempts:** None.
