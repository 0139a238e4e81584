# A query with JSON loads slowly under `extra_float_digits = 0` (open)

- **Found by:** a model-run test of the fixes to group sizes, templates and loads.
- **Symptom:** 100,000 values of 300 bytes take 15 to 16 s on a shared machine. 0.4.0 and the default setting take 3 to 4 s.
- **Cause:** The [checksum](postgres_json_order_refuses_load.md) splits each value into tokens, twice.
- **Fix:** None. The checksum stays, because valid loads were refused without it.
- **Test:** the expected failure `tests/integration/loading/test_postgres.py::test_checksum_of_stored_json_is_not_computed_per_token`
- **Failed attempts:** None: it was found too late to test a fix. Left to try: compare whole texts first, and tokens only on a mismatch.
