"""Generates the OpenAPI description from the routes' signatures."""

import inspect
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from consentry.model.version import VERSION
from consentry.node.api.routing import JSON_MEDIA_TYPE, Route
from consentry.wire.api import ErrorResponse

Schema = dict[str, Any]


def create_description(routes: Sequence[Route]) -> Schema:
    types: list[Any] = [ErrorResponse]
    for route in routes:
        types += [parameter.annotation for parameter in route.parameters.values()]
        types.append(route.body_type)
        if route.response_media_type == JSON_MEDIA_TYPE:
            types.append(route.response_type)
    schemas, components = msgspec.json.schema_components(
        types, ref_template="#/components/schemas/{name}"
    )
    paths: dict[str, Schema] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _describe_operation(
            route, lambda type_: schemas[types.index(type_)]
        )
    return {
        "openapi": "3.1.0",
        "info": {"title": "Consentry", "version": VERSION},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
        "security": [{"bearer": []}],
    }


def _describe_operation(route: Route, get_schema: Callable[[Any], Schema]) -> Schema:
    summary, _, description = (inspect.getdoc(route.handler) or "").partition("\n")
    if route.roles:
        description += f"\n\nRequires the role {' or '.join(route.roles)}."
    error_content = {JSON_MEDIA_TYPE: {"schema": get_schema(ErrorResponse)}}
    operation: Schema = {
        "operationId": route.handler.__name__,
        "tags": [route.handler.__module__.rpartition(".")[2]],
        "summary": summary,
        "description": description.strip(),
        "parameters": [
            {
                "name": name,
                "in": "path" if f"{{{name}}}" in route.path else "query",
                "required": parameter.default is inspect.Parameter.empty,
                "schema": get_schema(parameter.annotation),
            }
            for name, parameter in route.parameters.items()
        ],
        "responses": {
            **_describe_success(route, get_schema),
            "default": {"description": "Error", "content": error_content},
        },
    }
    if route.body_type is not None:
        body = {"schema": get_schema(route.body_type)}
        operation["requestBody"] = {"content": {JSON_MEDIA_TYPE: body, "application/yaml": body}}
    elif route.request_media_type != JSON_MEDIA_TYPE:
        operation["requestBody"] = {"content": {route.request_media_type: {}}}
    if route.is_public:
        operation["security"] = []
    return operation


def _describe_success(route: Route, get_schema: Callable[[Any], Schema]) -> Schema:
    if route.response_type is None:
        return {"204": {"description": "Success"}}
    is_json = route.response_media_type == JSON_MEDIA_TYPE
    content = {"schema": get_schema(route.response_type)} if is_json else {}
    return {"200": {"description": "Success", "content": {route.response_media_type: content}}}
