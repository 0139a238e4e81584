# A `(str, Enum)` parameter was bound as the name of its member

- **Found by:** a model-run test of the clients.
- **Symptom:** A filter on `Channel.WIRE` matched no row.
- **Cause:** `str` calls the subclass's `__str__`.
- **Fix:** Parameters, text fields, revocation scopes and query parameters use the string's own characters.
- **Cost:** None.
- **Test:** `tests/unit/contracts/test_written_values.py::test_member_of_a_string_enum_is_its_text`
- **Failed attempts:** None.
