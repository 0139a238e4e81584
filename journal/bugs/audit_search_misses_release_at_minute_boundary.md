# An audit search missed a release at a minute boundary

- **Found by:** a model-run test of concurrent requests.
- **Symptom:** `audit list --table` omitted a release that the unfiltered trail had.
- **Cause:** All records of a stream were indexed under the minute of the first.
- **Fix:** Each is indexed under its own minute. For stored records, a search reads five seconds past each indexed
  minute.
- **Cost:** Searches read about a twelfth more records; not measured.
- **Test:**
  `tests/unit/audit/test_resealed_exports.py::test_search_finds_a_release_that_was_indexed_under_the_previous_minute`
- **Failed attempts:** None.
