# The console made false or incomplete statements

- **Found by:** two model-run tests of the console in Chromium, with 4 banks of 3 nodes.
- **Test:** `tests/integration/console/test_status_messages.py`

| Symptom | Cause | Fix |
|---|---|---|
| A bulk approval showed a routine contract, one with shared join keys and a year's schedule alike | The selection held only title, requester and purpose | The row and the dialog mark schedules, further runs, run parameters, join keys, Python code and saved steps |
| Cancelling a window said "Submit it again", while its schedule continued | One text for all runs, in the dialog and in the node's refusal | Both distinguish the run of a standing contract. The dialog links to the schedules |
| An empty partition, or a result of omitted groups, read "no row matched" | One sentence for all empty results | It names the causes that the contract allows, or both if the member has no copy of it |
| A misspelled filter read "Nothing to review" or "No records". An unknown requester removed the form | The empty state ignored the filters | "No match for these filters". The error appears below the form |
| The kind Delivery found nothing at an owner whose data was fetched | Only the sender records a delivery | With a destination, the page also lists the permits for deliveries |
| Health read "Ready" for a minute at a paused node | A view waited for the request's timeout of 60 s | Every live view warns and dims after 5 s without an answer. Health polls every 2 s |
| New windows did not appear in the list of runs | Polling ended once no run was pending | It continues, every 3 s plus four times the last load's duration, at most 30 s |
| Attaching a corrected file gave "duplicate key" | The entry was always added | It replaces the entry of that name, in a block or flow mapping |
| An approved window read "Pending approval" | The label was the API's `state`, which programs rely on | "Waiting" if all wait reasons are `window`, `complete_through` or `quota`, as in the command line's progress |
| A daily schedule read "Finished", without Stop, while its only run waited | That run is fired at the submission, so "its last window has a run" held at once | The schedule is active until that window ends. A finished schedule's message says if a run has not ended |
| "Start a run…" delivered a later window after Stop | `start_run` did not read the schedule's end | The node refuses a window that ended after the stop |
| 150 s read "3 min" | A format for measured durations | Intervals are exact |
| A selection that a filter hid could not be cleared, and refused contracts stayed in it | Only a decision deselected | "Clear selection", a count of those outside the page, and a refusal deselects |
| A ready run or an active schedule did not show that an approver was silent | The badge ignored `waiting_for`, and an open result ignored later statuses | "Ready, unconfirmed" and "Active, unconfirmed", with the members |
| A contract stayed "Pending" behind "already approved" | The decision was loaded once | It is reloaded after an error, and every 10 s |
| Withdrawing a proposal that was just approved did not say that it was in force | The raw version conflict was shown | The page compares the current policy with the proposal |
| One of two approvals read "approved by officer" after a revocation | `decided_by` listed endorsers in every undecided state | The node lists them only while the contract is pending |
| A bulk report counted a colleague's concurrent decision as the user's | The node confirms an equal decision, and the report read only `state` | It also reads `decided_by` |
| A contract's audit records omitted the revocation of a table or purpose that ended it | Such a record has no contract as its subject | The search adds the revocation that the contract's state names, and its acknowledgment |
| The sidebar inserted `order` without quotes | Only names with special characters were quoted | Every column name is quoted |

- **Cost:** An audit search by contract also derives that contract's state. A finished schedule's description, and `start_run` of a schedule, each add one ledger read.
  Open lists of runs and contract pages keep polling.
- **Rejected options:** Giving `start_run` the last window before the stop would silently answer for another window than the documented one. Keeping a schedule active
  until its last run ends would make `iter_runs` wait for that run. A list of keywords in the console would have to follow each DuckDB release.
