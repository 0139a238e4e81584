# From the 16th rotation on, no key change succeeded

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** `rotate-keys` and `revoke-node` of five nodes failed with the API's limit of 256 KB.
- **Cause:** One request had a copy of the document for every key that the node ever had.
- **Fix:** The command sends four keys at a time, latest first, until the node can open one. Nodes of 0.6.0 accept that. `audit
  verify` also keeps the keys of the member file beside those of a later document.
- **Cost:** Up to 10 requests for a five-node member's oldest backup. A key that is in neither the file nor the latest 200 still
  needs a file from its time.
- **Test:** `tests/unit/node/test_document_versions.py::test_rotations_continue_beyond_the_key_limit`
- **Failed attempts:** None.
