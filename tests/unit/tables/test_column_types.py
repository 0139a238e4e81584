import pytest

from consentry.contracts.column_types import is_widening, unite_types


@pytest.mark.parametrize(
    ("types", "expected"),
    [
        (["DECIMAL(15,2)", "DECIMAL(18,2)"], "DECIMAL(18,2)"),
        (["DECIMAL(18,2)", "DECIMAL(9,4)"], "DECIMAL(20,4)"),
        (["BIGINT", "DECIMAL(18,2)"], "DECIMAL(21,2)"),
        (["INTEGER", "BIGINT", "TINYINT"], "BIGINT"),
        (["UTINYINT", "USMALLINT"], "USMALLINT"),
        (["UINTEGER", "SMALLINT"], "BIGINT"),
        (["UBIGINT", "TINYINT"], "DECIMAL(20,0)"),
        (["UINTEGER", "INTEGER", "FLOAT"], "DOUBLE"),
        (['"NULL"', "DATE"], "DATE"),
        (['"NULL"', '"NULL"'], '"NULL"'),
        (["DECIMAL(38,0)", "DECIMAL(9,2)"], None),
        (["BIGINT", "DOUBLE"], None),
        (["DECIMAL(9,2)", "DOUBLE"], None),
        (["BIGINT", "VARCHAR"], None),
        (["DATE", "TIMESTAMP"], None),
        (["TIMESTAMP", "TIMESTAMP WITH TIME ZONE"], None),
        (["TIMESTAMP", "TIMESTAMP_NS"], None),
        (["DECIMAL(9,2)[]", "DECIMAL(18,2)"], None),
    ],
)
def test_types_are_united_only_if_every_value_is_kept(types, expected):
    assert unite_types(types) == unite_types(types[::-1]) == expected
    if expected is not None:
        assert all(is_widening(name, expected) for name in types)
        assert not any(is_widening(expected, name) for name in types if name != expected)
