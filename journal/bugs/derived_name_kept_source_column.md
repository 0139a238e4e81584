# `--derive "card = right(card, 4)"` kept the full values

- **Found by:** a model-run test of the clients.
- **Symptom:** The table had the source's `card`, and the derived values in a further column `"card "`. A name that was spelled as in the header, such as `Card No.`, also added a column.
- **Cause:** The options kept the spaces around `=`, and a derived name was matched only by its lower case, unlike the names of the other options.
- **Fix:** A derived name is looked up like those. It replaces the column that has its name or header apart from case and outer spaces, and is refused if it differs from a normalized CSV header only in punctuation.
  New names, also those of `rename`, lose their outer spaces.
- **Cost:** Deriving `card-no` beside the header `Card No.` now needs another name.
- **Test:** `tests/unit/loading/test_derived_names.py`
- **Failed attempts:** The first fix refused every name that differed only in punctuation. A model-run test found that this broke deriving `order_date` from a frame's `Order Date`.
