"""Gives the nodes of release 0.5.0, the baseline, the counters that later releases export."""

import sys
from collections import Counter


def _add_counters() -> None:
    from prometheus_client.core import CounterMetricFamily

    from consentry.escrow import jobs
    from consentry.node.metrics import _WorkCollector

    call_counts, job_counts = Counter(), Counter()
    call, create_job, collect = TlsTransport.call, jobs.Job, _WorkCollector.collect

    def count_call(self, node, request, *arguments, **options):
        if node != self._node:
            scope = "internal" if node.member == self._node.member else "external"
            call_counts[scope, type(request).__name__] += 1
        return call(self, node, request, *arguments, **options)

    def count_job(**fields):
        job_counts["final"] += 1
        return create_job(**fields)

    def collect_counters(self):
        calls = CounterMetricFamily("consentry_peer_calls", "", labels=["scope", "request"])
        for labels, count in call_counts.items():
            calls.add_metric(labels, count)
        final_jobs = CounterMetricFamily("consentry_final_jobs", "", job_counts["final"])
        return [*collect(self), calls, final_jobs]

    TlsTransport.call, jobs.Job, _WorkCollector.collect = count_call, count_job, collect_counters


if "consentry.devtools.supervisor" in sys.orig_argv:
    from consentry.transport.network import TlsTransport

    if not hasattr(TlsTransport, "get_call_counts"):
        _add_counters()
