# A result that attached a refused user's run was still delivered

- **Found by:** a model-run test of consent.
- **Symptom:** An owner's new rule rejected the user who had started a further run of a colleague's contract. That run read `ready` until a fetch, and a result that attached it was delivered.
- **Cause:** Only the permit of the run itself checked its user. Origins and previews of deliveries knew contracts, and no runs.
- **Fix:** `check_lineage_users` checks the user of each run that the contract or one of its origins attaches, for permits and for statuses. `PreviewDeliveries` names its runs.
- **Cost:** One ledger read per permit for each attached run whose contract has other recipients at its requester. A status reads the ledger only for a run that a colleague has started.
- **Test:** `test_rules_see_the_user_of_an_attached_run`
- **Remains:** A saved step names the contract that computed it, and no run, so its reuse does not check that run's user.
