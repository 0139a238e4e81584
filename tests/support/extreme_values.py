"""Column values and constants on which two evaluators of a filter are likely to disagree."""

import datetime
from decimal import Decimal

NUMBERS = ["-128", "-1", "0", "1", "2", "127"]
TIMES = ["'-infinity'", "'1969-12-31'", "'2026-10-01'", "'2026-10-02'", "'infinity'"]
TIMESTAMPS = [*TIMES, "'2026-10-01 12:00:00'", "'2026-10-01 12:00:00.5'"]
COLUMN_VALUES = {
    "TINYINT": NUMBERS,
    "INTEGER": [*NUMBERS, "2147483647"],
    "BIGINT": [*NUMBERS, "9007199254740993", "-9223372036854775808"],
    "UBIGINT": ["0", "1", "18446744073709551615"],
    "DECIMAL(4,1)": [*NUMBERS, "1.5", "-999.9"],
    "DECIMAL(12,2)": [*NUMBERS, "1.49", "1.5", "1.51"],
    "DECIMAL(30,2)": [*NUMBERS, "1.5"],
    "DOUBLE": [*NUMBERS, "1.5", "0.1", "'-0.0'", "'nan'", "'inf'", "9007199254740992"],
    "FLOAT": [*NUMBERS, "0.1"],
    "VARCHAR": ["''", "'1'", "'A'", "'a'", "'a '", "'é'", "'z'", "'2026-10-01'"],
    "DATE": TIMES,
    "TIMESTAMP": TIMESTAMPS,
    "TIMESTAMPTZ": TIMESTAMPS,
    "TIMESTAMP_NS": TIMESTAMPS[1:4],
    "BOOLEAN": ["true", "false"],
    "UUID": ["'00000000-0000-0000-0000-000000000001'"],
}
PARAMETERS = {
    "small": 1,
    "large": 9007199254740993,
    "exact": Decimal("1.50"),
    "fine": Decimal("1.495"),
    "real": 0.1,
    "text": "a",
    "iso": "2026-10-01T12:00:00",
    "day": datetime.date(2026, 10, 1),
    "noon": datetime.datetime(2026, 10, 1, 12),
    "zoned": datetime.datetime(2026, 10, 1, 12, tzinfo=datetime.UTC),
    "nothing": None,
}
CONSTANTS = [
    *sorted({value for values in COLUMN_VALUES.values() for value in values}),
    *(f"${name}" for name in PARAMETERS),
    *["128", "1.495", "1e0", "0x01", "1_0", "NULL", "'2026-02-30'", "'2026-10-01 24:00:00'"],
]
OPERATORS = ["=", "<>", "<", "<=", ">", ">="]
