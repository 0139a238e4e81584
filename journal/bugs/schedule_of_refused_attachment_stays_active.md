# A schedule read `active` while each window was refused

- **Found by:** a model-run test of the consent fixes. No release has it.
- **Symptom:** A schedule attached a colleague's run, whose user an owner then rejected. Each window was refused, also after the policy was restored, and the schedule had no message.
- **Cause:** Permits and previews of deliveries checked the users of attached runs, but previews of approvals did not.
- **Fix:** They do now. The schedule reads `suspended`, and `refused` once a window has made the refusal final.
- **Cost:** One more majority read for each previewed schedule that attaches a run (not timed). A refused window does not request a preview, so windows are fired and refused until the schedule is next previewed, as by a listing.
- **Test:** `test_schedule_reports_the_rejected_user_of_an_attached_run` in `tests/simulation/alliance/test_run_users.py`
