# A Parquet file loaded with other values in a directory than alone

- **Found by:** a model-run test of assumptions about libraries.
- **Symptom:** In a directory, a glob or on S3, `INTERVAL`, `ENUM` and `GEOMETRY` values loaded as bytes, a `VARIANT` as the struct of
  its encoding, and `TIMETZ` as `TIME`. DuckDB's version 2 pages of 32-bit integers failed with a bare `OSError`. A single file had
  the same faults if any other column needed a conversion.
- **Cause:** DuckDB read a single file, and Arrow every file of a set. Arrow returns the physical type for those annotations.
- **Fix:** The reader depends on the column, and never on how the file is named. DuckDB reads every column except those that
  `find_inexact_columns` lists, such as durations and INT96 nanoseconds.
- **Cost:** See [one reader per format](../one-reader-per-format.md).
- **Test:** `tests/unit/loading/test_source_equivalence.py`
- **Failed attempts:** DuckDB states `VARIANT` and `GEOMETRY` only in the metadata of an Arrow field. The first version lost it if the
  first file had only NULLs in that column, and united geometries of two coordinate systems.
