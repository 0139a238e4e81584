"""The member's audit trail."""
