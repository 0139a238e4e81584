"""Steps that the browser tests share."""

import re

from tests.support.alliances import wait_until


def click(page, name, role="button"):
    page.get_by_role(role, name=name, exact=True).click()


def download_file(page, button_name):
    with page.expect_download() as event:
        click(page, button_name)
    return event.value.path()


def submit_contract(alliance, sql, **fields):
    contract = {"title": "Check", "purpose": "testing", "owners": ["bank_01"], "sql": sql}
    return alliance.connect("bank_01").submit(contract | fields)


def hold_request(page, pattern, action):
    """Return the route of the first request that `action` causes, before it is sent."""
    routes = []
    page.route(re.compile(pattern), lambda route: routes.append(route), times=1)
    action()
    wait_until(lambda: page.wait_for_timeout(10) or routes)
    return routes[0]
