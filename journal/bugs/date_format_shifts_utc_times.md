# A time that ended in `Z` was read as a local time

- **Found by:** a model-run test of the clients and connectors.
- **Symptom:** With `--date-format %Y-%m-%dT%H:%M:%SZ` and `--time-zone`, instants moved by nine hours.
- **Cause:** Only `%z` and `%Z` counted as a zone.
- **Fix:** A literal `Z`, `UTC`, `GMT` or offset after the time is applied.
- **Cost:** Such a column is `TIMESTAMPTZ`.
- **Test:** `tests/unit/loading/test_exact_values.py::test_literal_zone_in_the_date_format_is_applied`
- **Failed attempts:** The first fix missed `.000Z`, `(UTC)` and `GMT+01:00`, which a model-run test of it found.
  The second read `UTC-9` as UTC.
