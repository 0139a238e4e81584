# A dictionary page's checksum was not always verified

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** A flipped bit changed ACCT1001 to ACCT1003.
- **Cause:** Only the first data page decided whether a chunk has checksums.
- **Fix:** The dictionary page counts too.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_checksum_of_a_dictionary_page_is_verified_alone`
- **Failed attempts:** None.
