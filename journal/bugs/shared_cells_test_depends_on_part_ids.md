# A test of shared cells depended on random part ids

- **Found by:** CI, twice.
- **Symptom:** `tests/integration/escrow/test_shared_cells.py` failed intermittently. After the cells on two escrow nodes were damaged, the
  released bytes rose by 45%, where the test asserts over 50%.
- **Cause:** Random part ids decide each part's escrow node. The test damaged only the first owner's cells, and that owner could have
  just one small part on the two other nodes.
- **Fix:** `b0e3a20` damages both owners' cells, and requires cells on both other nodes. The threshold is unchanged.
- **Cost:** None in the product.
- **Test:** `test_single_job_reads_the_cells_of_other_nodes_unless_they_are_damaged`.
- **Failed attempts:** `8981fd2` only made each node the home of a part of either owner, not of the owner whose cells were damaged.
