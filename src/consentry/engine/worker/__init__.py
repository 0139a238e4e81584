"""Code that runs only in worker processes. It may import DuckDB and Arrow."""
