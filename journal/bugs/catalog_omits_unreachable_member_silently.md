# The catalog silently omitted an unreachable member

- **Found by:** a model-run test of the clients.
- **Symptom:** `consentry catalog bank_02` printed an empty list. The console omitted that bank too.
- **Cause:** Nothing compared the replies with the requested members.
- **Fix:** The client's list has `unavailable_members`, which the command line and the console show.
- **Cost:** One more request, for the roster.
- **Test:** `tests/integration/consent/test_catalogs.py::test_catalog_list_names_the_members_that_did_not_answer`
- **Failed attempts:** None.
