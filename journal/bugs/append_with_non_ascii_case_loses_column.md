# An append that spelled `gebühr` as `GEBÜHR` was read as NULL

- **Found by:** a model-run test of table upkeep.
- **Symptom:** The load succeeded, and the column was NULL in its rows. So was that of an owner with another spelling in
  an `alliance.` table.
- **Cause:** Python matched the names in any case, but DuckDB, which reads the parts by name, ignores only the case of
  ASCII letters.
- **Fix:** `format_relation`, through which every part is read, lists each spelling that the parts have, and unites
  them. Stored parts read correctly again, unless they were already merged or rewritten with NULLs.
- **Cost:** A worker reads the footer of each part once more; not measured.
- **Test:** `tests/integration/loading/test_column_names.py::test_append_matches_a_non_ascii_name_in_any_case`,
  `tests/integration/loading/test_column_names.py::test_owners_may_spell_a_non_ascii_name_differently`
- **Failed attempts:** None.
