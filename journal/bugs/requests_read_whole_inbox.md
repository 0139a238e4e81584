# Listings and revocations read the whole inbox, and all earlier escrow uses

- **Found by:** model-run tests of limits and of a year's history.
- **Symptom:** With 4,000 pending contracts, one listing blocked a member's nodes. With 6,000, only 14 to 45 of 200 concurrent revocations were
  acknowledged in 30 s. After a year with 39 escrows, one revocation cost 10 to 20 s of CPU time a minute later. A contract's seventh batch
  of 300 runs cost seven times its first.
- **Cause and fix:**

  | Request | Read | Reads now |
  |---|---|---|
  | The state of a withdrawn contract | All open reviews | That contract's reviews. A page is described in batches of 50 |
  | A page of the inbox | All open reviews | An index in memory, which listeners keep current |
  | A revocation's report | All open reviews, at every replica | One contract's reviews. Another scope has no report beyond 1,000 reviews, and four scan at once |
  | The check of a scope's name, before the revocation's record | All approvals and reviews, up to five times | One index record |
  | The list of escrows | One record per escrow and day, ever | The last record of each current or former member |
  | A revocation's effect on pending runs | Each asked again | Only those with that scope ask |
  | A load's effect on waiting windows | Each asked again | Only the covered ones ask |
  | A run's slot | All earlier slots | Those that the node has not read yet |

  A ledger batch also counts the keys that its queries list as known.
- **Cost:** Two to four small index records with each approval and review, most of which are already stored. A purpose, table or rule counts as known
  until the end of the day on which its last contract expires. Until `upgrade finalize`, a node scans for contracts without index
  records when it starts, and before it refuses an unknown name.
- **Test:** `test_backlog_cost.py` counts rows at 1,100 and 11,000 reviews, approvals and escrow uses.
- **Failed attempts:** None. After its acknowledgment, the revocation of a broad scope still reads all unexpired approvals in pages, two at a time.
