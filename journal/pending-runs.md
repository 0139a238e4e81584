# Thousands of pending runs

## The problem

With 9,500 runs waiting for an officer, an idle alliance of 9 nodes used 93% of a core. Each run asked its
approver every 30 s, which is a signature check and two quorum reads. Each of the requester's nodes also reread
all open runs every 2 s, to find those without a driver. At 10,000 open runs a node refused every analyst.

## Options

| Option | Verdict |
|---|---|
| A longer backoff | Only an officer's decision and some revocations send a hint, and hints can be lost. A new policy would take effect an hour late. Not built |
| One version number per approver | Every decision would make all 9,500 runs ask again. Not built |
| Each approver's node keeps a short list of changes per requester, in memory | Chosen. Closed and revoked reviews are listed by contract. A policy, a roster change, a restart or an overflow means "all" |

A few runs poll as before. Past 60 polls at once or 2 a second, runs are suspended, and their node asks each
approver for its changes every 2 s. Runs resume at 200 a second, those of analysts with few runs first. A
suspended run still polls, after 30 s plus 4 s per suspended run, in case a cause is not listed. The list only
prompts a request, so it authorizes nothing.

Open runs are now tracked by ledger listeners, grouped by gateway. A node that has 10,000 still admits analysts
who have fewer than 100, up to 20,000.

## Measurements

`python -m bench.runaways pending --idle-seconds 40`, from 15 s after the last submission. One run each, on a
shared 32-core machine at load 15 to 35.

| Version | CPU time of all 9 nodes |
|---|---|
| 0.3.0 | 93% of a core |
| Suspension, with 2 polls a second still allowed beside it | 5.8% |
| No run polls by itself while any is suspended, and a quarter of the fallback rate | 3.8% |
| The same with one pending run, over 20 s | 0.2% |

A profile attributes most of the rest to each run's expiry check, once a minute, and to the passes over all
drivers and suspensions every 2 s.
