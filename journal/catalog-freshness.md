# Planning with an outdated catalog

## The problem

After an acknowledged reload that added a column, `SELECT *` returned the new rows without it if the owner
was paused for 3 s. The gateway had received the invalidation, but kept the old copy as a fallback after 1 s.

The reasoning had been that an outdated copy can only cause a refusal, since owners compare a contract with
their tables. They compared only the *declared* columns. An added column also changes stars, NATURAL joins,
and a name that was bound to an alias or an outer query. Dropping an invalidated copy is not enough either:
the invalidation is lost when the owner's node restarts or cannot reach the gateway, and none is sent for a
copy that is older than 30 s.

## Options

| Option | Verdict |
|---|---|
| Fetch every catalog at every submission | A round trip and 3 calls per owner for every run, and no submission while an owner is down |
| Acknowledge a load only when every copy is dropped or expired | One paused gateway delays a load by 30 s, and a result would depend on clocks |
| Owners require the declared columns to equal their own | `alliance.<table>` declares the columns that all owners share, so an owner cannot tell an outdated list from a correct one |
| The contract carries a digest of each owner's columns | Chosen as the guarantee. On a mismatch the owner plans again with its columns, and refuses only if the result columns or column uses differ |
| Fetch again only for a star or a NATURAL join | Chosen too, so that the common case is right instead of refused. Other queries keep the cache |

The owner checks until it has decided the contract. Later runs return the approved columns, as the flows say.
