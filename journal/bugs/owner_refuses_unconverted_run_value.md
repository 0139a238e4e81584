# An upgraded owner refuses a run's value that a requester on 0.6.0 has not converted (open)

- **Found by:** a model-run test of the fix of [integer limits](float_passes_integer_limits.md), which caused it.
- **Symptom:** A standing run is rejected for 1 with the default 0.5, 0.25 with a decimal default, or a date with a timestamp default, if the SQL computes with that limited parameter.
  It is delivered if both members run the same release.
- **Cause:** Only an upgraded gateway converts a value to its default's kind. The owner cannot, since the value is signed.
- **Workaround:** Pass the default's type, or upgrade the requester first.
- **Test:** `test_owner_accepts_unconverted_exact_value`, an expected failure.
- **Considered, not built:** Accepting each value that converts exactly. The SQL would still run with the unconverted type: a float for a decimal rounds large integers,
  and an integer for a float delivers `(card + $p)::BIGINT` unrounded. A date for a timestamp is probably safe, but was not examined.
