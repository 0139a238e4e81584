# A comment disabled a `reject` rule

- **Found by:** a model-run test of the policy fixes.
- **Symptom:** Under a rule that rejects `id in [6, 7]` with comments such as `// the CEO's account`, the parameter `"07"` delivered account 7's balance.
- **Cause:** The search for a parameter's other readings scans the rule's text. A quote, `&&` or `)` in a comment hid the literals after it. A current hash in a comment likewise lifted the restriction of an outdated one.
- **Fix:** Comments are removed once, before the evaluation and every search of the text.
- **Cost:** One regular expression per evaluated rule, not timed.
- **Test:** `tests/unit/policy/test_comments.py`
- **Failed attempts:** The first fix missed the test for whether a rule selects by hash, and that test took any rule with only other hashes for an exclusion, even beside `startsWith`. A model-run test found both. A regular expression for a comparison with another hash then missed `in [...]` and swapped operands. The test now reads the syntax tree. Moving the search to the syntax tree would also work, but the tree's decoder keeps no numbers.
