# Release checks of 0.7.0

## The question for real hosts

Does the full-size alliance stay correct, and recover by itself, if hosts lose power and a site is cut off while 300 analyses are in flight?
One machine cannot drop unsynced writes, and never builds the queues of the largest bank's links, behind which a failed node's work must move.
Fewer hosts would not have the five banks that share each site, and so fail together.
