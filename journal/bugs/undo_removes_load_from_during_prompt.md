# `table undo` removed a load that completed during its prompt

- **Found by:** a model-run test of the command line.
- **Symptom:** Without a load id, the command undid a load that its user had not seen.
- **Cause:** It looked up the latest load after the confirmation. Likewise, `policy apply` read its file again after the
  prompt.
- **Fix:** Both resolve their subject before the prompt, which names the load. The other prompts confirm only their
  arguments, or already send the version that they showed.
- **Cost:** None expected; not measured.
- **Test:** `tests/integration/api/test_stale_commands.py::test_undo_removes_the_load_that_its_prompt_names`
- **Failed attempts:** None.
