"""Removes the notices below the rows of a CSV file, and refuses a total row."""

import re
from collections.abc import Callable, Sequence
from itertools import pairwise

from consentry.client.loading.csv_records import NUMBER_PATTERN, parse_records
from consentry.client.loading.source import WarningCallback
from consentry.client.loading.temporary_copy import TemporaryCopy
from consentry.model.errors import InvalidRequestError

FOOTER_HINT = "Set skip_footer_lines to the number of non-empty lines below the last row, or to 0"
TOTAL_WORDS = (
    r"((grand|sub|zwischen)[ -]?)?"
    r"(total[es]?|totaal|totaux|sum|summe|suma|somme|(ins)?gesamt(summe|betrag)?)"
)

_TAIL_BYTES = 1 << 20
TOTAL_LABEL_PATTERN = re.compile(rf"{TOTAL_WORDS}( amount)?( ?\(.*\))? ?:?", re.IGNORECASE)
_ROW_COUNT_PATTERN = re.compile(r"\(\d+ rows?( affected)?\)|\d+ rows? selected\.")  # SQL clients
_SENTENCE_PATTERN = re.compile(r'([^\s,"]+,? ){4,}[^\s,"]+\s*')


def remove_footer(
    copy: TemporaryCopy,
    delimiter: str,
    line_count: int | None,
    sample_rows: Sequence[list[str]],
    describe_offset: Callable[[int], str],
    report_warning: WarningCallback,
    *,
    has_one_column: bool,
    is_frame: bool,
) -> list[str]:
    """Truncate the normalized rows in `copy`. Return the last row's cells if it may be a total.

    `line_count` is `skip_footer_lines`, and `sample_rows` are the first rows of the file.
    A frame has no such option, so with `is_frame` no line is skipped that has a row's fields.
    """
    with copy.path.open("rb") as file:
        start = file.seek(max(0, copy.path.stat().st_size - _TAIL_BYTES))
        tail = file.read()
    # DOS programs end a text file with this byte.
    if (stripped := tail.rstrip(b" \n")).endswith(b"\x1a"):
        tail = stripped.rstrip(b"\x1a")
    lines = tail.splitlines(keepends=True)
    empty_characters = f" \n{delimiter}".encode() + (b"" if has_one_column else b'"')
    indexes = [i for i, line in enumerate(lines) if not _is_empty(line, empty_characters)]

    def get_offset(index: int) -> int:
        return start + sum(map(len, lines[:index]))

    def get_cells(index: int) -> list[str]:
        """Return no cells for the last line of a field that has line breaks."""
        text = lines[index].decode(errors="replace")
        # Below an empty line, the commas of a sentence separate nothing unless the rows' do.
        is_sentence = delimiter == "," and _SENTENCE_PATTERN.fullmatch(text)
        if (
            is_sentence
            and _is_empty(lines[index - 1], empty_characters)
            and b", " not in lines[indexes[0]]
        ):
            return [text.strip()]
        return [] if text.count('"') % 2 else next(parse_records([text], delimiter)).cells

    if line_count is not None:
        if line_count > len(indexes):
            raise InvalidRequestError(f"skip_footer_lines={line_count} exceeds the rows")
        del indexes[len(indexes) - line_count :]
    notice_index = len(indexes)
    while line_count is None and notice_index and _is_text(get_cells(indexes[notice_index - 1])):
        notice_index -= 1
    is_separated = False
    # Some files have an empty line below every row.
    row_spacing = min((b - a for a, b in pairwise(indexes[:notice_index])), default=1)
    samples = [row[0] for row in sample_rows if any(row[1:]) and not has_one_column]
    if has_one_column and line_count is None:
        # Any line fits one column, and an empty line may be a NULL.
        while indexes and _ROW_COUNT_PATTERN.fullmatch(text := "".join(get_cells(indexes[-1]))):
            report_warning(f"skipped the footer line {text!r:.80}")
            indexes.pop()
        gaps = [i for i in range(1, len(indexes)) if indexes[i - 1] + 1 < indexes[i]]
        if gaps and gaps[-1] >= notice_index:
            values = [lines[i].decode(errors="replace") for i in indexes[: gaps[-1]]]
            index = indexes[gaps[-1]]
            if _is_prose(text := get_cells(index)[0], values, is_complete=False):
                raise InvalidRequestError(
                    f"{describe_offset(get_offset(index))}: {text[:80]!r} may be a row or a "
                    f"footer. {FOOTER_HINT}"
                )
    for position in range(notice_index, len(indexes)) if samples and notice_index else ():
        index, cells = indexes[position], get_cells(indexes[position])
        is_separated |= indexes[position - 1] + row_spacing < index
        is_prose = _is_prose(cells[0], samples, is_complete=lines[index].endswith(b"\n"))
        if cells[1:] and is_prose and not (is_separated and " " in cells[0].strip()):
            raise InvalidRequestError(
                f"{describe_offset(get_offset(index))}: {cells[0][:80]!r} may be a row or a "
                f"footer. {FOOTER_HINT}"
            )
        if is_prose or (is_separated and not cells[1:]):
            for skipped_index in indexes[position:]:
                text, *other_cells = get_cells(skipped_index)
                if is_frame and other_cells:
                    raise InvalidRequestError(
                        f"{describe_offset(get_offset(skipped_index))}: {text[:80]!r} may be a row "
                        "or a footer. Delete the line, or move it among the rows"
                    )
                report_warning(f"skipped the footer line {text!r:.80}")
            del indexes[position:]
            break
        if not cells[1:]:
            break  # The reader reports the missing fields.
    copy.remove_tail(get_offset(indexes[-1] + 1) if indexes else start)
    if line_count is not None or len(indexes) < 2:
        return []
    cells = [cell.strip() for cell in get_cells(indexes[-1])]
    labels = [cell for cell in cells if TOTAL_LABEL_PATTERN.fullmatch(cell)]
    is_ordinary_value = sum(labels[0] in row for row in sample_rows) > 1 if labels else False
    if labels and not is_ordinary_value and any(map(NUMBER_PATTERN.fullmatch, cells)):
        raise InvalidRequestError(
            f"{describe_offset(get_offset(indexes[-1]))}: {labels[0]!r} looks like the label of a "
            f"total row. {FOOTER_HINT}"
        )
    return cells


def _is_empty(line: bytes, empty_characters: bytes) -> bool:
    return not line.strip(empty_characters) and not line.count(b'"') % 2


def _is_text(cells: list[str]) -> bool:
    """Return whether only the first of `cells` has a value, and that value has a letter."""
    return bool(cells) and any(map(str.isalpha, cells[0])) and not "".join(cells[1:]).strip()


def _is_prose(cell: str, samples: Sequence[str], *, is_complete: bool) -> bool:
    """Return whether `cell` is unlike the first column's `samples`, even if they were truncated."""
    word_count = len(cell.split())
    if not any(character.isalpha() for sample in samples for character in sample):
        return is_complete or word_count > 1
    return word_count > 1 + max(len(sample.split()) for sample in samples)
