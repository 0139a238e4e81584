"""Prometheus metrics of one node. Gauges are computed on a scrape, so an idle node does no work."""

import shutil
from collections.abc import Callable, Iterator

import prometheus_client
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from consentry.consent.approval.approvals import REVIEW_GROUP
from consentry.consent.permits.open_permits import PERMIT_GROUP
from consentry.consent.scopes import REVOCATION_GROUP
from consentry.model.identity import NodeKey
from consentry.model.version import VERSION
from consentry.node.context import NodeContext

# Not the library's latest format: every Prometheus version reads this one.
METRICS_MEDIA_TYPE = prometheus_client.CONTENT_TYPE_PLAIN_0_0_4

_DURATION_BUCKETS = (0.001, 0.005, 0.025, 0.1, 0.25, 0.5, 1, 2.5, 10, 60)


class _WorkCollector(Collector):
    def __init__(self, context: NodeContext) -> None:
        self._context = context

    def collect(self) -> Iterator[Metric]:
        services = self._context.services
        lengths = GaugeMetricFamily(
            "consentry_queue_length", "Tasks that wait in each queue.", labels=["queue"]
        )
        waits = CounterMetricFamily(
            "consentry_queue_wait_seconds", "Time that admitted tasks waited.", labels=["queue"]
        )
        queues = self._context.engine.get_queues() | services.admission.get_queues()
        for name, queue in queues.items():
            lengths.add_metric([name], queue.waiter_count)
            waits.add_metric([name], queue.wait_seconds)
        outcomes = CounterMetricFamily(
            "consentry_runs", "Runs driven to `ready` or to a refusal reason.", labels=["outcome"]
        )
        for outcome, count in services.run_statistics.outcome_counts.items():
            outcomes.add_metric([outcome], count)
        phases = CounterMetricFamily(
            "consentry_run_phase_seconds", "Time of those runs, by phase.", labels=["phase"]
        )
        for phase, seconds in services.run_statistics.phase_seconds.items():
            phases.add_metric([phase], seconds)
        calls = CounterMetricFamily(
            "consentry_peer_calls", "Calls to other nodes.", labels=["scope", "request"]
        )
        for labels, count in self._context.transport.get_call_counts().items():
            calls.add_metric(labels, count)
        planner_calls = CounterMetricFamily(
            "consentry_planner_calls", "Calls of planner workers.", labels=["function"]
        )
        for function, count in self._context.engine.get_planner_call_counts().items():
            planner_calls.add_metric([function], count)
        yield planner_calls
        final_jobs = CounterMetricFamily(
            "consentry_final_jobs",
            "Jobs started to compute a result, including repetitions.",
            services.admission.final_job_count,
        )
        yield CounterMetricFamily(
            "consentry_scan_cache_hits",
            "Scan outputs that were read from the cache.",
            self._context.engine.get_scan_cache_hit_count(),
        )
        yield CounterMetricFamily(
            "consentry_offloaded_scan_tasks",
            "Scan tasks that another node of the member ran for this one.",
            self._context.engine.get_offloaded_task_count(),
        )
        yield from (lengths, waits, outcomes, phases, calls, final_jobs)


class Metrics:
    def __init__(self, context: NodeContext) -> None:
        self.served_certificate = b""  # PEM. The file may be newer, until a reload
        self._registry = registry = prometheus_client.CollectorRegistry()
        prometheus_client.ProcessCollector(registry=registry)
        registry.register(_WorkCollector(context))
        self._requests = prometheus_client.Counter(
            "consentry_api_requests",
            "API requests, by operation and HTTP status.",
            ("operation", "status"),
            registry=registry,
        )
        self._durations = prometheus_client.Histogram(
            "consentry_api_request_seconds",
            "Duration of API requests, including any wait that they asked for.",
            ("operation",),
            buckets=_DURATION_BUCKETS,
            registry=registry,
        )
        self._result_bytes = prometheus_client.Counter(
            "consentry_result_bytes", "Result bytes relayed to clients.", registry=registry
        )
        self._deliveries = prometheus_client.Histogram(
            "consentry_delivery_seconds",
            "Duration of complete fetches, without their wait for the run.",
            buckets=_DURATION_BUCKETS,
            registry=registry,
        )
        release = prometheus_client.Info("consentry_build", "The release.", registry=registry)
        release.info({"release": VERSION})
        ledger, transport = context.ledger, context.transport
        gauges: dict[str, tuple[str, Callable[[], float]]] = {
            "ledger_active": ("1 once the ledger has recovered.", lambda: ledger.is_active),
            "ledger_storage_error": (
                "1 while the ledger cannot write to its disk.",
                lambda: ledger.get_status().storage_error is not None,
            ),
            "member_on_hold": (
                "1 while the member waits for an officer after a restore or a rollback.",
                lambda: context.services.hold.is_held_locally,
            ),
            "active_version": (
                "The member's active protocol version.",
                context.upgrades.versions.get_active_version,
            ),
            "version_floor": (
                "The protocol version that a node must support in order to start.",
                context.upgrades.versions.get_version_floor,
            ),
            "supported_version": (
                "The highest protocol version of this node's release.",
                lambda: context.environment.versions.highest,
            ),
            "key_creation_timestamp_seconds": (
                "When the node's oldest active key was created, or 0 if before release 0.6.0.",
                lambda: get_node_key(context).created_at or 0,
            ),
            "document_version": (
                "The version of the member's document of keys and addresses.",
                lambda: context.roster_store.get_own_document().version,
            ),
            "unconfirmed_members": (
                "Members that have not confirmed that version.",
                lambda: len(context.documents.get_status().unconfirmed_members),
            ),
            "open_permits": (
                "Permits that this member issued and has not closed.",
                lambda: ledger.count_open_local(PERMIT_GROUP),
            ),
            "open_revocations": (
                "Revocations that are recorded but not acknowledged.",
                lambda: ledger.count_open_local(REVOCATION_GROUP),
            ),
            "pending_reviews": (
                "Contracts that wait for an officer.",
                lambda: ledger.count_open_local(REVIEW_GROUP),
            ),
            "suspected_nodes": (
                "Nodes, of any member, that failed to answer this node.",
                lambda: sum(
                    transport.is_suspected(node)
                    for member in context.environment.roster
                    for node in member.node_ids
                ),
            ),
            "disk_free_bytes": (
                "Free space on the node directory's file system.",
                lambda: get_disk_free_bytes(context),
            ),
            "certificate_expiry_timestamp_seconds": (
                "When the certificate that the node serves expires.",
                self.get_certificate_expiry,
            ),
        }
        for name, (description, get_value) in gauges.items():
            gauge = prometheus_client.Gauge(f"consentry_{name}", description, registry=registry)
            gauge.set_function(get_value)

    def get_certificate_expiry(self) -> float:
        from cryptography import x509  # Several megabytes, which an unmonitored node does not need

        certificate = x509.load_pem_x509_certificate(self.served_certificate)
        return certificate.not_valid_after_utc.timestamp()

    def record_request(self, operation: str, status: int, duration_seconds: float) -> None:
        self._requests.labels(operation, status).inc()
        self._durations.labels(operation).observe(duration_seconds)

    def record_result_bytes(self, byte_count: int) -> None:
        self._result_bytes.inc(byte_count)

    def record_delivery(self, duration_seconds: float) -> None:
        self._deliveries.observe(duration_seconds)

    def encode(self) -> bytes:
        return prometheus_client.generate_latest(self._registry)


def get_node_key(context: NodeContext) -> NodeKey:
    """Return the oldest active key of this node."""
    keys = context.roster_store.get_own_document().list_keys()
    return next(k for k in keys if k.index == context.config.index and k.end_version is None)


def get_disk_free_bytes(context: NodeContext) -> int:
    return shutil.disk_usage(context.config.directory).free
