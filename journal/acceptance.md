# Acceptance: using the product from its public names

## Problem and method

The test suite used the project's own schemas, and called the product in the way that its code
expects. To find what a newcomer would meet, every public name, state, refusal reason, command and
exit code was exercised on alliances of up to 15 nodes, with new tables and with the guides followed
as written. 34 queries and 7 parameterized ones were compared with pooled DuckDB by Arrow schema and
value. The tables had mixed-case and quoted column names, string and NULL keys, decimals, time zones,
nanosecond timestamps, lists, structs, maps, JSON and UUIDs; some were empty, and some banks had none.

No result differed from pooled DuckDB, and no request released data that it should not. The faults
were at the edges: timing that a script meets and a person does not, and checks that were too strict.

## Found and fixed

| Symptom | Cause | Fix |
|---|---|---|
| `submit` timed out after 30 s while one owner was paused, if the gateway had never seen that owner's catalog | Drafting needed every catalog | `alliance.<table>` is planned from the known catalogs, and the run waits |
| `approve` right after the requester's own approval raised `NotFoundError` | The proposal was still in transit | `approve` and `reject` wait up to 2.9 s for the contract |
| Cancelled and rejected contracts stayed in other officers' pending lists until they expired | Nothing told the approvers | The driver sends `WithdrawReview` |
| `cluster start-node` could not start a node whose directory was deleted | That directory held the only copy of the node's keys | The alliance keeps each identity, and provisions a replacement |
| A parameter that the SQL did not use was an error | A check against typing mistakes | Removed: a mistyped name already fails as a missing parameter, and rules may read parameters |
| A function without `sql` or `inputs` was an error | A check that it reads something | Removed: it reads nothing |
| A result with an `INTERVAL` could not be saved as Parquet, and printed as a Python tuple | Arrow's Parquet writer lacks the type | Text that DuckDB casts back |
| `--json` printed NaN as `null` | The JSON encoder's default | Strings for non-finite numbers and for temporal values |
| `revoke ID`, `audit --kind release` and `roster` were usage errors; one-line JSON was read as a path; `when: True` in a dict was refused | | Accepted |
| An unrecorded revocation named nobody that it waited for | | It names the officer's own member |

## Assumptions about libraries

- **Arrow's IPC reader does not validate.** It returned a string column with an offset of 2^30 into a
  7-byte buffer. The escrow already validated its inputs, but the client passed the escrow's bytes to
  the analyst unchecked. It now validates each batch.
- **`email_verified` is not always a Boolean.** With `name_claim = "email"`, only `false` was refused,
  so an absent claim and the text `"false"` counted as verified. The claim must now be true.
- **DuckDB expands globs and reads `key=value` directories as columns.** An alliance under
  `w o'r[1]*/banks=5`, with `TZ=America/Juneau` and the C locale, gave the same results. No change.

## Options considered

For an owner whose catalog is unknown:

| Option | Verdict |
|---|---|
| Owners push catalogs to every member | 39,800 member pairs at 200 banks, most of which never work together |
| Borrow another owner's schema for `<owner>.<table>` | Can be silently wrong: a missing column changes `SELECT *`, or binds a name to an outer query |
| Omit the owner from `alliance.<table>` only | Chosen. That table has the columns common to all owners, so the owner either has them all or refuses with `input_unavailable` |

So a query that names such an owner's table still times out at `submit`.

For withdrawn reviews, closing one record per contract would hide the contract for good, although
`start_run` may propose it again. Review records are therefore per run. The withdrawal is a hint: if it
is lost, or overtakes the proposal, the entry stays until the contract expires.

## Left as it is

- A run stays `ready` after a revocation or expiry, because its outcome is decided once. The fetch is refused.
- A postcondition that is NULL refuses, so `max(total) < 1e9` refuses an empty result.
- `INTEGER` at one owner and `BIGINT` at another is an error that names both, not a silent widening.

## Installation

`tests/installation/check.sh /usr/bin/python3` installs a wheel and a git URL without extras, and runs
the demo from each as `nobody`: both passed on Python 3.11.2, in 65 s together. The demo also passed on
3.12.1 and 3.13.0, and the query comparison on 3.13.0 without NumPy or pandas.
