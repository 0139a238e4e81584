import pytest

import consentry


@pytest.mark.parametrize("name", consentry.__all__)
def test_lazy_export_resolves(name):
    assert callable(getattr(consentry, name))
