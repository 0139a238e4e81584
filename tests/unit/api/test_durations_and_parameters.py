"""The command line keeps a duration's unit, and all of a parameter's text."""

import pyarrow as pa
import pytest

from consentry.cli.results import convert_to_records, write_batches
from consentry.cli.runs import load_values
from consentry.model.errors import InvalidContractError


@pytest.mark.parametrize(
    ("ticks", "unit", "expected"),
    [
        (90, "s", "00:01:30"),
        (90_500, "ms", "00:01:30.500000"),
        (90 * 10**9, "ns", "00:01:30"),
        (1500, "ns", "00:00:00.000001500"),
        (-90_000_001, "us", "-00:01:30.000001"),
        (360_000, "s", "100:00:00"),
    ],
)
def test_duration_is_written_like_an_interval(ticks, unit, expected, tmp_path):
    array = pa.array([ticks, None], pa.duration(unit))
    table = pa.table({"plain": array, "encoded": array.dictionary_encode()})
    assert convert_to_records(table) == [
        {"plain": expected, "encoded": expected},
        {"plain": None, "encoded": None},
    ]
    lists = pa.table({"v": pa.ListArray.from_arrays([0, 2], array)})
    assert convert_to_records(lists) == [{"v": [expected, None]}]
    write_batches(table.to_batches(), path := tmp_path / "result.csv")
    cell = f"'{expected}" if ticks < 0 else expected  # A spreadsheet would read a formula.
    assert path.read_text().splitlines()[1:] == [f'"{cell}","{cell}"', ","]


@pytest.mark.parametrize("text", ["INV #12", "é😀 #12", "#12", "[a, b] #c", "&co Ltd", "[&a b]"])
def test_parameter_with_text_that_yaml_omits_is_refused(text):
    with pytest.raises(InvalidContractError, match=r"parameters\.ref: YAML would omit"):
        load_values({"ref": text})


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ('"INV #12"', "INV #12"),
        ("INV#12", "INV#12"),
        ("A & B", "A & B"),
        ("[é😀, 'ü #1', b]", ["é😀", "ü #1", "b"]),
    ],
)
def test_parameter_keeps_a_sign_that_is_part_of_its_text(text, expected):
    assert load_values({"ref": text}) == {"ref": expected}


def test_parameter_is_null_only_if_its_text_says_so():
    assert load_values({"ref": "null"}) == {"ref": None}
    with pytest.raises(InvalidContractError, match=r"parameters\.ref: has no value"):
        load_values({"ref": ""})
