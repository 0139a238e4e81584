"""Node process: configuration, wiring, HTTP API, authentication and metrics."""
