# The requester's own table rebound a template's name

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** After the requester dropped `id`, `id IN (SELECT id FROM bank_01.watch)` selected every customer. An
  added `status` took over the owner's filter. Other forms delivered salaries in place of bands.
- **Cause:** Only `alliance.` tables were planned again, an ambiguous second plan approved, and any changed output
  counted as `*`.
- **Fix:** The owner also plans with each unqualified own name added to, or dropped from, the tables of the requester
  and the recipients. An ambiguous name goes to review. Still open: an added column can take over a name whose own
  column the SQL also joins on, since column uses do not tell that from `id IN (SELECT id ...)`. A hash of the bindings
  would, but changes stored hashes.
- **Cost:** Such templates need qualified names, also if no table changed. One more plan per candidate name; not
  measured.
- **Test:** `tests/integration/consent/test_template_bindings.py`. For the open form, see
  `added_column_rebinds_template_name.md`.
- **Failed attempts:** None.
