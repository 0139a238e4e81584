import pytest

from tests.support.planner.execution import Alliance

OWNERS = ("bank_01", "bank_02", "bank_03")

# Keys repeat within and across owners and are sometimes NULL. bank_03 has no accounts.
OWNER_SQL = """
CREATE TABLE {owner}.payments AS SELECT
    CAST(i AS BIGINT) AS id,
    CAST(nullif(hash(i, 1) % 12, 11) AS INTEGER) AS src,
    CAST(nullif(hash(i, 2) % 12, 10) AS INTEGER) AS dst,
    CAST(nullif(hash(i, 3) % 40, 39) * 25.25 AS DECIMAL(10, 2)) AS amount,
    TIMESTAMPTZ '2027-01-01 00:00:00+00' + to_hours(CAST(hash(i, 4) % 500 AS INTEGER)) AS paid_at,
    ['card', 'wire', 'cash', NULL][CAST(hash(i, 5) % 4 AS INTEGER) + 1] AS kind,
    'memo ' || i AS memo
FROM range({index} * 100, {index} * 100 + 60) t(i);
CREATE TABLE {owner}.accounts AS SELECT
    CAST(nullif(i % 13, 12) AS INTEGER) AS account,
    'name ' || i AS name,
    'ssn-' || i AS ssn,
    ['US', 'CA', 'MX'][i % 3 + 1] AS country,
    CAST(i AS DOUBLE) / 8 AS score,
    [CAST(i AS INTEGER), 1] AS tags,
    {{'city': 'city ' || i % 2, 'zip': CAST(i AS INTEGER)}} AS "Home Address"
FROM range({index} * 7, {index} * 7 + 9) t(i) WHERE {index} < 2;
"""


@pytest.fixture(scope="session")
def alliance():
    setup_sql = "".join(OWNER_SQL.format(owner=o, index=i) for i, o in enumerate(OWNERS))
    return Alliance(OWNERS, setup_sql)
