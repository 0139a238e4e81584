# Webhooks, evictions and usage

## Delivering each event at least once

| Option | Verdict |
|---|---|
| Each node derives a notification when its replica stores the change | Rejected: if all nodes crash between the two writes, the event is lost |
| A cursor over the audit trail | Rejected: a record can arrive after later ones, and a run's outcome is not in the trail |
| **An outbox record in the same ledger write as the change** | Chosen. Without a webhook it costs one local query |

Only the chosen one was built. A run's notification is written before its outcome is decided, so the sender reads the outcome to choose between
`run_ready` and `run_refused`. One node sends at once, and the others after 5 s each, which needs no failure detector and can repeat a message.

## Usage

A month at a hot owner has millions of records, too many for one request. So pages cover parts of the period, and every total is additive.
That is why the report counts approvals and releases, but not distinct runs.

## Evictions

The copies of an eviction request decide one audit record that names the objects, so a late copy cannot delete a later result.
