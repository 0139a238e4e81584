"""The main path in a second browser engine.

Playwright needs commands that Debian's Firefox lacks, so this uses WebDriver BiDi directly.
"""

import asyncio
import itertools
import json
import shutil
import subprocess

import aiohttp
import pytest

from consentry.client.profile import load_profile
from tests.support.alliances import wait_until

FIND_ELEMENT = """async (selector, text, action, value) => {
    for (let count = 0; count < 600; count++) {
        const element = [...document.querySelectorAll(selector)].find(
            (item) => item.textContent.includes(text),
        );
        if (element) {
            if (action === "click") element.click();
            if (action === "fill") {
                element.value = value;
                element.dispatchEvent(new Event("input", { bubbles: true }));
            }
            return element.textContent;
        }
        await new Promise((resolve) => setTimeout(resolve, 50));
    }
    throw new Error(`no ${selector} with ${text} in: ${document.body.innerText}`);
}"""


class Firefox:
    def __init__(self, runner, socket):
        self._runner, self._socket, self._ids = runner, socket, itertools.count()
        self.send_command(
            "session.new", capabilities={"alwaysMatch": {"acceptInsecureCerts": True}}
        )

    def send_command(self, method, **parameters):
        command = {"id": next(self._ids), "method": method, "params": parameters}
        self._runner.run(self._socket.send_json(command))
        reply = self._runner.run(self._socket.receive_json(timeout=60))
        assert reply["type"] == "success", reply
        return reply["result"]

    def open_console(self, alliance, bank, role, fragment=""):
        self._context = self.send_command("browsingContext.create", type="tab")["context"]
        url = f"{alliance.get_node(bank, 0).api_url}/{fragment}"
        self.send_command(
            "browsingContext.navigate", context=self._context, url=url, wait="complete"
        )
        self.fill_field("token", load_profile(alliance.get_profile_path(bank, role)).token)
        self.click_element("button", "Sign in")

    def find_element(self, selector, text="", action="", value=""):
        """Wait for an element that contains `text`, and return all its text."""
        outcome = self.send_command(
            "script.callFunction",
            functionDeclaration=FIND_ELEMENT,
            arguments=[
                {"type": "string", "value": item} for item in (selector, text, action, value)
            ],
            target={"context": self._context},
            awaitPromise=True,
        )
        assert outcome["type"] == "success", outcome["exceptionDetails"]["text"]
        return outcome["result"]["value"]

    def click_element(self, selector, text=""):
        self.find_element(selector, text, "click")

    def fill_field(self, name, value):
        self.find_element(f"[name={name}]", "", "fill", value)


@pytest.fixture
def firefox(tmp_path):
    if shutil.which("firefox-esr") is None:
        pytest.skip("Firefox is not installed")
    profile_directory = tmp_path / "profile"
    profile_directory.mkdir()
    preferences = {
        "browser.download.folderList": 2,
        "browser.download.dir": str(tmp_path),
        "network.dns.disabled": True,  # The test needs only 127.0.0.1
    }
    (profile_directory / "user.js").write_text(
        "".join(
            f'user_pref("{name}", {json.dumps(value)});\n' for name, value in preferences.items()
        )
    )
    command = [
        "firefox-esr",
        "--headless",
        "--remote-debugging-port=0",
        "--profile",
        profile_directory,
    ]
    address_path = profile_directory / "WebDriverBiDiServer.json"

    async def open_socket():
        port = json.loads(address_path.read_text())["ws_port"]
        http = aiohttp.ClientSession()
        return http, await http.ws_connect(f"ws://127.0.0.1:{port}/session")

    with subprocess.Popen(command) as process, asyncio.Runner() as runner:
        try:
            wait_until(lambda: address_path.exists() and address_path.read_text())
            http, socket = runner.run(open_socket())
            yield Firefox(runner, socket)
            runner.run(http.close())
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def alliance(create_module_alliance):
    return create_module_alliance(bank_count=2, nodes_per_bank=1)


def test_proposal_approval_result_and_revocation(alliance, firefox, tmp_path):
    firefox.open_console(alliance, "bank_01", "analyst")
    firefox.fill_field("title", "In Firefox")
    firefox.fill_field("purpose", "case_review")
    firefox.fill_field("sql", "SELECT 9007199254740993 AS n FROM alliance.accounts LIMIT 1")
    firefox.click_element("button", "Submit for approval")
    firefox.find_element(".timeline", "bank_01 (review)")
    (run,) = alliance.connect("bank_01").list_runs()

    firefox.open_console(alliance, "bank_01", "officer")
    firefox.click_element("a", "In Firefox")
    firefox.click_element("button", "Approve…")
    firefox.click_element("dialog button", "Approve")
    firefox.find_element(".sticky .badge", "Approved")
    for label in ("Contracts", "Revocations", "Holdings", "Policy", "Runs", "Audit log", "Health"):
        firefox.click_element("nav a", label)
        firefox.find_element("main:not(:has([role=alert])) h1", label)

    firefox.open_console(alliance, "bank_01", "analyst", f"#/runs/{run.run_id}")
    assert firefox.find_element(".result td") == "9007199254740993"
    firefox.click_element("button", "Download CSV")
    path = tmp_path / f"{run.run_id}.csv"
    text = wait_until(lambda: path.exists() and path.read_text(encoding="utf-8-sig"))
    assert text.split() == ['"n"', "9007199254740993"]

    alliance.connect("bank_01", "officer").revoke(contract_id=run.contract_id)
    firefox.click_element("button", "Download Arrow")
    assert firefox.find_element(".page-header .badge", "Revoked") == "Revoked"
