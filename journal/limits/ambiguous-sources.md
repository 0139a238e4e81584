# Sources that do not state their meaning

Three kinds of file load as written, although their authors meant something else. In each, the same bytes are also a correct
export, so a refusal would refuse that export too.

| Source | The correct file with the same bytes |
|---|---|
| A subtotal without a label or an empty cell, such as `A1,11` below `A1,5` and `A1,6` | Three payments of one account, of which the third is the sum of the others |
| Date serials such as 46035, in a column with neither the name nor the type of a date | Postal codes, or account numbers |
| A Parquet file that a program sorted while it kept pandas' metadata for an evenly spaced index | The file that pandas writes for the sorted values with that index. pandas reads both alike |

Declaring the date column's type, and writing the frame with `index=True`, remove the last two.
`tests/unit/loading/test_ambiguous_sources.py` asserts what each loads as.
