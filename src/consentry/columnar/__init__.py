"""Checks of Arrow and Parquet data. The node process must not import this package."""
