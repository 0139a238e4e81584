"""Draws the waves in `figures/` for docs/performance.md: `python -m bench.plot`."""

from pathlib import Path

import matplotlib.pyplot as plt
import pandas as pd
from matplotlib.figure import Figure

_INPUT_PATH = Path(__file__).with_name("figures") / "waves.csv"
_OUTPUT_PATH = Path(__file__).parents[1] / "docs/images/waves.svg"
_TITLES = {
    "small_p50": "Small p50 (s)",
    "small_p99": "Small p99 (s)",
    "medium_p99": "Medium p99 (s)",
    "large_p99": "Large p99 (s)",
}


def draw_waves(waves: pd.DataFrame) -> Figure:
    figure, panels = plt.subplots(1, len(_TITLES), figsize=(9, 2.6), layout="constrained")
    for panel, (column, title) in zip(panels, _TITLES.items(), strict=True):
        values = waves.pivot(index="wave", columns="version", values=column)
        values.plot.bar(ax=panel, title=title, rot=0, legend=False, color=["#a8a8a8", "#1f6fb2"])
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=2)
    return figure


def main() -> None:
    # Text stays text, and element ids are stable, so that the SVG is small and reproducible.
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "consentry", "font.size": 9})
    plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False})
    figure = draw_waves(pd.read_csv(_INPUT_PATH))
    figure.savefig(_OUTPUT_PATH, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
