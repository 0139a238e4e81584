"""With another node paused, the console repeats no request that a healthy node is serving."""

import pytest

from tests.integration.console.test_status_messages import pause_nodes

# Return the number of copies, after 6 s, of a request that gets no response.
COUNT_SCRIPT = """async ([token, isUpload]) => {
  const { sendRequest } = await import("/console/core/http.js");
  const originalFetch = window.fetch;
  let copyCount = 0;
  window.fetch = (request, options) =>
    request.url?.endsWith("/v1/slow")
      ? new Promise(() => copyCount++)
      : originalFetch(request, options);
  sendRequest(token, "POST", "slow", { body: isUpload ? new Blob(["id"]) : {} });
  await new Promise((resolve) => setTimeout(resolve, 6000));
  return copyCount;
}"""
REPEATS_AT_OTHER_ADDRESS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="any other address counts as a load balancer"
)


@pytest.mark.parametrize(
    ("host", "is_upload"),
    [
        ("127.0.0.1", False),
        ("localhost", True),
        pytest.param("localhost", False, marks=REPEATS_AT_OTHER_ADDRESS),
    ],
)
def test_slow_request_to_a_healthy_node_is_sent_once(alliance, open_console, host, is_upload):
    url = alliance.get_node("bank_01", 0).api_url.replace("127.0.0.1", host)
    page = open_console("bank_01", "analyst", "#/runs", url=url)
    page.locator("nav").first.wait_for()
    token = alliance.connect("bank_01").profile.token
    with pause_nodes(alliance, "bank_01", [2]):
        assert page.evaluate(COUNT_SCRIPT, [token, is_upload]) == 1
