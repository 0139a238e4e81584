# Small loads took the last free space of a nearly full node

- **Found by:** a model-run test of the fix that made every writer check the reserve.
- **Symptom:** One node of three had 30 MiB free. Appends of 0.8 MiB continued, as documented, but their parts filled that node's disk.
- **Cause:** The check of the load ignored the node, as if it were down, but the node still accepted and fetched each part.
- **Fix:** Below 64 MiB, a node stores no copy of a part, and sends a client's small write to another node. It fetches the parts once it has space.
- **Cost:** Each copy of a small part reads the free space once. A node below 64 MiB does not repair a corrupt part either.
- **Test:** `test_small_loads_write_no_part_to_a_full_disk_until_it_has_space` in `tests/simulation/tables/test_disk_reserve.py`
