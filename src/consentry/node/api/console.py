"""Serves the web console's files. They are public; all data comes from the authenticated API."""

from functools import cache
from pathlib import Path

from aiohttp import web

from consentry.console import STATIC_DIRECTORY
from consentry.node.api.handling import handle_unknown_route

CONSOLE_PATHS = ("/", "/console/{name:.+}")

_MEDIA_TYPES = {
    ".html": "text/html",
    ".css": "text/css",
    ".js": "text/javascript",
    ".svg": "image/svg+xml",
}
_HEADERS = {
    # Trusted Types without any policy makes every assignment of a string as HTML throw.
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
        "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'; trusted-types 'none'"
    ),
    "Cache-Control": "no-cache",
    "Cross-Origin-Opener-Policy": "same-origin",
    "Referrer-Policy": "no-referrer",
    "X-Content-Type-Options": "nosniff",
}


async def serve_console(request: web.Request) -> web.StreamResponse:
    path = _list_files().get(request.match_info.get("name", "index.html"))
    if path is None:
        return await handle_unknown_route(request)
    content_type = f"{_MEDIA_TYPES[path.suffix]}; charset=utf-8"
    return web.FileResponse(path, headers=_HEADERS | {"Content-Type": content_type})


@cache
def _list_files() -> dict[str, Path]:
    return {
        path.relative_to(STATIC_DIRECTORY).as_posix(): path
        for path in STATIC_DIRECTORY.rglob("*")
        if path.suffix in _MEDIA_TYPES
    }
