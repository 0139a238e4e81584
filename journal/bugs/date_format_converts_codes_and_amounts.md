# `--date-format` converted sort codes and amounts

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** Under `%d-%m-%y`, the sort code `20-01-15` became a date. Under `%Y.%m`, so did the amount `5000.10`.
- **Cause:** Every undeclared column was tested against the format, and any year from 1000 was accepted.
- **Fix:** For a format that codes or numbers can fit, one scan of all text columns precedes the mapping. A column holds
  dates by its type, its name or its form, or if no other column fits. It is refused if it fits otherwise, and ignores
  the format if most values do not fit with a plausible year.
- **Cost:** One more scan for such formats. Two undeclared date columns without a date's name, in such a format, need
  `--type`. A code that is the only column to fit the format is still taken for the date.
- **Test:** `tests/unit/loading/test_option_scope.py::test_code_that_fits_the_date_format_needs_a_type`,
  `tests/unit/loading/test_option_scope.py::test_amounts_that_fit_the_date_format_stay_numbers`
- **Failed attempts:**
  A model-run test of the first fix found that it refused a declared `DECIMAL`, let a date's name waive the plausible
  year, ignored derived dates, and read periods beside `2999.12` as numbers.
