"""A download ends when its API token is revoked."""

import http.client
import ssl
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from consentry.client.profile import load_profile
from tests.support.alliances import TIMEOUT_SECONDS, create_contract

# Far more than the socket buffers hold
SQL = """SELECT sha256(t.transaction_id || '-' || r.range) AS digest
FROM (FROM bank_02.transactions ORDER BY transaction_id LIMIT 500) t, range(2000) r"""


def test_revoked_token_ends_an_open_download(alliance, analyst):
    admin = alliance.connect("bank_01", "admin")
    issued = admin.create_token("analyst", ["analyst"])
    run = analyst.submit(create_contract(sql=SQL, owners=["bank_02"], parameters={}))
    assert run.wait(TIMEOUT_SECONDS).state == "ready"
    profile = load_profile(alliance.get_profile_path("bank_01", "analyst"))
    context = ssl.create_default_context(cadata=profile.ca_certificate)
    address = urlsplit(profile.urls[0]).netloc
    connection = http.client.HTTPSConnection(address, context=context, timeout=TIMEOUT_SECONDS)
    with closing(connection):
        headers = {"Authorization": f"Bearer {issued.token}"}
        connection.request("GET", f"/v1/runs/{run.run_id}/result", headers=headers)
        response = connection.getresponse()
        assert response.status == 200
        admin.revoke_token(issued.info.token_id)
        with pytest.raises((OSError, http.client.HTTPException)):
            response.read()
