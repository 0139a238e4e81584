# Simultaneous key rotations saturated every ledger

- **Found by:** a model-run test of aged alliances.
- **Symptom:** 24 members of 5 nodes on 2 cores rotated 1.5 s apart. 23 commands failed, and after 157 s and 11 GiB of writes the
  nodes had not converged.
- **Cause:** Every announcement, retry and poll of the command proposed a roster version with all documents, and each loser wrote
  the winner's again.
- **Fix:** A document that is already recorded writes nothing. A node runs one adoption at a time, and the announcements that
  arrive meanwhile share the next. After three versions within 0.2 s per member (6 s at most), that batch waits, unless it revokes
  a node. Announcements prefer node 0, so that they meet in one batch.
- **Cost:** In a burst, a confirmation takes up to 6 s longer. The case now converged after 47 s with 3.2 GiB of writes and 28
  versions, and all commands exited with 0. A version still stores all documents, since 0.6.0 must read it.
- **Test:** `tests/simulation/membership/test_documents.py::test_concurrent_announcements_share_few_roster_versions`
- **Failed attempts:** With batches for peers' documents only, it converged after 65 s with 4.2 GiB, but 13 commands failed. Their
  own document competed with the batch at another node, and each poll stored the roster in a request record and an intent.
