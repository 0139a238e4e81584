"""Routes that serve the web console. Its files are public; its data comes from the API."""

from aiohttp import web

from consentry.console.assets import INDEX_PATH, load_assets
from consentry.model.errors import NotFoundError
from consentry.node.api.routing import Call, Router

router = Router()


@router.route(
    "GET",
    "/",
    is_public=True,
    needs_ledger=False,
    is_rate_limited=False,
    has_open_query=True,
    response_media_type="text/html",
)
async def get_console(call: Call) -> web.Response:
    """Return the web console."""
    return _create_response(call, INDEX_PATH)


@router.route(
    "GET",
    "/console/{directory}/{name}",
    is_public=True,
    needs_ledger=False,
    is_rate_limited=False,
    has_open_query=True,
    response_media_type="*/*",
)
async def get_console_asset(call: Call, directory: str, name: str) -> web.Response:
    """Return a script, style sheet or image of the web console."""
    return _create_response(call, f"{directory}/{name}")


def _create_response(call: Call, path: str) -> web.Response:
    asset = load_assets().get(path)
    if asset is None:
        raise NotFoundError(f"the console has no file {path[:200]!a}")
    if call.request.headers.get("If-None-Match") == asset.headers["ETag"]:
        return web.Response(status=304, headers=asset.headers)
    return web.Response(body=asset.body, headers=asset.headers)
