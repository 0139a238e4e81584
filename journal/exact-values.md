# Constants and results that DuckDB changes silently

## Constants

DuckDB 2.0.1 casts text when it executes. Probing 26 texts against 7 temporal types showed what it accepts:
`15/12/26` is the year 15; a TIMESTAMP ignores any zone, `+01:00` and `PM` included; ICU reads `IST` as India;
a date cast to TIME is midnight; `'1.5'` is the INTEGER 2. An invalid date failed at the first owner, whose
data was then blamed.

| Option | Verdict |
|---|---|
| Parse dates in Python when the contract is read | The target type is unknown there: `15/12/26` is a valid memo |
| Convert a zoned text to UTC | A TIMESTAMP column states no zone, so this guesses. The error names the cast that decides it |
| Bind every submission with its values | Defeats the plan cache |
| Collect the casts and constant expressions once per template, and evaluate only those with parameters | Chosen. Typed parameters that are only compared need no call of the planner |

The bound plan alone was not enough. The binder folds a cast in `DATE '15/12/26' - INTERVAL 1 DAY` and in the
arguments of `range`, so written casts are also read from the syntax tree. Text in `VALUES` is followed through
columns. A cast behind a constant condition (`$p = '' OR day >= $p::DATE`) is checked under that condition.

Only the gateway checks. A requester who skips it misleads nobody else, and stored contracts stay valid.
Postconditions and the condition of a deletion get the same check.

## Results

A round trip of `test_all_types()` through the default Arrow export changed UHUGEINT (negative), TIMETZ (no
offset), and intervals beyond 2^63 ns (wrapped, in the lossless export too). It wrote invalid Arrow for a HUGEINT
of 39 digits and for 24:00:00, and DuckDB's private encoding for BIT, BIGNUM and VARIANT.

| Option | Verdict |
|---|---|
| The lossless export for users | Extension types that pandas, Polars and the console show as bytes; `sum` of integers would become one |
| Refuse the types when planning | `sum(BIGINT)` is a HUGEINT, and a difference of timestamps an INTERVAL |
| Check the Arrow batches | Free of a second bind, and used for HUGEINT and TIME. A wrapped interval has lost three bits, and cannot be recognized |
| A projection that fails on such a value, or casts it to text | Chosen for the rest. Only a query with one of these types pays for it |

An infinite TIMESTAMP_NS was refused at first. That value is also pandas' largest timestamp, which tables use for
"no end", so it is delivered like the other infinities.
