"""Table snapshots, parts and replicated blobs."""
