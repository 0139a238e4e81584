# After about 25,000 received runs, a search always omitted that requester

- **Found by:** a model-run test of the clients.
- **Symptom:** A recipient's search found nothing, and named the healthy requester in `unavailable_members`.
- **Cause:** One request read every run until it had enough matches, within a timeout of 3 s. A retry started again.
- **Fix:** A request reads at most 1,000 runs of each index, and returns a cursor. The gateway follows each member's cursors for 2 s, and then returns what all have searched,
  with a `next_cursor`. A member's own runs use the same scan. The client already followed cursors, and the console now fills its page.
- **Cost:** A search of a long history takes several HTTP requests: 3.4 to 4.0 s for 30,000 runs, on a busy machine.
  A page ends only at a run that the recipient may see, whatever the search text. So behind tens of thousands of consecutive unapproved runs, the requester reads as unavailable.
  A page's length lets the recipient's member estimate the number of such runs, which the guarantees state. With a node of 0.6.0 on either side, the old limit remains.
- **Test:** `tests/simulation/alliance/test_run_searches.py`
- **Failed attempts:** The first version could end a page at a match that the recipient may not see, which would have revealed that its title matches.
  The second ended it at the 1,000th run without its id, which showed the submission time of a run that the requester's member had not approved.
