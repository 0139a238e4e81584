import pytest
from msgspec.structs import replace

from consentry.contracts.drafts import validate_contract
from consentry.contracts.term_versions import TERM_VERSIONS, compute_required_version
from consentry.model.errors import InvalidContractError
from consentry.wire.contract import CONTRACT_FORMAT_VERSION
from tests.support.policies import create_contract


def test_contract_must_name_a_version_that_has_its_terms(monkeypatch):
    monkeypatch.setitem(TERM_VERSIONS, "plan.fragments.row_filter", 98)
    monkeypatch.setitem(TERM_VERSIONS, "legal_basis", 99)
    assert compute_required_version(create_contract()) == CONTRACT_FORMAT_VERSION
    contract = create_contract(fragment_fields={"row_filter": "amount > 1"})
    assert compute_required_version(contract) == 98
    assert compute_required_version(replace(contract, legal_basis="law")) == 99
    validate_contract(replace(contract, format_version=98))
    with pytest.raises(InvalidContractError, match=r"97 lacks plan\.fragments\.row_filter"):
        validate_contract(replace(contract, format_version=97))
