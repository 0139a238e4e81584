"""Settings of a benchmark's own process."""

import resource
import signal


def prepare_process() -> None:
    """Raise the limit on open files, and unwind on SIGTERM as on Ctrl-C.

    Unwinding ends the clients, resumes paused nodes and stops a temporary alliance.
    """
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    # A script's background job inherits SIG_IGN for SIGINT.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    signal.signal(signal.SIGTERM, lambda *_: signal.raise_signal(signal.SIGINT))
