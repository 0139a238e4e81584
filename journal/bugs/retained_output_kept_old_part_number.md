# A retained output kept its old part number

- **Symptom:** A generated query counted too many rows, but only after other queries had retained some of its parts.
- **Cause:** Part numbers are relative to a part range. Decrypted segments kept those of their first stream, so they could be stored again within another part's output.
- **Fix:** `merge_outputs` numbers them anew.
- **Test:** `tests/unit/escrow/test_output_format.py`
