# Two replacements at new addresses waited for each other after a power cut

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The member stayed down, so `roster add` could not record the addresses.
- **Cause:** Each announced its address only to the other's old one.
- **Fix:** A reply to an announcement lists all addresses that the callee knows. A recovering node tries those, and the
  ones that it was created with.
- **Cost:** None.
- **Test:** `tests/integration/operations/test_recovery.py::test_nodes_find_their_moved_peers`
- **Failed attempts:** None.
