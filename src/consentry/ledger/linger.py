"""Spaces a coordinator's batches while the nodes are short of CPU time. See journal/linger.md."""

import math

_LINGER_SECONDS_MAX = 0.16
_PROMPT_ROUND_SECONDS = 0.04
_LINGER_FACTOR = 8  # On the mean duration of a round beyond `_PROMPT_ROUND_SECONDS`
_ROUND_SECONDS_MAX = 0.1  # Bounds the effect of one pause
_LATE_TIMER_SECONDS = 0.004
_SHORTAGE_SECONDS = 2.0  # How long a late timer indicates a shortage of CPU time


class LingerPolicy:
    """Slow rounds give the interval. Late timers tell their cause from a slow disk or network."""

    def __init__(self) -> None:
        self._mean_round_seconds = 0.0
        self._sampled_send_time = -math.inf
        self._shortage_end_time = -math.inf

    def observe_round(self, send_time: float, now: float) -> None:
        if send_time > self._sampled_send_time:  # One sample per batch
            self._sampled_send_time = send_time
            seconds = min(now - send_time, _ROUND_SECONDS_MAX)
            self._mean_round_seconds += (seconds - self._mean_round_seconds) / 8

    def observe_timer(self, deadline: float, now: float) -> None:
        if now - deadline > _LATE_TIMER_SECONDS:
            self._shortage_end_time = now + _SHORTAGE_SECONDS

    def get_interval_seconds(self, now: float) -> float:
        """Return the time to leave between two batches."""
        excess_seconds = self._mean_round_seconds - _PROMPT_ROUND_SECONDS
        if excess_seconds < 0 or now > self._shortage_end_time:
            return 0.0
        return min(_LINGER_FACTOR * excess_seconds, _LINGER_SECONDS_MAX)
