# The requester's table changed what a template computes

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** The requester loaded `consents` without `status`. A template's unqualified `status` then bound to the outer
  table, and selected customers who had withdrawn.
- **Cause:** `alliance.<table>` has only the owners' common columns, and the hash covers only the text.
- **Fix:** Before an approval by hash, the owner plans again with its omitted columns that the SQL may name. If that plan
  uses one, an officer reviews the contract.
- **Cost:** One more read of the catalog for each such approval, and one more plan if a named column is omitted; not
  measured.
- **Test:** `tests/integration/consent/test_template_bindings.py`
- **Failed attempts:** None.
