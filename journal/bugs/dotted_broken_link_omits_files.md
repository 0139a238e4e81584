# A glob omitted a broken directory link whose name has a dot

- **Found by:** a model-run test of the fixes to loading.
- **Symptom:** With `2026.Q2` or `part_2.parquet` linked to an unmounted volume, `*/*.csv` and `**/*.csv` loaded the other files without an error.
- **Cause:** The listing took a name with an alphabetic suffix for a file's.
- **Fix:** A broken link that matches a directory component of the glob is refused, whatever its name.
- **Cost:** That includes a link to a missing file, such as `notes.txt`. Delete the link, or narrow the glob.
- **Test:** `tests/unit/loading/test_equivalent_spellings.py`
- **Failed attempts:** The suffix rule itself, which was meant to spare such links. A name does not tell a file from a directory.
