"""Worker processes: scans, streams and sandboxed computation."""
