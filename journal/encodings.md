# Column encodings

## Problem

The largest bank's hosts limit a wave, first by their CPU time and then by their links. Release 0.3.0 narrowed integers,
split them into byte planes, and gave the whole segment to zstd. That was near the floor for random integers, but an IBAN took
8 bytes where 3.6 do, and one Huffman table often covered unlike planes.

All figures are CPU times of one thread, for 122,880 rows of the largest bank's reference tables, and the best of five or
seven calls. The machine's load average was 25 to 100, so bytes repeat exactly and times within about 50%.

## Options

`python -m bench.alternatives.column_encodings` prints the last four columns. Each cell has bytes per row, then nanoseconds to
encode and decode. The floor is the entropy of the values in 16 million rows, or of the differences for a time. It assumes a model
that is free, such as a dictionary of all accounts.

| Column | Floor | 0.3.0 | Chosen | Parquet, delta and zstd | pcodec | Blosc2 |
|---|---|---|---|---|---|---|
| Payer, integer | 2.61 | 2.74 | 2.69; 4/2 | 2.92; 19/3 | 2.68; 36/2 | 2.74; 4/2 |
| Payee, integer, with NULLs | 2.20 | 3.83 | 2.79; 24/7 | 4.42; 28/7 | 2.95; 36/2 | 3.59; 11/4 |
| Amount | 1.82 | 1.89 | 1.87; 5/3 | 2.59; 17/3 | 1.84; 25/2 | 1.90; 6/2 |
| Time, sorted | 2.22 | 2.83 | 2.27; 6/2 | 2.30; 13/2 | 2.23; 26/2 | 2.83; 6/2 |
| Channel | 0.25 | 0.33 | 0.26; 16/2 | 1.13; 81/20 | | |
| Payer, IBAN | 2.61 | 8.01 | 3.62; 36/20 | 5.48; 108/34 | | |
| Payee, IBAN | 2.20 | 8.68 | 4.08; 52/21 | 6.91; 107/32 | | |
| Payer, UUID | 2.61 | 16.00 | 16.00; 16/8 | 16.13; 71/12 | | |
| Payee, UUID | 2.20 | 13.36 | 11.06; 113/17 | 13.29; 111/20 | | |
| Customer name | 2.64 | 9.00 | 6.30; 90/39 | 7.13; 168/47 | | |

Parquet's dictionary encoding took 0.29 bytes for the channel, and 5.1 bytes and 70 to 140 ns for ids and times. The figures of pcodec and
Blosc2 leave out the NULL bitmap. pcodec matches the bytes at two to nine times the owner's CPU time. Blosc2 is as fast, but has no
answer to clustered ids. Neither takes strings. Vortex was not measured: its import failed on the installed version of a dependency.

So the steps are ours, as a few NumPy calls, and zstd does the entropy coding. The decoder knows every size before it allocates.

## What each step gains

| Step | Column | Bytes before | After |
|---|---|---|---|
| Differences, if neighbors are closer than distant rows | Time | 2.83 | 2.27 |
| A dictionary of the high bytes, and no slots for NULLs | Payee, integer | 3.83 | 2.79 |
| No slots for NULLs | Device id | 4.88 | 4.14 |
| Strings of one length, cut into 64-bit integers | Payer, IBAN; phone | 8.01; 8.13 | 3.62; 4.01 |
| Lengths instead of offsets | Name; description | 9.00; 6.21 | 6.30; 3.44 |
| A dictionary in which a first occurrence has the code 0 | Payee, UUID | 13.36 | 11.06 |
| zstd with almost no search for matches | Channel | 0.32 | 0.26 |

A common divisor, for times in whole seconds, gains nothing on this data. Reusing zstd's contexts, which Arrow's binding does not,
cut a plane of 8,000 digits from 5.7 to 4.1 ns per row, and the reduced search to 1.8. That is why `zstandard` is a dependency.

Whole segments, in three alternated runs against cf38b7c:

| Columns | Bytes per row, 0.3.0 | Now | Encode, ns | Now | Decode, ns | Now |
|---|---|---|---|---|---|---|
| Five of the self-join, integer | 11.6 | 9.9 | 64 to 108 | 53 to 63 | 40 to 59 | 18 to 23 |
| The same, IBAN | 21.7 | 12.1 | 172 to 258 | 121 to 155 | 66 to 106 | 51 to 65 |
| The same, UUID | 34.4 | 31.5 | 88 to 146 | 126 to 169 | 28 to 44 | 32 to 46 |
| Account, name and phone, integer | 17.2 | 10.3 | 134 to 201 | 111 to 152 | 75 to 91 | 65 to 70 |

The floor of the first row is 9.1. UUIDs gain least and cost more: only a dictionary that outlives a segment would help them, and a segment must
be readable alone. One string of another length makes a segment's ids plain text, as in a column with the IBANs of many countries.

## Wrong guesses

- That the mean bit length of the differences shows a sorted column. Ids of a few banks passed that test by chance, and an IBAN took 5.5 bytes
  instead of 4.1. The test now counts pairs of rows.
- That a dictionary of high bytes is harmless. For amounts, whose high planes are nearly all zero, it cost 20 ns and saved nothing.
- That encoded bytes bound a scanner's call. A sequence encodes to almost nothing, so an endless scan never returned its first rows.
- That segments are large. With 160 buckets, a part gave segments of 6,500 rows. Scanning and encoding four columns then took 168 ns per row and decoding 35, against
  75 and 10 without buckets. Tasks of three parts take 135 and 21, and of four 128 and 17, so a task now outputs up to 128 MiB.

## Ids by byte position

At full size, 85% of the bulk scanners' samples were outside DuckDB's scan. An IBAN was three 64-bit words, and each word's dictionary of high bytes
took 17% of a bucketed scan. Strings of one length now keep only the varying bits of each byte position, two digits to a plane, and NumPy moves them into buckets.
Nanoseconds per row to scan, bucket and encode 2.3 million rows; bytes per row; nanoseconds to decode. Two pairs of simultaneous runs, each the best of three:

| Columns | Buckets | Words | By position |
|---|--:|---|---|
| Two IBANs, amount | 160 | 371, 575; 6.24; 105, 113 | 291, 398; 6.07; 78, 90 |
| IBAN with NULLs, amount, channel | 160 | 405, 439; 3.16; 89, 96 | 255, 349; 3.08; 86, 87 |
| Two IBANs, amount, time, channel | 40 | 507, 459; 12.12; 126, 133 | 383, 391; 12.00; 102, 94 |
| Two IBANs, time | None | 258, 259; 9.17; 85, 89 | 204, 188; 9.08; 74, 68 |

One plane for each position was about as fast, and took 6% more bytes than words. Words could encode differences, so sorted ids now take more bytes; that was not measured.
What remains is flat: DuckDB's scan and export 27%, Arrow's `take` and concatenation 17%, zstd 11%, dictionaries 9%.
