# A new contract read a replaced table with its former column type

- **Found by:** a model-run test of reuse.
- **Symptom:** An integer id was read as '4711.0', and a join found nothing.
- **Cause:** The owner's check accepted any planned type that held its values.
- **Fix:** A contract also has a digest of the types that it reads at each owner. If they have changed, they must equal
  the planned ones.
- **Cost:** 16 more bytes per owner in a contract. Such a run is refused, and has to be submitted again.
- **Test:**
  `tests/integration/consent/test_catalog_changes.py::test_owner_refuses_an_outdated_type_that_holds_the_new_values`
- **Failed attempts:** None.
