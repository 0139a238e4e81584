# A wrong clock, a failed sync, and a replacement that nobody could reach

## One node's clock

An idle escrow node that was 25 h ahead for a minute expired every stored result. An owner's node that was
2 h behind rejected every contract as dated in the future. About 40 places read the wall clock.

| Option | Assessment |
|---|---|
| Ask a majority before each final decision | A round trip in many places, and each new use of time could forget it. Record times, which order the audit trail, would stay wrong |
| Exchange clocks every few seconds | Idle traffic, and a window after each step |
| Correct `get_time` itself (kept) | No caller changes. Wall time minus monotonic time is constant unless the clock is set, so a step is seen at the very next read, and cancelled |

A node samples its peers at boot, after a step, and every 10 minutes: four small calls. Two wrong guesses:

- The first version served after 4 s without a sample. A node that boots with a wrong clock behind a bad
  network would then have used it. Recovery now waits for the sample.
- Each sample moved a correction by up to a round trip, which could reorder audit times. A sample now
  changes it only by what the round trip cannot explain.

The sweep of orphaned files compared file times, which the node's own clock stamps, with the member's time.
It now counts from the first sighting.

A member with one node could ask other members. That was not built: it would let them shift its expiry.

## A failed sync

The node stopped writing after a failed `fdatasync`, but its next start replayed the frame from the page
cache and chained later frames behind it. The start did sync the log, but Linux had marked the pages clean.
A reboot then lost the frame, and replay stopped before an acknowledged revocation. The simulated disk had
no page cache, so it could not show this.

| Option | Assessment |
|---|---|
| Drop the cached pages before reading | `posix_fadvise` is advisory. For blobs it would also evict what the next query reads |
| Write the bytes again, then sync (kept) | At most a few MiB per start. A torn rewrite changes nothing |

SQLite's WAL chains frames in the same way, and gets the same rewrite. By SQLite's description of the WAL,
a failed commit or checkpoint is repeated from its start, so the main file needs nothing. That was reasoned,
not tested on a failing device.

A blob was synced and then hashed from the page cache, so a retry after a failed sync counted a copy that was
not on disk. Deleting the file on failure could remove a last copy. Its modification time now marks a sync in
progress, and such a file is copied before it counts.

## Replacement while recovering

With one node dead and two restarted, recovery needs all nodes. A replacement at a new address needed a roster
change, which needed the ledger. Editing the roster without a quorum would need its own recovery rule. Instead
the replacement announces its address over its authenticated connection. A peer uses it only while the roster's
address does not answer and the new one does, since a restored directory may name an address that the node has left.
