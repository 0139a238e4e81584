"""Every operation that changes state has one outcome for all copies of a request."""

import io
import secrets
from collections.abc import Callable
from dataclasses import dataclass

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

import consentry
from consentry.model.membership import RosterChange
from consentry.node.api.openapi import create_description
from consentry.node.api.server import ROUTES
from tests.support.api.http_client import get_headers, open_connection, send_request
from tests.support.api.stubs import wait_until

BANK, OTHER_BANK = "bank_01", "bank_02"
POLICY = {"trusted_escrows": [BANK], "host_for": [BANK]}
ROWS = pa.table({"id": [1, 2, 3]})
OPERATIONS = {
    operation["operationId"]: (method.upper(), path, operation)
    for path, methods in create_description(ROUTES)["paths"].items()
    for method, operation in methods.items()
    if method != "get"
}
EXEMPTIONS = {
    "explain_contract": "stores nothing",
    "create_draft_form": "stores nothing",
    "preview_policy": "stores nothing",
    "upload_part": "a part is invisible until a load names it",
    "upload_frame": "a frame is invisible until a contract names it",
    "delete_parts": "deletes only parts that no load has used, which are invisible",
    "confirm_receipt": "reports a fact that stays true, and depends on no state",
    "renew_lease": "stores nothing",
    "end_recovery_wait": "runs without a ledger, and is never hedged",
    "declare_nodes_lost": "runs without a ledger, and is never hedged",
    "install_node_credentials": "goes to one node, which refuses keys older than its own",
    "publish_member_document": "only raises a version; see tests/simulation/membership",
    "sign_out": "calls what revoke_token calls, and leaves no valid token for a copy",
    "abandon_permits": "needs a partition; see tests/simulation/alliance/test_abandonment.py",
    "finalize_upgrade": "needs two releases; see tests/integration/operations/test_upgrades.py",
    "end_hold": "needs a rollback; see tests/simulation/alliance/test_late_requests.py",
}


@dataclass
class Case:
    """A request that is refused until `enable` has been called."""

    role: str
    enable: Callable[[], object] | None  # None: no later state makes a refused request valid
    arguments: dict
    body: object = None
    query: str = ""
    audit_kind: str | None = None


class Cases:
    """Has a method for each operation, which prepares the state and returns the `Case`."""

    def __init__(self, alliance):
        self._admin, self._officer, self._analyst = (
            alliance.connect(BANK, role) for role in ("admin", "officer", "analyst")
        )
        self._name = f"table_{secrets.token_hex(4)}"

    def _load_table(self, mode="append", rows=ROWS):
        return self._admin.load_table(self._name, rows, mode)

    def _create_contract(self):
        sql = f"SELECT count(*) FROM {BANK}.{self._name}"
        return {
            "purpose": self._name,
            "sql": sql,
            "owners": [BANK],
            "escrows": [BANK],
            "max_runs": 5,
        }

    def submit_pending_run(self):
        self._load_table()
        run = self._analyst.submit(self._create_contract())
        wait_until(
            lambda: run.contract_id in [item.contract_id for item in self._officer.list_pending()]
        )
        return run

    def submit_contract(self):
        return Case("analyst", self._load_table, {}, self._create_contract())

    def start_run(self):
        return Case("analyst", None, {"contract_id": self.submit_pending_run().contract_id})

    def stop_schedule(self):
        self._load_table()
        run = self._analyst.submit(self._create_contract() | {"schedule": {"every": "1h"}})
        return Case("analyst", None, {"contract_id": run.contract_id}, audit_kind="schedule_ended")

    def cancel_run(self):
        return Case("analyst", None, {"run_id": self.submit_pending_run().run_id})

    def approve_contract(self):
        arguments = {"contract_id": self.submit_pending_run().contract_id[:8]}
        # A plain approval then lacks the waiver. A violated limit would let any repeated proposal
        # reject the contract for good.
        self._officer.apply_policy({**POLICY, "tables": {self._name: {"min_group_size": 2}}})
        return Case(
            "officer",
            lambda: self._officer.apply_policy(POLICY),
            arguments,
            {},
            audit_kind="endorsement",
        )

    def reject_contract(self):
        arguments = {"contract_id": self.submit_pending_run().contract_id}
        return Case("officer", None, arguments, {}, audit_kind="rejection")

    def revoke_scope(self):
        body = {"kind": "table", "name": self._name}
        return Case("officer", self._load_table, {}, body, audit_kind="revocation")

    def reinstate_scope(self):
        def enable():
            self._officer.revoke(purpose=self._name, in_advance=True)

        body = {"kind": "purpose", "name": self._name}
        return Case("officer", enable, {}, body, audit_kind="reinstatement")

    def apply_policy(self):
        body = {**POLICY, "tables": {self._name: {"min_group_size": 2}}}
        return Case("officer", self._load_table, {}, body, audit_kind="policy")

    def load_table(self):
        self._load_table(rows=pa.table({"other": [1]}))
        pq.write_table(ROWS, buffer := io.BytesIO())
        part = send_request(self._admin.profile, "POST", "/v1/table-parts", buffer.getvalue()).json
        body = {"part_ids": [part["part_id"]]}
        return Case(
            "admin",
            lambda: self._load_table("replace"),
            {"name": self._name},
            body,
            audit_kind="table_load",
        )

    def undo_load(self):
        _, replacement, _ = (self._load_table(mode) for mode in ("append", "replace", "append"))
        arguments = {"name": self._name, "load_id": replacement.snapshot_id}
        return Case(
            "admin", lambda: self._admin.undo_load(self._name), arguments, audit_kind="table_undo"
        )

    def add_column(self):
        body = {"name": "note", "type": "VARCHAR"}
        return Case(
            "admin", self._load_table, {"name": self._name}, body, audit_kind="table_add_column"
        )

    def delete_rows(self):
        return Case(
            "admin",
            self._load_table,
            {"name": self._name},
            {"where": "id = 1"},
            audit_kind="table_delete",
        )

    def drop_table(self):
        query = f"snapshot_id={self._load_table().snapshot_id}"
        return Case("admin", None, {"name": self._name}, query=query, audit_kind="table_drop")

    def change_roster(self):
        roster = self._admin.get_roster()
        entries = tuple(entry for entry in roster.entries if entry.member.name == OTHER_BANK)
        body = RosterChange(roster.version + 1, add=entries)
        return Case(
            "admin",
            lambda: self._admin.remove_member(OTHER_BANK),
            {},
            body,
            audit_kind="roster_change",
        )

    def create_token(self):
        return Case(
            "admin",
            None,
            {},
            {"user": self._name, "roles": ["analyst"]},
            audit_kind="token_created",
        )

    def add_webhook(self):
        body = {"url": self._admin.profile.urls[0], "events": ["revocation_acknowledged"]}
        return Case("admin", None, {}, body, audit_kind="webhook_added")

    def remove_webhook(self):
        webhook = self._admin.add_webhook(self._admin.profile.urls[0], ["revocation_acknowledged"])
        return Case("admin", None, {"webhook_id": webhook.webhook_id}, audit_kind="webhook_removed")

    def evict_hosted_objects(self):
        def enable():
            run = self.submit_pending_run()
            self._officer.approve(run.contract_id)
            run.fetch_result()

        if self._admin.list_hosted_objects():
            self._admin.evict_hosted_objects(requester=BANK)
        return Case("admin", enable, {}, {"requester": BANK}, audit_kind="eviction")

    def revoke_token(self):
        token_id = self._admin.create_token(self._name, ["analyst"]).info.token_id
        return Case("admin", None, {"token_id": token_id}, audit_kind="token_revoked")


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=2, synthetic_row_count=0, policy=POLICY)


def send_copy(alliance, operation_id, case, request_id, node_index):
    method, path, _ = OPERATIONS[operation_id]
    profile = alliance.connect(BANK, case.role).profile
    return send_request(
        replace(profile, urls=profile.urls[node_index:]),
        method,
        f"{path.format(**case.arguments)}?request_id={request_id}&{case.query}".rstrip("&"),
        None if case.body is None else msgspec.json.encode(case.body),
    )


def count_effects(alliance, case):
    if case.audit_kind is not None:
        return len(list(alliance.connect(BANK, "auditor").iter_audit_records(kind=case.audit_kind)))
    runs = alliance.connect(BANK).list_runs()
    return len(runs) + sum(run.status.reason == "cancelled" for run in runs)


@pytest.mark.parametrize("operation_id", sorted(OPERATIONS.keys() - EXEMPTIONS.keys()))
def test_copies_of_a_request_have_one_outcome(alliance, operation_id):
    case = getattr(Cases(alliance), operation_id)()
    if case.enable is not None:
        refusal = send_copy(alliance, operation_id, case, "first", 0)
        assert 400 <= refusal.status < 500
        case.enable()
    effect_count = count_effects(alliance, case)
    if case.enable is not None:
        assert send_copy(alliance, operation_id, case, "first", 1).data == refusal.data
        assert count_effects(alliance, case) == effect_count
    for node_index in (2, 0):
        response = send_copy(alliance, operation_id, case, "second", node_index)
        assert response.status < 300, response.data
        assert count_effects(alliance, case) == effect_count + 1


def test_copies_return_one_token_whose_secret_is_on_no_disk(alliance):
    case = Cases(alliance).create_token()
    [token] = {
        send_copy(alliance, "create_token", case, "id", index).json["token"] for index in range(3)
    }
    with consentry.connect(replace(alliance.connect(BANK).profile, token=token)) as client:
        assert client.get_user().name == case.body["user"]
    paths = [path for path in alliance.directory.rglob("ledger*") if path.is_file()]
    assert paths
    assert not any(token[4:].encode() in path.read_bytes() for path in paths)


def test_approval_by_short_id_stays_refused_after_the_contract_arrives(alliance):
    name = "late_contract"
    alliance.connect(BANK, "admin").load_table(name, ROWS)
    contract = {"purpose": name, "sql": f"FROM {BANK}.{name}", "owners": [BANK], "escrows": [BANK]}
    run = alliance.connect(OTHER_BANK).submit(contract)
    officer = alliance.connect(BANK, "officer")
    path, body = f"/v1/contracts/{run.contract_id[:8]}/approve", '{"idempotency_key": "key"}'
    assert send_request(officer.profile, "POST", path, body).status == 404
    alliance.connect(OTHER_BANK, "officer").approve(run.contract_id)
    wait_until(lambda: run.contract_id in [item.contract_id for item in officer.list_pending()])
    assert send_request(officer.profile, "POST", path, body).status == 404
    assert officer.get_contract(run.contract_id).state == "pending"


def test_body_that_arrives_after_the_revocation_of_its_token_is_refused(alliance):
    admin = alliance.connect(BANK, "admin")
    issued = admin.create_token("former", ["admin", "officer", "analyst"])
    profile, connections = replace(admin.profile, token=issued.token), {}
    for operation_id, (method, path, operation) in OPERATIONS.items():
        if "application/json" in operation.get("requestBody", {}).get("content", {}):
            connection = connections[operation_id] = open_connection(profile)
            headers = {**get_headers(profile), "Content-Length": "2"}
            connection.request(method, path.replace("{", "").replace("}", ""), headers=headers)
    assert send_request(profile, "GET", "/v1/user").status == 200
    admin.revoke_token(issued.info.token_id)
    statuses = {}
    for operation_id, connection in connections.items():
        connection.send(b"{}")
        statuses[operation_id] = connection.getresponse().status
        connection.close()
    assert statuses == dict.fromkeys(connections, 401)


def test_repeated_load_is_recognized_after_its_encoding_has_changed(alliance, tmp_path):
    admin, path = alliance.connect(BANK, "admin"), tmp_path / "rows.parquet"
    pq.write_table(ROWS, path)  # The load that creates the table sends the file unchanged.
    first = admin.load_table("repeated", path, idempotency_key="january")
    assert admin.load_table("repeated", path, idempotency_key="january") == first


def test_repeated_fetch_id_is_a_retryable_error(alliance):
    run = Cases(alliance).submit_pending_run()
    alliance.connect(BANK, "officer").approve(run.contract_id)
    assert run.wait(60).state == "ready"
    profile, fetch_id = alliance.connect(BANK).profile, secrets.token_hex(16)
    path = f"/v1/runs/{run.run_id}/result?fetch_id={fetch_id}"
    assert send_request(profile, "GET", path).status == 200
    send_request(profile, "POST", f"/v1/fetches/{fetch_id}/receipt")
    wait_until(lambda: send_request(profile, "GET", path).status != 200)
    assert send_request(profile, "GET", path).error_code == "unavailable"


def test_late_removal_does_not_undo_a_repeated_addition(alliance):
    admin = alliance.connect(BANK, "admin")
    entries = [entry for entry in admin.get_roster().entries if entry.member.name == OTHER_BANK]
    removal = RosterChange(admin.add_members(entries).version, remove=(OTHER_BANK,))
    admin.add_members(entries)
    response = send_request(admin.profile, "POST", "/v1/roster", msgspec.json.encode(removal))
    admin.add_members(entries)
    assert response.status == 409


def test_pending_contract_stays_revoked_after_a_reinstatement(alliance):
    run, officer = Cases(alliance).submit_pending_run(), alliance.connect(BANK, "officer")
    purpose = officer.get_contract(run.contract_id).purpose
    officer.revoke(purpose=purpose)
    officer.reinstate(purpose=purpose)
    assert officer.get_contract(run.contract_id).state == "revoked"
