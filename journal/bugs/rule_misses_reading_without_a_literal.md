# A rule missed each reading that equals none of its literals

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** A protected row was delivered under `startsWith('411111')` with `"04111111111111111"`, `== 0x2a` or `== 40 + 2` with `"42"`, `== true` with 1.0,
  a text of 20 digits with the same decimal, `== 0.1` with `"0.100000001"` on a `FLOAT`, `== 'DE'` with `"xDEx"` under `IN $p`, and
  `> '…10:00:00Z'` with 10:00:00.5. 0.6.0 has this bug.
- **Cause:** Readings were the literals that patterns found in the rule's text, so any other spelling of the rule had none.
- **Fix:** `policy/comparisons.py` finds in the syntax tree whether a parameter is compared with numbers, text or Booleans. `policy/typed_readings.py`
  converts the value itself to those, as the types of the SQL's columns would, and adds a reading where text sorts otherwise than its time or number.
  Two parameters that a rule compares with each other are also compared as numbers.
  If a reading changes the outcome, the contract goes to review, and a run that no officer sees is refused. Decimals stay exact until CEL receives them.
- **Cost:** CPU time per evaluation of one rule: 0.25 to 0.45 ms for a scalar, and 21 to 88 ms for a list of 5,000 integers (means of 20, on a busy machine).
  Digits with leading zeros go to review under a pattern or a length that needs them, if [the SQL converts them](guessed_parameter_types_misjudge_rules.md).
- **Test:** `tests/unit/policy/test_typed_readings.py`, which first checks in DuckDB that each value selects the row
- **Failed attempts:** Rejected without building them: converting to every type sends 42 to review under `== 42`, since `"42"` differs; and dropping leading zeros
  whatever the column's type sends every such account to review under `matches('^[0-9]{10}$')`.
- **Not covered:** SQL that computes with a parameter needs a review, as before.
