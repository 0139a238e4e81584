"""The outcome of one check."""

from collections import Counter
from dataclasses import dataclass, field


@dataclass
class Verdict:
    violations: list = field(default_factory=list)
    gaps: list = field(default_factory=list)  # Evidence that the history lacks
    evidence: Counter = field(default_factory=Counter)

    @property
    def state(self):
        return "invalid" if self.violations else "unknown" if self.gaps else "valid"

    def require_evidence(self, *names):
        self.gaps += [f"the history has no {name}" for name in names if not self.evidence[name]]

    def require_audit_trails(self, history):
        parties = {bank for analysis in history.analyses.values() for bank in analysis.parties}
        read_banks = {entry["bank"] for entry in history.list_confirmed("read_audit")}
        self.gaps += [f"the audit trail of {b} was not read" for b in sorted(parties - read_banks)]
