# Contract documents and policy evaluation

Figures are from Python 3.11 on a shared 32-core machine, three runs each. The same code varied by a
factor of two between runs minutes apart, so trust the orders of magnitude.

## Reading YAML

**Problem.** `yaml.safe_load('[NO, 0123, 1e9, 1.10, 12:30]')` returns `[False, 83, '1e9', 1.1, 750]`.
Each of those is a plausible country code, account number, threshold or case reference, and a changed
parameter gives a wrong answer without an error. The loader also keeps the last of two duplicate keys,
so a policy could read one way to its reviewer and another to the node.

| Option | Outcome |
|---|---|
| `safe_load`, then `msgspec.convert` | The text is lost before the field is known. No suggestion for an unknown field |
| A loader with YAML 1.2 resolvers | Fixes `NO`, but `case_reference: 1.10` still loses its zero |
| Keep unquoted scalars as text, and let the Struct field decide | Chosen. Only parameter values need inference |

The reader consumes libyaml's events, which also gives line numbers and a depth limit. The example
contract parses in 0.17 to 0.36 ms from YAML and 0.07 to 0.16 ms from a dict.

Refusing all aliases would be simplest, but `yaml.safe_dump` emits one whenever a list is used twice.
They are allowed, and count at every use.

**Wrong guess: the 256 KB limit bounds the cost well enough.** It bounds it, but the parser runs on a
node's event loop. A limit of 25,000 values, which still admits 256 KB of ten-digit account numbers,
was added after measuring:

| Input | Size limit only | With the value limit |
|---|---|---|
| Aliases that expand to 9^12 values | refused in 134 to 152 ms | refused in 7 ms |
| A list of 125,000 one-digit numbers | accepted in 821 to 827 ms | refused in 34 ms |
| A list of 20,000 ten-digit numbers | accepted in 84 to 142 ms | accepted in 60 to 62 ms |

The last row did not change in code; it shows the machine's variation.

A seeded fuzz test mutates the text and the values of a contract and a policy, and requires either the
parser's own error or an exact round trip. 400,000 cases passed (`CONSENTRY_FUZZ_CASES=100000`).

## Parameter types

A parameter takes the type that DuckDB's Python client would give it, so 900 is `INTEGER` and not
`BIGINT`. One type for all integers would memoize plans slightly better, but result types would then
differ from those of a single database. JSON has no decimal or date, and guessing from the text would
turn the string `"2027-01-31"` into a date, so those values travel as `{"date": "..."}`.

## CEL

`cel-expr-python` type-checks, so `contract.purpos` is an error when the policy is applied and not when
the first contract arrives. That requires declaring `contract.purpose` as a qualified variable; a map
named `contract` would accept any key. Trying it showed:

- An evaluation error is returned as a value whose text is a non-empty string. `if result.value():`
  would approve it. Only the Boolean `True` counts.
- The iteration limit (10,000) raises `RuntimeError` instead, after 1.6 ms.
- A `datetime` anywhere in a map makes every access to that map fail when protobuf is not installed.
  Times are passed as ISO 8601 text.
- `matches("\\pL{400}")` took 569 ms on a one-character string. A member's own rules may do that, but
  preconditions come from other members, so their dialect has no `matches` and no comprehensions.
- Loading it and parsing the first policy takes 21 ms and 9 MB, so it is imported on first use.

Programs are cached by expression text, which survives decoding the policy from the ledger again and
needs no invalidation. A rule receives only the variables whose names occur in it.

| Operation, 25 owners | Time |
|---|---|
| Column limits, a subject and two rules | 50 µs |
| Column limits and one rule | 32 µs |
| 100 rules, none matching | 0.34 to 0.85 ms |
| Structural validation of a received contract | 54 to 63 µs |

## Decisions that fail closed

- **A failing rule stops evaluation.** Skipping it would let a later `approve` pass what a broken
  `reject` was written to stop.
- **Functions are approved by a field, `function_hashes`.** Searching the expression for the hash would
  accept `contract.function_hash == "..." || true`.
- **An unlisted column is denied** once a table has `columns`. With the opposite default, a misspelled
  `custmer_name: []` would protect nothing and report nothing. For the same reason `customer_*` is an
  error and not a literal name.
- **A named column under the table `"*"` beats a table's own wildcard.** Otherwise `"*": {ssn: []}`
  would stop applying as soon as a table got its own entry. Requiring both entries to agree would make
  a deny-all default with per-table exceptions impossible.
- **The subject column is a flow.** A requester could name any column as the subject and so move it to
  the escrow without a use. It must be the policy's own subject, or a column with some allowed use.
  Requiring strict equality was dropped: owners of one `alliance` table do not all name a subject.
- **Template bounds never compare text.** `"epoch" >= "2027-01-01"` holds for strings, but DuckDB
  reads it as 1970. Only numbers and ISO dates have an order.
- **Rules run before templates**, so a rule that blocks a member also blocks its use of a template.
