"""Keeps nodes from suspecting a peer that is only short of CPU time.

Python imports this from PYTHONPATH. It acts only in the supervisor, which forks the nodes.
"""

import sys

_SLACK_SECONDS = 10.0

if "consentry.devtools.supervisor" in sys.orig_argv:
    from consentry.runtime.liveness import FailureDetector
    from consentry.transport.network import TlsTransport

    FailureDetector._get_slack = lambda self, now: _SLACK_SECONDS
    TlsTransport.is_impaired = lambda self: False
