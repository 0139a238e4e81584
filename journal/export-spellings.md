# Amounts and times that loaded as text

## Problem

A column whose values fitted no known form became `VARCHAR` without a message, so `ORDER BY amount` put `95,00 PLN` above
`1 240,50 PLN`. Rebuilding other projects' import bugs found this, an ignored `date_format=%Y%m%d`, and quotes that DuckDB's
strict reader drops from `"Fund" "North"`.

## Options

| Option | Verdict |
|---|---|
| Convert each new spelling | The list never ends, and some spellings need a guess: the sign of `CR`, the scale of `5%` |
| Refuse every undeclared text column with digits | It refuses account numbers, references and addresses |
| Wide patterns that only refuse, beside narrow ones that convert | Chosen. A false match costs one `--type`, and never a value |

The same rule removed a guess: a `date_format` that codes can fit no longer applies to a column only because no other fits.
A currency is dropped only for a declared number type, and not for the type of an existing table, whose currency is unknown.
Times such as `09:05:00` stay text, as in 0.5.0, because their text has the right order.
Applying `null_values` to typed numbers was tried and reverted: a `0` that marks a missing date in one text column erased every zero balance.
A value that only typed columns hold is refused instead.

For quotes, the Python pass that counts rows is now strict. It was lenient only to permit spaces after a closing quote, which the copy now removes.

## Cost

Converting 1,000,000 rows of six columns, three of them text, on three cores of a shared machine, three runs each:

| Version | Seconds | CPU seconds |
|---|---|---|
| 0.5.0 | 6.3 to 7.2 | 11.7 to 13.1 |
| Nine more patterns, tested one after another | 9.6 to 11.4 | 22.9 to 26.0 |
| Their union tested first, and smaller letter classes (not measured apart) | 5.1 to 5.7 | 8.0 to 9.3 |
