"""Makes an endless loop over the ledger a violation, even if it never yields to the event loop."""

import asyncio
from collections import Counter

_OPERATION_NAMES = ("append", "decide", "read", "read_last", "list_open", "list_records")


def limit_ledger_operations(world, member, operation_count_max=100):
    """Fail if one task of `member`, such as the handler of a request, exceeds the count."""
    counts = Counter()

    def wrap_operation(operation):
        def call_operation(*arguments, **options):
            counts[task := asyncio.current_task()] += 1
            message = f"{task.get_coro()} made over {operation_count_max} ledger operations"
            world.require(counts[task] <= operation_count_max, "termination", message)
            return operation(*arguments, **options)

        return call_operation

    for machine in world.list_machines(member):
        for name in _OPERATION_NAMES:
            setattr(machine.ledger, name, wrap_operation(getattr(machine.ledger, name)))
