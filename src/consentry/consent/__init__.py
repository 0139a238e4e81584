"""Approvals, permits, releases, revocation and audit."""
