# Derived contracts escaped deletion, final refusals and reports

- **Found by:** model-run tests of consent, of histories, and of the tutorials.
- **Symptom:**
  - After a standing contract was revoked by a scope that it had gained later, its earlier runs' results and steps stayed at the escrow.
  - A run of an attaching contract was refused under a stricter policy, and the next one delivered once the policy was restored.
  - A revocation's preview and report, and a policy's preview, omitted attaching contracts, whose state stayed `approved`.
  - Revoking the run that a purge listed reported 0 contracts, and `holdings` listed that result under another id.
- **Cause:** Each reader decided by itself whether to follow a contract's parent and attached origins. The issuer renewed an attached origin as it does a
  saved step, without recording a refusal.
- **Fix:** All of them use `list_approval_dependencies`. Index records lead from an origin to the contracts that attach it. A proposal whose origin has
  ended is refused at once, so no run waits for its review. A purge lists the same two ids as `holdings`. See [the design](../approval-dependencies.md).
- **Cost:** Two majority reads for each proposal of an attaching contract, and one index record for each of its origins. If the changed rules
  depend on parameters, a policy's preview also evaluates each stored run of a standing contract.
- **Test:** `test_derived_contracts.py` crosses 6 chains of contracts with 30 revocations and 10 policy changes. 73 of these 240 cases fail without the fix.
  `dependency_scenarios.py` has the mutations.
- **Failed attempts:** None.
