"""The web console: static files that call the HTTPS API. There is no build step."""

from pathlib import Path

STATIC_DIRECTORY = Path(__file__).parent / "static"
