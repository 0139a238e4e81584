# Loading many files

Each file is read by the existing exact path into a temporary Arrow stream, and the streams are concatenated. Types are inferred once, from all files.
`pyarrow.dataset` and DuckDB's `union_by_name` were not used, because they skip the checks of a single file, such as page checksums and legacy calendars.
Arrow's JSON reader turns long decimals into doubles, so the standard library parses JSON Lines and keeps each number's text.

An independent test found three wrong results in the first version. A partition directory of a Delta table loaded deleted rows, since only the listed
files were searched for a log. Two CSV headers that differed only in punctuation swapped columns. A partition above a plain directory became NULL.

Seconds to convert a million rows of five columns, in one run on a busy machine:

| One Parquet file | 200 Parquet files | One CSV file | 200 CSV files | JSON Lines | Delta |
|---|---|---|---|---|---|
| 0.04, uploaded as it is | 2.7 | 6.0 | 11.3 | 11.8 | 0.7 |
