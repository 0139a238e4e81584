"""The rules that carry the promises P1 to P5, without I/O. docs/protocol.md has the proofs.

| Module      | Rule                                                  |
|-------------|-------------------------------------------------------|
| `approving` | Whether an approval holds, and what would withdraw it |
| `issuing`   | `decide_permit`: whether an approver grants a permit  |
| `releasing` | `verify_release`: whether bytes may leave a node      |
| `closing`   | `CLOSING_RULES`: the evidence that closes a permit    |
"""
