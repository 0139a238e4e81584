# A paused node of a member on 0.6.0 hid its runs from listings

- **Found by:** a model-run test of the searches with a cursor, which had caused it.
- **Symptom:** Each listing at an upgraded recipient took 3 s, omitted that member's runs, and named it as unavailable.
- **Cause:** A node of 0.6.0 answers the new request with a retryable error, and the call ends only once every node has failed. No time remained for the old request.
- **Fix:** The old request starts after 1 s without a reply.
- **Cost:** Such a listing takes 1 s. An upgraded member that needs over 1 s for a page searches twice, within its limit of concurrent searches.
- **Test:** `test_paused_node_of_a_member_at_protocol_version_6_hides_no_run`
- **Elsewhere:** The checks of row limits and of schedules wait out their 2 s in that case. They have no older request, and name the member as silent.
