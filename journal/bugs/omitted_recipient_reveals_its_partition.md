# Omitting a recipient showed whether it had rows

- **Found by:** a model-run test of the policy fixes.
- **Symptom:** Under a template, the run was refused exactly if an omitted bank had a row, and bisecting a parameter gave its balance.
- **Cause:** A row for no recipient refused the run, and the hash omits `recipients`.
- **Fix:** An owner whose permit rests on a hash lists the roster's other members in its reply, and the escrow leaves their rows out. NULL and any other value still refuse the run, so a misspelled name loses nothing silently.
- **Cost:** An optional field in that reply and in task graphs. An escrow of 0.6.0 still refuses such a run. Under a template, a forgotten recipient causes no error.
- **Test:** `tests/integration/consent/test_condition_warnings.py`
- **Failed attempts:** The list was first a field of the signed permit, which made each node of 0.6.0 refuse the permit, and so the run. It also first applied to a non-owner's template and to a rule that only excludes other hashes, where it dropped rows and protected nothing. A model-run test found both. Two designs were rejected without a trial. Reviewing each template that does not fix its recipients would stop most partitioned templates. Leaving rows out under every approval would remove a useful error where the requester chooses the SQL anyway.
