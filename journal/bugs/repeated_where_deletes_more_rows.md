# A second `--where` replaced the first, and more rows were deleted

- **Found by:** a model-run test of the clients and connectors.
- **Symptom:** `delete-rows --where A --where B --purge` erased all rows of B. `revoke` likewise ignored the first of
  two `--table` options.
- **Cause:** click keeps the last value of a repeated option.
- **Fix:** In every command, repeating an option that takes one value is a usage error.
- **Cost:** A script cannot override an option by repeating it.
- **Test:** `tests/unit/api/test_repeated_options.py`
- **Failed attempts:** None.
