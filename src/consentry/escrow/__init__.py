"""Escrow role: attempts, results and intermediates."""
