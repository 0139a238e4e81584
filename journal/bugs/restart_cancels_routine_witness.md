# A rolling restart within a minute cancelled the routine witness

- **Found by:** a model-run test of races between requests.
- **Symptom:** A later rollback lost a load without a hold.
- **Cause:** The timer was only in memory.
- **Fix:** Each node sends a witness 10 to 50 s after it starts, unless another has. A witness that no peer stored is repeated.
- **Cost:** Up to one witness per restart.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_change_is_witnessed_despite`
- **Failed attempts:** None.
