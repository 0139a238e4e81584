import pytest
from click.testing import CliRunner

from consentry.cli.main import main


@pytest.mark.parametrize(
    "command",
    [
        "table delete-rows payments --where id=1 --where=true --yes",
        "revoke --table payments --table accounts",
    ],
)
def test_repeated_option_is_a_usage_error(command):
    result = CliRunner().invoke(main, command.split())
    assert result.exit_code == 2
    assert "can be given only once" in result.output
