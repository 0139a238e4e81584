"""Each entry removes one safety rule of the ledger."""

from tests.support.simulator.ledger import restarts, scenarios
from tests.support.simulator.mutation import Edit, Mutation

_APPEND = "ledger.replica:Replica._append"
_ACCEPT = "ledger.replica:Replica._accept"
_COMMITS = "ledger.storage.group_commit:GroupCommit"
_LEDGER = "ledger.replicated:ReplicatedLedger"
_HANDOFFS = "ledger.replication.handoff:Handoffs"
_RECOVERY = "ledger.replication.recovery:Recovery"

SCENARIOS = scenarios.SCENARIOS | restarts.SCENARIOS

_EDITS = {
    "guard_ignored": [Edit(_APPEND, "if operation.guard and", "if False and")],
    "duplicate_checked_before_guard": [
        Edit(
            _APPEND,
            "if operation.guard and",
            "if operation.guard and not self.store.get_record(operation.records[0].key) and",
        )
    ],
    "minority_quorum": [
        Edit("ledger.replication.quorum:Quorum.__init__", "_count // 2 + 1", "_count // 2 or 1")
    ],
    "revoke_returns_local_records": [
        Edit(f"{_LEDGER}.revoke_all", "list(matches.values())", "self.list_open_local(groups[0])")
    ],
    "write_acknowledged_before_sync": [
        Edit(
            "ledger.replica:Replica.execute",
            "self._append(operation), True",
            "self._append(operation), False",
        )
    ],
    "read_answered_before_sync": [
        Edit("ledger.replica:Replica.select_entries", "entry.sequence > synced_sequence", "False")
    ],
    "vote_acknowledged_before_sync": [
        Edit(
            "ledger.replica:Replica.execute",
            "self._accept(operation), True",
            "self._accept(operation), False",
        )
    ],
    "failed_commit_acknowledged": [
        Edit(f"{_COMMITS}._finish_sync", "None if cause is None else self._create_error()", "None")
    ],
    "frame_reported_before_sync": [
        Edit(f"{_COMMITS}._commit", "frame, finish)", "frame, lambda _: None); finish(None)")
    ],
    "running_sync_not_awaited": [
        Edit(f"{_COMMITS}.call_when_synced", "self._syncing_callbacks is not None", "False")
    ],
    "failed_frame_dropped": [Edit(f"{_COMMITS}._finish_sync", "self._changes[:0] = changes", "")],
    "failed_frame_retried_in_other_file": [
        Edit(f"{_COMMITS}._commit", "and self._log_error is None", "")
    ],
    "log_overwritten_before_checkpoint": [
        Edit(f"{_COMMITS}._commit", "and log.checkpoint is None", "")
    ],
    "second_log_file_not_replayed": [
        Edit("ledger.storage.redo_log:RedoLog.__init__", "if self.offset and", "if False and")
    ],
    "no_write_back": [Edit(f"{_LEDGER}._write_back", "record.key in disputed_keys", "False")],
    "query_ignores_votes": [
        Edit("ledger.replica:Replica.list_voted_keys", "not self.store.registers", "True")
    ],
    "promise_ignored": [Edit(_ACCEPT, "ballot < register.promised", "False")],
    "second_fast_vote": [Edit(_ACCEPT, "is_second_vote or", "")],
    "fast_quorum_is_any_majority": [
        Edit(_ACCEPT, "or operation.generations[self.node_index] != self.generation", ""),
        Edit("ledger.replication.rounds:Round.__init__", "== FAST_ROUND_NUMBER", "< 0"),
    ],
    "accepted_value_ignored": [
        Edit(
            "ledger.replication.paxos:Proposer._run_classic_rounds",
            "await self._adopt_proposal(result, own_proposal)",
            "own_proposal",
        )
    ],
    "dependencies_not_adopted": [
        Edit(
            "ledger.replication.paxos:Proposer._adopt_proposal",
            "await self._append(dependencies)",
            "pass",
        )
    ],
    "ballot_reused": [
        Edit(
            "ledger.replication.paxos:Proposer._run_classic_rounds",
            "self._environment.boot_id, next(self._counter)",
            "str(self._environment.node), 0",
        )
    ],
    "no_recovery": [  # The first start must still create the member's history.
        Edit(f"{_RECOVERY}._is_sufficient", "if sum(", "if self._history.key or sum("),
        Edit(f"{_RECOVERY}._start_history", "self.has_waiver()", "history.key"),
    ],
    "recovering_peers_count_as_active": [
        Edit(
            f"{_RECOVERY}._is_sufficient", "sum(state.is_active for state in states)", "len(states)"
        )
    ],
    "recovering_replica_answers": [
        Edit(
            f"{_LEDGER}._execute_batch",
            "self._replica.verify_active()",
            "self._log_server.verify_boot_recorded()",
        )
    ],
    "blank_majority_recovers": [
        Edit(f"{_RECOVERY}._is_sufficient", "and initialized_count >= self._majority", "")
    ],
    "handoff_not_consumed": [
        Edit(f"{_HANDOFFS}.consume_handoff", "entry.successor_key or boot_key", "boot_key")
    ],
    "late_handoff_accepted": [
        Edit(
            f"{_HANDOFFS}.handle_handoff", "page.cursor.boot_id != request.handoff.boot_id", "False"
        )
    ],
    "votes_after_handoff": [
        Edit(f"{_HANDOFFS}.send_handoff", "self._replica.is_active = False", "")
    ],
    "one_holder_suffices": [Edit(f"{_RECOVERY}._find_handoff", "if all(", "if any(")],
    "handoff_without_votes": [
        Edit(f"{_HANDOFFS}.send_handoff", "dict(self._replica.store.registers)", "{}")
    ],
    "handoff_without_records": [
        Edit(f"{_HANDOFFS}.handle_handoff", "await self._clients[peer.node].pull()", "None"),
        Edit(
            f"{_HANDOFFS}.handle_handoff", "page.cursor.boot_id != request.handoff.boot_id", "False"
        ),
    ],
    "declaration_outlasts_boots": [
        Edit(
            f"{_RECOVERY}._count_lost_nodes",
            'get_record(f"{LOST_PREFIX}{states[0].boot_hash}")',
            "get_last_record(LOST_PREFIX)",
        )
    ],
    "declaration_leaves_participant_behind": [
        Edit(f"{_RECOVERY}._start_history", "in self.get_unreached_nodes()", "in ()")
    ],
    "declaration_counts_blank_disks": [
        Edit(f"{_RECOVERY}._count_initialized", "is_initialized + sum", "1 + sum")
    ],
    "registers_not_recovered": [
        Edit(f"{_RECOVERY}._try_finish", "store.store_register(key, merged)", "pass")
    ],
    "fast_ballot_ignores_generations": [
        Edit("ledger.replication.paxos:Proposer._start_fast_rounds", "sum(generations)", "0")
    ],
    "fast_vote_for_old_generation": [
        Edit(_ACCEPT, "or operation.generations[self.node_index] != self.generation", "")
    ],
    "quorum_ignores_boot_hash": [
        Edit("ledger.replication.rounds:Round.add_reply", "setdefault(boot_hash,", "setdefault(0,")
    ],
    "recovery_ignores_boot_hash": [
        Edit(f"{_RECOVERY}._find_quorum", "setdefault(report.state.boot_hash,", "setdefault(0,")
    ],
    "replayed_log_not_rewritten": [Edit(f"{_COMMITS}.__init__", "database.rewrite_log()", "")],
    "key_filter_omits_stored_keys": [
        Edit("ledger.storage.key_filter:KeyFilter.load_page", "(locator,) in rows", "locator in ()")
    ],
    "key_filter_omits_new_keys": [
        Edit("ledger.storage.index:RecordIndex.insert_record", "self._key_filter.add_key(key)", "")
    ],
    "index_copies_not_compared": [
        Edit(f"{_COMMITS}.read_indexed", "copy_statement == statement", "True")
    ],
    "cursor_ignores_rollback": [
        Edit(
            "ledger.replication.log:LogServer.list_log",
            "self._resolve_cursor(request.cursor)",
            "request.cursor.sequence",
        )
    ],
}

MUTATIONS = {name: Mutation(edits, SCENARIOS.get(name)) for name, edits in _EDITS.items()}
