"""The console's static files, and the response headers that confine them."""

from dataclasses import dataclass
from functools import cache
from pathlib import Path

from consentry.model.encoding import compute_digest

INDEX_PATH = "index.html"

# `require-trusted-types-for` makes the browser refuse every API that parses a string as HTML.
_CONTENT_SECURITY_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; "
    "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types result-worker"
)
_HEADERS = {
    "Cache-Control": "no-cache",  # Revalidate, so that an upgrade never mixes module versions
    "Content-Security-Policy": _CONTENT_SECURITY_POLICY,
    "Cross-Origin-Opener-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}
_MEDIA_TYPES = {
    ".css": "text/css",
    ".html": "text/html",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
    ".txt": "text/plain",
}
_STATIC_DIRECTORY = Path(__file__).parent / "static"


@dataclass(frozen=True, slots=True)
class Asset:
    body: bytes
    headers: dict[str, str]


@cache
def load_assets() -> dict[str, Asset]:
    """Return every asset by relative path. A request selects a key and never names a file."""
    return {
        path.relative_to(_STATIC_DIRECTORY).as_posix(): _load_asset(path)
        for path in _STATIC_DIRECTORY.rglob("*")
        if path.suffix in _MEDIA_TYPES
    }


def _load_asset(path: Path) -> Asset:
    body = path.read_bytes()
    content_type = f"{_MEDIA_TYPES[path.suffix]}; charset=utf-8"
    entity_tag = f'"{compute_digest(body)[:32]}"'
    return Asset(body, {**_HEADERS, "Content-Type": content_type, "ETag": entity_tag})
