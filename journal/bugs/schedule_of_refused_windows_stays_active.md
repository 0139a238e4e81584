# A schedule had no message while each window was refused

- **Found by:** a model-run test of an upgrade with a partitioned monitor, and a model-run review of the first fix.
- **Symptom:** Each window was refused for a recipient's conditions, and the schedule read `active` without a message. The same happened if the escrow no longer hosted the requester,
  or an owner had dropped the table or changed a column's type.
- **Cause:** The message came from the approvers' previews. They cover neither the tables nor what an escrow refuses.
- **Fix:** The schedule stays `active`, since its windows are still fired. Its `message` has the refusal of the latest finished window that was not cancelled, whatever its reason.
  The console tells this from a silent approver by the schedule's `waiting_for`.
- **Cost:** Usually one or two reads of the local replica for each listed active schedule, at most 100, and no ledger round.
- **Test:** `tests/simulation/alliance/test_refused_windows.py`, `tests/integration/console/test_status_messages.py::test_schedule_names_a_refused_window`
- **Failed attempt:** The first fix reported `suspended`, for two reasons of refusal. A client of 0.6.0 cannot decode that state, so each of its listings failed for as long as the escrow refused.
  It also missed `input_unavailable`, and one cancelled window hid the refusal.
- **Rejected, by reasoning:** Ending the schedule would stop monitors that recover once the other owners add the condition, or the escrow hosts them again.
