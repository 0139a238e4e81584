# The console showed "No data" for a contract that attaches a bank's result

- **Found by:** a model-run review of the console.
- **Symptom:** An owner's officer opened a contract that attached a result of the bank's data. The page read "No data", and the list "Our tables: None".
- **Cause:** Both showed only the contract's own flows.
- **Fix:** `ContractInfo.attached_origins` has the origins that read a table of the member. The page links to each, and the list names their tables.
- **Cost:** None for a contract without attached runs.
- **Test:** `test_review_names_the_own_data_behind_an_attached_run`.
- **Failed attempts:** None.
