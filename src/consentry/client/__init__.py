"""Python client for the HTTPS API."""
