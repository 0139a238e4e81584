"""Escrow role: attempts, results and saved steps."""
