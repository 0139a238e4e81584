"""Evaluation of a contract against a member's policy."""
