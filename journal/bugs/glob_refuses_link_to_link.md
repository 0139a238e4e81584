# A glob was refused beside a link to a matched link

- **Found by:** a model-run test of loading.
- **Symptom:** `latest -> day=13 -> /volume/day=13` was refused as "the same file".
- **Cause:** Only a name without links counted as a file's direct name.
- **Fix:** If a file has no such name, the last matched name in a chain of links is its direct name.
- **Cost:** One `lstat` for each component of a name whose file only links reach.
- **Test:** `test_glob_ignores_a_link_to_a_matched_link` in `tests/unit/loading/test_equivalent_spellings.py`.
