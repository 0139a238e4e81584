"""Mutual TLS, framing and hedged calls."""
