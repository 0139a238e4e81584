# The fault checker took a release for a copy of cells

- **Found by:** a model-run fault run (`--duration 200 --seed 11 --rate 3 --wave 60` on 44f9cf7).
- **Symptom:** P1 was invalid for one transfer of 2,297 bytes between two nodes of a bank.
- **Cause:** The bank was owner and escrow. One node sent another a logged release (1,111 bytes) and then two copies of cells, one for
  each of two releases of keys. The checker classified transfers greedily, counted the release as the first copy, and had nothing left for the second.
  The nodes were right.
- **Fix:** Releases and fetches within an escrow take part in one maximum matching, each with its size and interval.
- **Cost:** None to the product.
- **Test:** `tests/faults/test_checker.py::test_permitted_history_is_valid[release_and_cell_copy_between_two_nodes]`
- **Failed attempts:** None.
