"""Steps that the browser tests share."""


def click(page, name, role="button"):
    page.get_by_role(role, name=name, exact=True).click()


def download_file(page, button_name):
    with page.expect_download() as event:
        click(page, button_name)
    return event.value.path()


def submit_contract(alliance, sql, **fields):
    contract = {"title": "Check", "purpose": "testing", "owners": ["bank_01"], "sql": sql}
    return alliance.connect("bank_01").submit(contract | fields)
