"""A derived name that spells a source column replaces it, or is refused."""

import click
import pyarrow as pa
import pytest

from consentry.cli.table import load_table
from consentry.model.errors import InvalidRequestError
from tests.unit.loading.conversion import convert

CSV = b"id,Card No.\n1,x4111\n"


@pytest.mark.parametrize("name", ["card_no", "card_no ", " CARD_NO ", "Card No.", "card no. "])
@pytest.mark.parametrize("schema", [{}, {"Card No.": "VARCHAR"}])
def test_spelling_of_a_column_replaces_it(name, schema):
    actual = convert(CSV, derive={name: "right(card_no, 2)"}, schema=schema)
    assert actual == {"id": ("BIGINT", ["1"]), "card_no": ("VARCHAR", ["11"])}


def test_name_replaces_a_column_that_has_outer_spaces():
    actual = convert(pa.table({"card ": ["4111"]}), derive={"card": 'right("card ", 2)'})
    assert actual == {"card ": ("VARCHAR", ["11"])}


@pytest.mark.parametrize("derive", [{"card-no": "1"}, {"card_no": "1", "card_no ": "2"}])
def test_ambiguous_name_is_refused(derive):
    with pytest.raises(InvalidRequestError, match="derive"):
        convert(CSV, derive=derive)


@pytest.mark.parametrize(
    ("data", "name", "source_name"),
    [
        (pa.table({"Order Date": ["x"]}), "order_date", "Order Date"),
        (b"Fee\n1\n", "Fee (%)", "fee"),
    ],
)
def test_other_name_than_the_sources_own_adds_a_column(data, name, source_name):
    assert list(convert(data, derive={name: f'"{source_name}"'})) == [source_name, name]


def test_new_names_have_no_outer_spaces():
    assert list(convert(CSV, rename={"id ": " key"}, derive={"n ": "1"})) == ["key", "card_no", "n"]


def test_options_ignore_spaces_around_the_equals_sign():
    arguments = ["t", "t.csv", "--derive", "a = b = 1", "--rename", "c = d", "--type", "e = DATE"]
    options = load_table.make_context("load", arguments).params
    assert options["derive"] == {"a": "b = 1"}
    assert [*options["rename"].values(), *options["types"].values()] == ["d", "DATE"]
    with pytest.raises(click.BadParameter):
        load_table.make_context("load", ["t", "t.csv", "--derive", " = 1"])
