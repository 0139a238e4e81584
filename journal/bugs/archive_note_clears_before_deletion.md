# The health note on the archive cleared before the original files were deleted

- **Found by:** a model-run test of the upgrade from 0.6.0, as a lead. The simulator reproduced it.
- **Symptom:** A backup that started as soon as the note had cleared could copy archive files with the column bounds of purged rows.
- **Cause:** The note depended only on the manifests. Each node deletes the original files after it has received their replaced manifests.
- **Fix:** The note stays from a manifest's replacement until that deletion has finished.
- **Limit:** The flag is in memory. A node that restarts during the deletion repeats it at once, without the note. Setting the flag at each start would show a false note on every node with an archive.
- **Test:** `test_bounds_leave_the_archive_of_the_previous_release` compares the note with the files every 10 ms.
