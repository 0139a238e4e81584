"""Worker processes: the fork server, pools, the sandbox and their DuckDB instance."""
