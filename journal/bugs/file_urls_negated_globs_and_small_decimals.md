# File URLs, `[^1]` and small decimals in files

- **Found by:** a model-run check of the clients' fixes.
- **Symptom:** A directory as `file://` raised `FileNotFoundError`. The glob `a[^1].csv` selected `a1.csv`. A `DECIMAL(18,10)` zero was written as `0E-10`.
- **Cause:** Only some URLs reached the code that removes the scheme. `fnmatch` negates only with `!`. Arrow and Python write a decimal below 0.000001 with an exponent.
- **Fix:** Every `file://` URL is a file set, `[^` is `[!`, and the command line formats such decimals itself.
- **Cost:** A batch of a CSV column with such a decimal is converted in Python, and quoted.
- **Test:** `test_delta_directory_may_be_a_file_url`, `test_globs_select_alike_on_disk_through_links_and_on_s3` and `test_small_decimal_has_no_exponent`
