# An export lacked the keys of a member whose rotations the exporter had missed

- **Found by:** a model-run test of exports after many rotations.
- **Symptom:** The exporter was stopped during 41 rotations of another member. Its intact export then failed with an invalid signature.
- **Cause:** Only a document of over 100 keys was kept for exports. The exporter had one of 10, and next one that had dropped them.
- **Fix:** A document is also kept if the next known one lacks a key of it.
- **Cost:** One more document in an export for each such gap.
- **Test:** `test_export_verifies_with_a_key_that_neither_the_file_nor_the_latest_document_lists`, with `misses_versions`
