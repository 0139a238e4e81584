# An unnamed subquery column had the name of a rewritten call

- **Found by:** generated queries (seeds 410011336 and 410013081).
- **Symptom:** The column's name had `arg_min_null` and a struct in place of the author's `arg_min_nulls_last`.
- **Cause:** The rewrite pinned no name for an item with a star, even one inside its subquery, such as `ORDER BY ALL`.
- **Fix:** Only a star outside the item's subqueries counts.
- **Cost:** None.
- **Test:** `tests/differential/test_regressions.py::test_query_matches_the_pooled_database[unnamed_subquery_with_a_star_and_a_replaced_call]`
- **Failed attempts:** None.
