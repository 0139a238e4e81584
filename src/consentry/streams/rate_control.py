"""Finds the highest rate that leaves no standing queue on the link. See journal/link-pacing.md."""

import math
from collections import deque
from statistics import fmean

CONTROL_INTERVAL_SECONDS = 0.05
INITIAL_BYTES_PER_SECOND = 125e6

_BYTES_PER_SECOND_MIN = 128e3
_TARGET_DELAY_SECONDS = 0.004
# Also allowed, so that of several nodes on one link the slowest reduces its rate last
_TARGET_QUEUE_BYTES = 48 << 10
# A host that pauses needs a queue to keep the link busy meanwhile. Pauses show as jitter.
_JITTER_FACTOR = 2
_JITTER_QUANTILE = 0.8
_JITTER_ALLOWANCE_SECONDS_MAX = 0.07
_JITTER_INTERVAL_COUNT = 60
# A delay that outlasts this many intervals of decreases is not this node's queue.
_DECREASE_COUNT_MAX = 20
_PAUSE_INTERVAL_COUNT = 3  # Fewer decreases in a row may be due to one pause, and keep the peak
_FOREIGN_DELAY_LIFETIME_SECONDS = 30.0
_DRAIN_SECONDS = 0.25
# The rate, as a share of the delivery rate, while the queue drains and afterwards
_DRAIN_SHARE_MIN = 0.75
_STEADY_SHARE = 0.97
_PEAK_INTERVAL_COUNT = 8
_PEAK_HALF_LIFE_SECONDS = 5.0
# The rate, as a share of the peak: its bounds, and the end of a recovery
_PEAK_SHARE_MIN = 0.7
_PEAK_SHARE_MAX = 1.15
_RECOVERED_PEAK_SHARE = 0.85
# Gains per interval. That of a probe grows once several intervals have had no queue.
_RECOVERY_GAIN = 0.05
_PROBE_GAIN = 0.005
_PROBE_GAIN_GROWTH = 1.5
_PROBE_INTERVAL_COUNT = 5
_JITTER_GAIN_SECONDS = 0.25  # Jitter causes false decreases, so it also raises the gain
_GAIN_MAX = 0.25
_IDLE_DOUBLING_SECONDS = 1.0


class RateController:
    """Only a delay that a lower rate can remove counts as congestion.

    Other traffic, a changed route, or a host that lacks CPU time would otherwise starve the node.
    """

    def __init__(self) -> None:
        self.bytes_per_second = INITIAL_BYTES_PER_SECOND
        self._interval_count = 0  # Since the link was idle
        self._delivery_rates = deque[float](maxlen=_PEAK_INTERVAL_COUNT)
        self._peak_rate = 0.0
        self._uncongested_peak_rate = 0.0  # Before the current decreases
        self._delays = deque([0.0, 0.0], maxlen=2)
        self._jitters = deque([0.0] * 8, maxlen=_JITTER_INTERVAL_COUNT)
        self._foreign_delay_seconds = 0.0
        self._foreign_delay_expiry_time = 0.0
        self._decrease_count = 0
        self._probe_gain = _GAIN_MAX

    @property
    def is_congested(self) -> bool:
        return self._decrease_count > 0

    def update_rate(
        self, now: float, delivery_rate: float, delay_seconds: float, limited_rate: float | None
    ) -> None:
        """Apply one interval. `limited_rate` is that of its writes, if one of them had to wait."""
        self._interval_count += 1
        self._record_jitter(delivery_rate, delay_seconds)
        self._delivery_rates.append(delivery_rate)
        delivery_rate = fmean(list(self._delivery_rates)[-3:])
        peak_rate = self._peak_rate * 0.5 ** (CONTROL_INTERVAL_SECONDS / _PEAK_HALF_LIFE_SECONDS)
        self._peak_rate = max(peak_rate, fmean(self._delivery_rates), _BYTES_PER_SECOND_MIN)
        queue_seconds = self._compute_queue_delay(now, delivery_rate, delay_seconds)
        target_seconds = self._compute_target_delay()
        if queue_seconds > target_seconds:
            self._decrease_rate(delivery_rate, queue_seconds - target_seconds)
            return
        if self.is_congested:  # The queue has drained, at the link's rate.
            self.bytes_per_second = max(self.bytes_per_second, _STEADY_SHARE * delivery_rate)
        elif limited_rate is None:
            self._restore_rate(CONTROL_INTERVAL_SECONDS)
        elif limited_rate < _PEAK_SHARE_MAX * max(self._peak_rate, delivery_rate):
            self._increase_rate(has_queue=queue_seconds > target_seconds / 2)
        self._decrease_count, self._uncongested_peak_rate = 0, self._peak_rate

    def record_idle_time(self, seconds: float) -> None:
        self._interval_count = self._decrease_count = 0
        self._restore_rate(seconds)

    def _restore_rate(self, seconds: float) -> None:
        """A rate that limits nothing returns to the initial one, since its cause may have ended."""
        rate = self.bytes_per_second * 2 ** min(seconds / _IDLE_DOUBLING_SECONDS, 10)
        self.bytes_per_second = max(self.bytes_per_second, min(rate, INITIAL_BYTES_PER_SECOND))

    def _record_jitter(self, delivery_rate: float, delay_seconds: float) -> None:
        """A pause disturbs both values. A queue changes the delay steadily, at a constant rate."""
        if self._delivery_rates:
            rate_change = abs(delivery_rate - self._delivery_rates[-1]) / self._peak_rate
            delay_change = abs(delay_seconds - 2 * self._delays[1] + self._delays[0])
            self._jitters.append(min(rate_change * CONTROL_INTERVAL_SECONDS, delay_change))

    def _compute_jitter(self) -> float:
        return sorted(self._jitters)[int(_JITTER_QUANTILE * len(self._jitters))]

    def _compute_queue_delay(self, now: float, delivery_rate: float, delay_seconds: float) -> float:
        self._delays.append(delay_seconds)
        delay_seconds = min(self._delays)
        # The sockets' unsent bytes can keep up the delivery rate, and the delay, for seconds.
        has_slowed = delivery_rate < _RECOVERED_PEAK_SHARE * self._uncongested_peak_rate
        if self._decrease_count >= _DECREASE_COUNT_MAX and has_slowed:
            self._foreign_delay_seconds = delay_seconds
            self._foreign_delay_expiry_time = now + _FOREIGN_DELAY_LIFETIME_SECONDS
            self._peak_rate = max(self._peak_rate, self._uncongested_peak_rate)
        elif now > self._foreign_delay_expiry_time:
            self._foreign_delay_seconds = 0.0
        self._foreign_delay_seconds = min(self._foreign_delay_seconds, max(self._delays))
        return delay_seconds - self._foreign_delay_seconds

    def _compute_target_delay(self) -> float:
        allowance = _JITTER_ALLOWANCE_SECONDS_MAX
        # Slow start understates the delivery rate, and the queue of a short burst ends by itself.
        if self._interval_count > _PEAK_INTERVAL_COUNT or self.is_congested:
            allowance = min(allowance, _JITTER_FACTOR * self._compute_jitter())
        return _TARGET_DELAY_SECONDS + _TARGET_QUEUE_BYTES / self._peak_rate + allowance

    def _decrease_rate(self, delivery_rate: float, excess_seconds: float) -> None:
        share = max(_STEADY_SHARE - excess_seconds / _DRAIN_SECONDS, _DRAIN_SHARE_MIN)
        rate_min = max(_PEAK_SHARE_MIN * self._peak_rate, _BYTES_PER_SECOND_MIN)
        rate = max(share * delivery_rate, rate_min, self.bytes_per_second / 2)
        self.bytes_per_second = min(self.bytes_per_second, rate)
        # A link that drains only this node's queue delivers near the peak.
        is_shared = delivery_rate < _RECOVERED_PEAK_SHARE * self._peak_rate
        if is_shared and self._decrease_count >= _PAUSE_INTERVAL_COUNT:
            self._peak_rate *= math.sqrt(share / _STEADY_SHARE)
        self._decrease_count += 1
        self._probe_gain = _PROBE_GAIN / _PROBE_GAIN_GROWTH**_PROBE_INTERVAL_COUNT

    def _increase_rate(self, *, has_queue: bool) -> None:
        gain = self._probe_gain * _PROBE_GAIN_GROWTH
        self._probe_gain = min(gain, 2 * _PROBE_GAIN if has_queue else _GAIN_MAX)
        is_recovering = self.bytes_per_second < _RECOVERED_PEAK_SHARE * self._peak_rate
        gain = max(self._probe_gain, _RECOVERY_GAIN if is_recovering else _PROBE_GAIN)
        gain = max(gain, min(self._compute_jitter() / _JITTER_GAIN_SECONDS, _RECOVERY_GAIN))
        self.bytes_per_second *= 1 + gain
