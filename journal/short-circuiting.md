# Short-circuiting

## The problem

A run that is going to be refused should cost as little as possible, and above all should release
nothing. The contract paper's code polls every 2 s and kills a function that has read outside its
contract. With 25 owners, most refusals are known long before any function runs.

## Where a run stops

| Cause | Earliest point | Mechanism |
|---|---|---|
| SQL, type or catalog error | Before the proposal | The gateway plans against the catalogs |
| The requester's own member says no | Before any other member sees it | It approves first |
| Rejection, column limit, run limit | First such answer | The other requests are cancelled, and open reviews are withdrawn |
| Precondition | Before any release | The owner counts rows before it grants its permit, and a release needs all permits |
| Revocation, cancellation | At once | The permit's issuer stops the attempt, which resets streams and kills the worker |
| Read outside the contract | At that read | The function's thread never returns from the read, so there is nothing to catch |
| Row limit | While the result is written | The writer counts rows |
| Step already saved | Before any release | The reuse plan omits its fragments; see [reuse.md](reuse.md) |

Preconditions could have been counted during the release scan, which would save one scan. They are
not, because 24 other owners would already have sent their rows when the last count failed.

## What it saves

`python -m bench.short_circuit`: a non-selective self-join over four of five banks that hold 22.7
million rows, 3 nodes per bank, cases alternating, medians of 3. The 32-core machine had a load
average of 39 to 48 from other work. CPU is summed over all nodes and workers, until 2 s after the
outcome.

| Outcome | Seconds | CPU seconds (worst) | Released |
|---|---|---|---|
| Complete run | 2.7 | 12.7 (12.8) | 818 MB |
| Failed postcondition, which cannot be known earlier | 3.4 | 11.3 (12.7) | 818 MB |
| Rejection by one owner's rule | 0.12 | 0.07 (0.17) | 0 |
| Failed precondition | 0.21 | 0.48 (0.48) | 0 |
| Cancellation after 0.3 s | 0.43 | 2.9 (3.6) | 393 MB |
| Revocation after 0.3 s | 0.52 | 3.0 (3.0) | 259 MB |

A rejection costs 0.6% of the run, and a failed precondition 4%. A read outside the contract was not
timed: it is detected only after the inputs are staged, so it saves the function's time and no bytes.
