# Omitting a recipient showed whether it had rows

- **Found by:** a model-run test of the policy fixes.
- **Symptom:** Under a template, the run was refused exactly if an omitted bank had a row, and bisecting a parameter gave its balance.
- **Cause:** A row for no recipient refused the run, and the hash omits `recipients`.
- **Fix:** A permit that rests on a hash lists the roster's other members, and the escrow leaves their rows out. NULL and any other value still refuse the run, so a misspelled name loses nothing silently.
- **Cost:** An optional field in permits and task graphs. An escrow of 0.6.0 still refuses such a run. Under a template, a forgotten recipient causes no error.
- **Test:** `tests/integration/consent/test_condition_warnings.py`
- **Failed attempts:** Both were rejected without a trial. Reviewing each template that does not fix its recipients would stop most partitioned templates. Leaving rows out under every approval would remove a useful error where the requester chooses the SQL anyway.
