"""Owner role: release of fragments."""
