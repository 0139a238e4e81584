# A forked child crashed at exit

- **Found by:** a model-run test of the clients.
- **Symptom:** It died of SIGSEGV without having used the client.
- **Cause:** The client's name lookups started libuv's thread pool, whose destructor joined the parent's threads.
- **Fix:** The lookups run on Python threads.
- **Cost:** One thread start per connection.
- **Test:** `tests/unit/api/test_client_liveness.py::test_forked_child_exits_normally_and_leaves_the_client_usable`
- **Failed attempts:** Keeping the child from destroying the inherited loop and connections changed nothing.
