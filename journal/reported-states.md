# Reporting what is true now

## Problem

A run stayed "Ready" after its result was revoked or had expired, a policy decided waiting contracts
without notice, and recipients at other members could not list their runs. In each case the fact is in
another member's ledger, or is recorded only at the next permit.

## A result that can no longer be fetched

| Option | Outcome |
|---|---|
| Approvers push each revocation to requesters | Not built. A status directly after an acknowledged revocation could still be stale, and a stricter policy causes no event |
| The gateway asks each approver, and the state becomes `refused` | Built first, and wrong. A run has one outcome. The fault checker reported 86 runs with several outcomes in a 45 s run. The guess that its users read a status only through `wait` did not hold |
| The gateway asks each approver, and sets `fetch_refusal` | Chosen. `state` stays final, and the interfaces display the refusal |

One request per approver covers a whole page of runs. `wait` and a fetch do not send it. The approver
records nothing: a re-evaluation there would let a status request end a contract for good. The same
evaluation gives the policy preview and the contract state `suspended`. The gateway stores a reported
revocation, so that the status does not revert while that approver is down.

A revocation's preview counts a suspended approval, since restoring the policy would revive it. It also
counts an expired approval while its saved steps or retained inputs may still be stored.

## Runs of other members

The requester indexes a run by recipient, in the append that records it, and a gateway asks every member
for its page. Copying runs to recipients would need retries and a quota, and their status would still have
to come from the requester. A member that does not answer within 3 s is named in the reply. A run whose
only recipient is its requester adds no record. Runs of earlier releases have no index entry.

## Deliveries in the audit search

An owner's only record of a delivery is its permit. The first version read all permits: 2.3 s with 30,000
contracts, for a member that had received nothing. With an index term per recipient and minute, that search
takes 5 ms with 100,000. Permits from before the first such term are still read in full.

## Measurements

Seconds, as the median of three (two for the large policy preview). 4 banks of 3 nodes on 4 cores of a
shared 32-core machine with a load average near 40, with the history of `bench.history`. The large one has 15,000
unexpired contracts, 1,000 of them pending; the small one has 200 and 100. Lists have 100 items. A command
includes about 0.45 s of start-up.

| Operation | Command, 200 | Client, 200 | Command, 100,000 | Client, 100,000 |
|---|--:|--:|--:|--:|
| `status` of a ready run | 0.53 | 0.005 | 0.65 | 0.006 |
| `runs` | 0.69 | 0.029 | 0.62 | 0.039 |
| `runs --search`, no match | 0.44 | 0.011 | 3.43 | 2.94 |
| `rerun`, with the result | 0.79 | 0.105 | 0.84 | 0.163 |
| `show` with a short id | 0.52 | 0.008 | 1.49 | 1.09 |
| `contracts` | 0.77 | 0.059 | 0.75 | 0.056 |
| `pending` | 0.74 | 0.060 | 0.79 | 0.089 |
| `policy preview` | 0.43 | 0.027 | 5.18 | 4.26 |
| `revoke --table --preview` | 0.48 | 0.014 | 2.50 | 1.63 |
| `audit list` | 0.49 | 0.013 | 0.66 | 0.016 |
| `audit list --destination`, matches | 0.44 | 0.019 | 0.68 | 0.026 |
| `audit list --destination`, no match | 0.41 | 0.005 | 0.56 | 0.005 |

A run search without a match and a short id read the whole history, because the ledger finds keys by hash.
The previews grow with the unexpired contracts only.

## Firefox

Playwright 1.66 sends `emulation.setMediaFeaturesOverride` for every context, which Firefox ESR 153 does not
know. The Firefox test therefore uses WebDriver BiDi directly.
