# A null or an empty list passed `max_items`

- **Found by:** a model-run test of consent.
- **Symptom:** A template for `$ids IS NULL OR account_id IN $ids` with `max_items: 3` approved `ids: null`, which returned all 98 customers.
- **Cause:** The checks for evading values ran only under `values`, `min` or `max`.
- **Fix:** Any limit enables them, in templates and in `run_parameters`. A null item is refused too. A standing contract may still have such a default, which its approvers see, so stored contracts stay valid.
- **Cost:** More reviews.
- **Test:** `tests/unit/policy/test_unreviewed_values.py::test_every_kind_of_limit_refuses_a_value_that_can_evade_it`
- **Failed attempts:** None.
