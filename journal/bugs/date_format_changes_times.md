# `--date-format` rounded fractions, dropped hours and guessed zones

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** 23:59:59.9999999 became the next day, `%H` alone gave a `DATE`, and BST was UTC+6.
- **Cause:** Nanoseconds were cast to microseconds, only `%M` counted as a time, and ICU resolved abbreviations.
- **Fix:** A longer fraction is refused, every time specifier counts, and `%Z` accepts only UTC, GMT and Area/City with
  a local time that occurs once.
- **Cost:** A file with zone abbreviations must be exported again.
- **Test:** `tests/unit/loading/test_exact_values.py::test_text_that_its_type_would_change_is_refused`
- **Failed attempts:** The first fix refused `%z %Z` and fractions without a point, and missed that ICU drops the
  minutes of UTC+05:30. A model-run test of it found both.
