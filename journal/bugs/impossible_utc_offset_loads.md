# A time with the offset `+99:99` loaded as a time four days earlier

- **Found by:** a model-run test of tables.
- **Symptom:** `2026-01-02T03:04:05+99:99` loaded as `2025-12-28 22:25:05+00`, from CSV and JSON Lines, in lists, and under `%z`.
- **Cause:** The patterns accepted any two digits, and so does DuckDB.
- **Fix:** An offset has the hours 00 to 23 and the minutes 00 to 59, as in RFC 3339. Any other is refused with its line.
- **Cost:** None.
- **Test:** `tests/unit/loading/test_time_zones.py::test_impossible_offset_is_refused`
- **Failed attempts:** None.
