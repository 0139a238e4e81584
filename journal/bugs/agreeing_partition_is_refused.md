# A directory that agreed with its file's column was refused

- **Found by:** a model-run test of the fixes to loading.
- **Symptom:** `day=20260113` beside the date 2026-01-13, `day=2026-01-13` beside `13.01.2026` or a midnight in Oslo, and `True` beside
  `true` were called contradictions.
- **Cause:** The comparison was mostly of spellings.
- **Fix:** Values that differ as text are parsed as booleans, numbers and times. A time agrees if it is in the directory's period, and an
  instant if it is so in some zone.
- **Cost:** A second query for each such file: 100 tiny files take 3.7 to 4.0 s, against 1.2 s without the key. An instant of the
  neighbouring day can pass, and the file's value is loaded.
- **Test:** `tests/unit/loading/test_equivalent_spellings.py`
- **Failed attempts:** None.
