# Queues at full size

## The question for real hosts

On 32 cores, a wave of 200 nodes is limited by CPU time, and ends before any queue for a link forms. Three questions need the whole testbed:

1. Where does the time of the reference wave go, beside the limit of the largest bank's links?
2. With 300 analyses kept in flight, which queue holds the slowest small analyses, the appends and the revocations?
3. Do the changes that follow from the answers hold, against 0.6.0 on the same hosts?

Fewer hosts would show the largest bank's links, but neither the placement over 40 escrows nor the tail at each of them.
