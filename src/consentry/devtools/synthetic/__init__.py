"""A seeded generator of synthetic fraud data."""
