# A digit-only parameter matched other accounts

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** `--param account=47110815` with `WHERE account = $account` on a text column also delivered the account `0047110815`. 0.6.0 has this bug.
- **Cause:** YAML infers a number, and DuckDB then converts the column. Only attached numbers were traced to such a conversion.
- **Fix:** `planner/frontend/attached_numbers.py` also traces number parameters, through `VALUES`, table functions, lambdas and sampled arguments.
  A new contract, or a requested run of a standing one, is refused with the remedy. Approved contracts and scheduled windows still run.
- **Cost:** A program that passes an `int` for a text column is refused too. A draft with a number parameter is searched for casts once per shape.
- **Test:** `tests/unit/planner/test_attached_numbers.py::test_conversion_of_text_to_match_a_parameter_is_refused_in_a_draft`
- **Failed attempts:** Rejected without building it: accepting a number that a program passed explicitly. The client resolves YAML before it sends a draft,
  and JSON has the same digits for both, so it would need a new field in the request.
