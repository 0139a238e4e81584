# Concatenated CSV files kept a byte-order mark in a value

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** With `--column-names`, the first value of each later file started with U+FEFF.
- **Cause:** The decoder removes only the mark at the start of the stream.
- **Fix:** A mark at the start of a line is removed, unless it is within quotes.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_csv.py::test_concatenated_files_lose_their_byte_order_marks`
- **Failed attempts:** None.
