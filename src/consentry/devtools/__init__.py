"""Local alliance launcher and synthetic data."""
