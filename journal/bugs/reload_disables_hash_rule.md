# A reload disabled a `reject` rule for a template hash

- **Found by:** a model-run test of the fixes to consent and retention.
- **Symptom:** After the owner's reload changed `DECIMAL(18,2)` to `DECIMAL(18,3)`, a `reject` rule with
  `contract.template_hash == "..."` no longer matched, and a later rule approved the contract. No release had this bug.
- **Cause:** The hash [covers the columns](unhashed_type_changes_template.md). A mismatch is safe for an approval, but not
  for a restriction.
- **Fix:** If a rule has a hash of the same SQL with other columns, `_evaluate_when` in `policy/evaluation.py` also
  evaluates it with the current hash in its place. If the results differ, a `reject` rule rejects, and another rule sends
  the contract to review under its conditions. An `approve` rule without conditions that no longer matches is skipped.
- **Cost:** Such contracts need an officer until that rule also lists the new hash.
- **Test:** `tests/unit/policy/test_outdated_hashes.py`, `tests/integration/consent/test_hash_rules.py`
- **Failed attempts:** None.
