# What durability cannot cover

## A revocation that only a left-behind disk holds

With at most a minority of old or empty disks, recovery waits for all nodes, and keeps every acknowledged revocation.
`end-recovery` ends that wait, so the member continues without records that it cannot read. The hold voids every earlier
contract, and an officer repeats the missing revocations.

Merging the disk's revocations on its return is unsafe. Both histories number a scope's generations independently, so an old
revocation can override a later reinstatement, and make escrows delete the results of contracts that officers approved since.

## Damaged disks

No code recovers a record whose every copy is damaged. A write is acknowledged once a majority has it, so the assumption
counts damaged disks together with old and empty ones. A member's only node survives damage to one copy of a redo frame, and
detects damage to an index or record. Damage to both copies of the last frame leaves the same bytes as an interrupted write.

## A failed load

A load commits before its reply is sent. If the reply is lost and no node answers a retry, the client cannot tell a committed
load from one that never arrived. So only a refusal proves that the table is unchanged. The load is atomic either way, and
repeating it with its idempotency key never loads twice.
