# An inbox of over 1,000 contracts could lack the latest

- **Found by:** a model-run review of the known issues.
- **Symptom:** A node that had missed a review listed the inbox without it.
- **Cause:** A long inbox is read from the local replica.
- **Fix:** That replica catches up first, as for a revocation's preview. If it cannot, a majority is read.
- **Cost:** One pull from the peers per page of a long inbox.
- **Test:** `test_long_inbox_lists_a_contract_that_the_node_has_missed`
