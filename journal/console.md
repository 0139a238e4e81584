# Web console

## Problem

Officers, analysts and auditors need a browser interface from every node, with no build step and no
outside assets. Much of what it shows was written by another member. Results are Arrow streams, and the
node process must not import Arrow.

## Where results are decoded

| Option | Assessment |
|---|---|
| Convert to CSV or JSON in an engine worker | Not built. The worker's buffers would be a second path that a revocation has to stop, and the delivery's "same bytes at every fetch" would need one variant per format |
| Decode on the page's thread | The first version. Replaced because converting a large result to CSV takes seconds (below), all of them on that thread |
| Decode in a web worker, message by message | Chosen. The node relays the same bytes as for any client |

The decoder is Flechette: one 189 KB module with no imports, and options for exact 64-bit integers,
decimals and timestamps. Apache Arrow JS was not tried. Flechette accepts only whole IPC messages, so
`results/messages.js` finds their boundaries. That allows a preview that stops after 32 MB, and a CSV
conversion that holds one batch at a time.

Four columns (BIGINT, DECIMAL, TIMESTAMP, VARCHAR), loopback, one run each on a busy shared machine:

| Rows | Arrow size | First rows shown | Arrow download | CSV download | Longest stall of the page |
|--:|--:|--:|--:|--:|--:|
| 500,000 | 23 MB | 0.85 s | 0.5 s | 3.9 s | 51 ms |
| 5,000,000 | 234 MB | 0.89 s | 2.3 s | 38 s | 62 ms |

A download does not reuse the preview's bytes. It is a new delivery, so that a tab that was left open
cannot save a file after a revocation, and each saved file has an audit record.

## Other decisions

- **Text stays text by construction.** Elements come from one builder, and the Content-Security-Policy
  requires Trusted Types with a single policy, for the worker's URL. Bidirectional overrides are shown as
  escapes, because they could reorder the SQL that an officer reads.
- **25 owners.** One box for each owner would be several screens high. Owners with equal flows share one
  box, and the local member always has its own. With the mule example, 25 owners take 690 px.
- **Parameters are YAML, sent unchanged.** A form would pass them through JavaScript numbers and round
  64-bit account numbers. The policy editor receives YAML from the node for the same reason.
- **A token in a link does not sign in.** It counts only if the same tab started single sign-on; the link
  from `consentry console --with-token` merely fills in the form.

## What failed

- An interval of 3,000 hours broke the whole table: Flechette converts an interval's nanoseconds to a
  double and throws beyond 2^53. The console overrides that one accessor.
- The sign-out test never saw the revocation's response. Sign-out cleared the token first, so another
  request could get a 401 and reload the page. It passes since that reload is suppressed.
- Sign-in needed a majority, so the health page was unavailable exactly when a node had none. It now
  falls back to that page alone.
- The explanation grouped approvers by message. Each message names its member, so nothing was grouped.

axe-core reported no violation on 15 pages in each theme, with 25 members. No screen reader was tried.
