# The scam tutorial showed every bank the others' payees

- **Found by:** a model-run trial of the tutorials.
- **Symptom:** bank_02 could fetch all 308 receiving accounts with their totals.
- **Cause:** The partitioned contract attached the run `payees`, which therefore needed all banks as recipients.
- **Fix:** Only the analyst receives `payees`. The alerts come from one contract that joins the victims, the payments and the accounts. The notebook is the same.
- **Cost:** The second contract reads the payments again.
- **Test:** `tests/integration/analyses/test_tutorials.py`, `test_scam_case_shows_a_bank_only_its_own_accounts`.
