# Loading bank exports

## The problem

Exports differ in delimiter, decimal separator, date order and preamble, and a misread is silent: a lost
leading zero only makes a join return fewer rows. A load must be exact, or fail with a line and a column.
Conversion runs in the client; a node's worker only decodes each uploaded part, and reports its types.

## Reading

DuckDB's reader runs in strict mode with every column as text and its detection off, since inference from
a sample misses a leading zero in a late row. Probing it with 19 small files showed:

- it rejects unclosed quotes, short rows, long rows and invalid UTF-8, as needed;
- it fails on mixed line endings, and on a line of spaces;
- its error line numbers are not physical lines when a quoted field holds a line break.

The first plan was to let DuckDB read the file in place. Because of the last two points, and for other encodings,
Python's text
stream now decompresses, decodes and copies the rows below the header to a temporary file. That costs disk
space. Python's `csv` parses the header, and parses rows only to locate an error.

## Types

One scan classifies every cell by form (integer, code, decimal point, decimal comma, either, day first, ...).
The counts per column decide the type and expose ambiguity; a second scan converts.

The first version had one classifying expression per column, and its cost grew quadratically. CPU seconds
for a file with one row of decimals:

| Columns | First version | All cells through one expression | Also no patterns in conversion, and no common-subexpression pass |
|---|---|---|---|
| 50 | 2.0 | 0.7 | 0.9 |
| 200 | 14.0 | 7.6 | 2.8 |
| 400 | | 18.1 | 7.0 |
| 1,000 | stopped after about 4 minutes of wall time | | 14.4 |

These are single runs on a busy machine, and the last two changes were measured only together. The suspected
cause, one compilation per pattern occurrence and thread, was not confirmed with a profiler.

## What varied inputs found

Eighty generated variants of one four-row export gave the expected result 45 times, and 49 after these fixes:

- spaces after the delimiter stayed in account numbers, so they would not have joined. Values are now trimmed;
- a line of spaces was refused;
- `$1234.50` became text without notice. It is now an error.

Twelve are refused with their cause, and twelve change the content on purpose or keep text as typed. The other
seven differ rightly or unavoidably: other columns or column order, other characters in text, `1.0` as a
decimal, a column of exponents as `DOUBLE`, and spreadsheet date serials as integers.

Further probes found three silent misreads, now errors: a preamble padded to the table's width passed as the
header; Parquet's interval type dropped microseconds; and an overeager title rule skipped the header and a row
of a file whose second column was unnamed.

## Exact or refused

Release 0.3.0 still altered data silently. Each case is now read exactly, or refused with the option that decides it.

| Case | Options | Choice |
|---|---|---|
| No header, and only text | A warning; a list of common column names; requiring evidence | Evidence: the first line must differ from the rows (digits, letter case, `@`), or have a name that the table or the mapping knows. A warning does not stop the loss of a row. The price: `Name,City` above `Anna,Bonn` needs `skip_lines=0` once. Lower-case identifiers counted as evidence at first, which lost the row `anna,bonn`; nothing tells it from `name,city` |
| A column without values | Refusing the first file; `VARCHAR` with a flag; the type `"NULL"` | The type. Optional columns are often empty in a first file, and a flag cannot travel in a Parquet part. Parts are read with the table's schema, so determining the type later rewrites nothing. That reading took 0.021 s against 0.020 s for a selective scan of 6 million rows |
| A footer | Skipping every short last line; only an option | Skip text that follows an empty line or is unlike the first column. The last line of a truncated file is short too, and stays an error |
| A total row | Skipping it; refusing it | Refuse: `Total` is also a company. It is recognized by its label, or by a column's sum next to an empty cell. |
| A subtotal between the rows | Refusing every row with a word for a total; skipping; checking the sums | Check the sums. The first 20 rows with such a word, or with an empty first cell, each end a group, and at least half must have their group's sum in one column. One match alone is a coincidence in a large file. The search for the words takes 0.6 of 12 CPU seconds for a million rows of 6 columns. A subtotal with neither sign is not recognized |
| A spreadsheet's date serial | Converting it; refusing all five-digit numbers; refusing by the column's name | By the name, if every value is in the years 1927 to 2099. The file does not say whether its epoch is 1900, 1904 or 1970, and postal codes have the same digits. `derive` converts it, so no option was added. Under another name, and without a declared type, a serial is stored as the number that it is |
| Page checksums, which DuckDB ignores | Decoding every file with Arrow as well; only chunks whose first page has one | The latter. Most writers store none, and then the check reads 24 bytes per column chunk |
| A local time that occurs twice | ICU's choice, the later one; refusing | Refuse: the order of two transfers can depend on it |
| A reused idempotency key after a replacement | Loading again; an error | An error. A delayed retry would otherwise add rows to the replaced table |

Python's newline translation and the removal of blank lines also changed quoted fields. One regular expression
now separates the fields that have line breaks from the rest. A 95 MB file whose quoted lines look like rows
then showed that DuckDB's parallel reader fails when a thread starts within such a field. Reading every file
that has a quoted line break with one thread would slow common exports, so only a failed check is repeated that way.

CPU seconds to convert 2 million rows of 15 columns, single runs at a load average near 100:

| File | 0.3.0 | Now |
|---|---|---|
| Parquet, 121 MB | 8.8 (the first run, with cold caches) | 5.0; 5.8 with a time zone |
| CSV, 295 MB | 47.9 | 43.7 |
| CSV with every field quoted and CRLF, 353 MB | 41.0 | 43.6 |

## PostgreSQL

The ADBC driver streams Arrow without Python touching a row. `numeric` is fetched as text and goes through the
same profile, which also finds the scale of a computed sum. A test against a real server showed that the driver
accepts an infinite date or timestamp without an error, so the query now makes the server fail on one.

## Speed

docs/loading-data.md has the figures: about 45 MB/s for Parquet and 30 MB/s for CSV, with five replicas on one
busy machine. Loading is not on an analysis's path and has not been profiled. Small Parquet files skip the
client's DuckDB altogether, which is why 1,000 rows take 0.04 s against 0.17 s as CSV.
