# One reader per format

## The problem

Model-run tests loaded one file in several ways and got different rows. Each way had its own code: DuckDB read a Parquet file alone
and Arrow in a set, a glob was listed by fsspec and a directory by the client, a node had its own CSV reader for uploaded frames,
and the files of Delta and Iceberg tables skipped the checks of Parquet.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Parquet in a set | DuckDB per file, with Arrow only for the columns that DuckDB misreads | Arrow everywhere: it has no `INTERVAL`, `ENUM` or `VARIANT`, and rejects some of DuckDB's pages. One `read_parquet` over all files with `union_by_name`: it converts differing types silently |
| CSV frames | The node's task worker imports the client's reader | Repairing the second reader: it would need all rules for headers, footers and numbers. Refusing CSV over HTTP: the console has no other way. Moving `client/loading` to a lower layer: a large restructuring for one import |
| Lake tables | Check each data file, and refuse | Reading the files directly: that repeats deletion vectors and column mappings. Refusing by schema alone: most tables with lists of structs or INT96 load exactly |
| Digit-only lists | Refuse the comparison in a draft | Reading them as text: a frame would differ from a load of its file |
| Numbers that print differently, such as `47 110 815` | `DECIMAL` in a frame, whose cast is not compared with text ([integers are never cast](bugs/set_operation_compares_printed_number.md)); the header `account::VARCHAR` keeps the text | Text: amounts such as `900.5` would sort as text again. A second column with the text: `SELECT *` and a template's hash would depend on the values. A flag per column: a format change. An option: four interfaces would each need it |

Only the chosen options were built and measured.

## Costs

Seconds to read and encode a source of six columns, without the upload, on 4 cores of a shared machine. Old and new ran alternately,
three times each, and the table gives the range. S3 is a local mock. Uploads of frames ran once, against a real node.

| Source | 0.6.0 | Now |
|---|---|---|
| 2 Parquet files, 1,000 rows | 0.10 to 0.12 | 0.11 to 0.13 |
| 1,000 Parquet files, 100,000 rows | 2.0 to 2.4 | 4.1 to 4.5 |
| The same, with the partition key also in the files | 2.0 to 2.3 | 3.8 to 4.2 |
| 8 Parquet files, 8,000,000 rows | 3.3 to 3.7 | 3.2 to 3.3 |
| The same from S3 | 5.2 to 6.0 | 3.6 to 4.3 |
| 8 CSV files, 2,000,000 rows | 6.6 to 6.9 | 6.9 to 7.4 |
| Delta, 4,000,000 rows in 200 partitions | 1.3 to 1.5 | 1.4 to 1.5 |
| The same from S3 | 2.3 to 2.9 | 3.7 to 4.8 |
| Iceberg, 4,000,000 rows | 1.3 to 1.7 | 1.3 to 1.5 |
| Upload of a CSV frame, 100 rows | 0.04 | 0.21 |
| 1,000,000 rows | 1.4 | 4.6 |
| 20,000 rows of 400 columns | 64 | 9.3 |
| 7,000,000 rows, until the refusal | 1.9 | 7.9 |

The [rules for frames](bugs/varchar_remedy_matches_other_accounts.md) and the [early row count](bugs/oversized_csv_frames_block_loads.md)
came after that table. Seconds of the node's conversion of a CSV frame, on 3 cores, alternated three times:

| Frame | Before them | With them |
|---|---|---|
| 100 rows | 0.08 to 0.10 | 0.09 to 0.10 |
| 1,000,000 rows of 3 columns | 1.9 to 2.1 | 2.5 to 2.9 |
| 2,000 rows of 400 integer columns | 6.0 to 6.6 | 8.0 to 8.6 |
| 10,000,000 rows, until the refusal | 6.8 to 7.3 | 0.26 to 0.28 |

Each Parquet file of a set costs a query, about 2 ms more than Arrow. Comparing a partition key with the file's own column first
cost another query (6.6 s for the third row); Arrow now compares integers, text and dates. The lake tables above have no page
checksums. Spark's files have them, so their pages are decoded once more.

## Wrong guesses

- `::VARCHAR` seemed to undo the inference of a number. It does so only for plain integers.
- DuckDB's lossless Arrow export seemed enough to unite files. It states `VARIANT` and `GEOMETRY` only in a field's metadata, which
  is lost whenever a table is rebuilt from its columns.
- Only PyIceberg seemed to lose values. deltalake also truncates nanoseconds, and reads a column `V` as NULL for a table's `v`.
