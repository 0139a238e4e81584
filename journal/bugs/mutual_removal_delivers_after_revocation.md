# If two members removed each other, a whole result was delivered after an acknowledged revocation

- **Found by:** a model-run test of races between requests.
- **Symptom:** The recipient's member removed the owner, refused its request to stop, and delivered 54 MB.
- **Cause:** A removal stopped only the attempts whose streams end at the removed member.
- **Fix:** Each node also stops every attempt and release under a permit of a member that leaves its roster.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_member_stops_a_download_under_the_permit_of_one_that_it_removes`
- **Failed attempts:** None.
