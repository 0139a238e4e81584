# A search's duration disclosed the title of an unapproved run

- **Found by:** a model-run test of the consent fixes. 0.6.0 has it too.
- **Symptom:** A recipient's searches all returned nothing, but a match took 4.9 ms instead of 4.1 ms. 600 searches per letter recovered the title.
- **Cause:** The scan matched the text first, and fetched the report of each match, with a majority read, before it tested the visibility.
- **Fix:** The scan selects the visible runs from the member's decisions and stored outcomes, and matches only those. The same measurement now guesses random letters, 0.03 ms apart or less.
- **Cost:** A search reads the decision of each scanned run, and asks a majority once per page if one is undecided (not timed). An unfinished run whose approval has just ended is unlisted until its outcome is stored.
- **Test:** `test_search_neither_matches_nor_reports_an_unapproved_run` in `tests/simulation/alliance/test_run_searches.py`
