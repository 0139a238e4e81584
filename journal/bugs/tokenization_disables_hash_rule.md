# Another owner's `tokenize` disabled a rule that restricts by hash

- **Found by:** a model-run test of consent.
- **Symptom:** A rejected query was approved by a later rule once another owner tokenized one of its columns.
- **Cause:** The tokenized columns are part of the prefix by which a rule recognizes the same SQL.
- **Fix:** Hashes are unchanged. The prefix is also computed without tokens, for the 512 nearest subsets of the tokenized columns, and for the 512 nearest sets of the columns that are read. The conditions of a template with such a hash bind officers, also after a schema change.
- **Cost:** Up to 1,025 digests for each new SQL under a rule with a hash. With over 9 columns, a hash that was written under distant, non-empty tokens may go unrecognized. A requester gains nothing by that, since any edit of the SQL changes the hash.
- **Test:** `tests/unit/policy/test_tokenized_hashes.py`
- **Failed attempts:** Moving the tokens out of the prefix was rejected without a trial. It needs no search for new hashes, but stored ones still do, and a node of 0.6.0 would ignore a `reject` rule with a new hash.
