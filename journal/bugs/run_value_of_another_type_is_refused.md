# A standing contract refused a value of another type than its default

- **Found by:** a model-run test of the clients.
- **Symptom:** With the default `[1000000001]`, a run with an id above 2^31 was refused as exceeding the flows. So was a timestamp for a date.
- **Cause:** A value has the narrowest type that holds it. The plan's filter then has other casts, or its result other types, and containment compares text.
- **Fix:** Such a child states the flows of its own types. Each approver accepts them only if they equal the parent's without casts and [the widths of integer results](retyped_result_hides_rounded_bound.md). A column's cast may change only among numbers or among times.
- **Cost:** One more signature for such a run. An approver of release 0.6.0 still refuses it.
- **Test:** `tests/unit/policy/test_retyped_flows.py`, `tests/integration/api/test_known_issues.py`
- **Rejected:** The widest type for every run parameter: it changes result types, and release 0.6.0 refuses such values as not canonical.
- **Still refused, with the two types named:** A value that changes what leaves. A float in a decimal sum releases rows instead of partial sums. A number makes a text column match `007` and `7`.
  With a null default, the approved filter reads `code = NULL`, which does not show the parameter.
  Even `(NULL IS NULL) OR (code = NULL)`, which approves all ids, would then tell which have a given code, so accepting the value would exceed the approved flow.
  Showing the parameter in new contracts needs a new contract version, since an approver of 0.6.0 plans NULL there. A typed default works: `$code = '' OR code = $code`.
