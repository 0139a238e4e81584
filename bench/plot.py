"""Draws the runs in `figures.csv` for docs/performance.md: `python -m bench.plot`."""

from pathlib import Path

import matplotlib.pyplot as plt
import pandas as pd

_FIGURES_PATH = Path(__file__).with_name("figures.csv")
_OUTPUT_PATH = Path(__file__).parents[1] / "docs/images/performance.svg"
_TITLES = {
    "small_p50_ms": "Small analyses, p50 (ms)",
    "small_p99_ms": "Small analyses, p99 (ms)",
    "analyses_per_core_hour": "Analyses per core-hour",
}


def draw_figures() -> None:
    runs = pd.read_csv(_FIGURES_PATH)
    # Text stays text, and element ids are stable, so that the SVG is small and reproducible.
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "consentry", "font.size": 9})
    figure, panels = plt.subplots(1, len(_TITLES), figsize=(8, 2.6), layout="constrained")
    for panel, (column, title) in zip(panels, _TITLES.items(), strict=True):
        values = runs.pivot(index="seed", columns="version", values=column)
        values[runs["version"].unique()].plot.bar(
            ax=panel, title=title, rot=0, legend=False, color=["#a8a8a8", "#1f6fb2"]
        )
        panel.spines[["top", "right"]].set_visible(False)
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=2)
    figure.savefig(_OUTPUT_PATH, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    draw_figures()
