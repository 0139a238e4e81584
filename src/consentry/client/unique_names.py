"""Makes the column names of a source or a result unique."""

import itertools


def make_unique(names: list[str]) -> list[str]:
    """Append `_2`, `_3`, ... to each repetition of a name."""
    unique_names: list[str] = []
    for name in names:
        if name in unique_names:
            candidates = (f"{name}_{number}" for number in itertools.count(2))
            used_names = {*names, *unique_names}
            name = next(candidate for candidate in candidates if candidate not in used_names)
        unique_names.append(name)
    return unique_names
