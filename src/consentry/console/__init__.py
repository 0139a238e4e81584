"""The web console: static files that call the HTTPS API. There is no build step."""
