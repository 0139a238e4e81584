"""Draws the runs in `figures/` for docs/performance.md: `python -m bench.plot`."""

from pathlib import Path

import matplotlib.pyplot as plt
import pandas as pd
from matplotlib.figure import Figure

_INPUT_DIRECTORY = Path(__file__).with_name("figures")
_OUTPUT_DIRECTORY = Path(__file__).parents[1] / "docs/images"
_VERSION_TITLES = {
    "small_p50_ms": "Small analyses, p50 (ms)",
    "small_p99_ms": "Small analyses, p99 (ms)",
    "cpu_ms": "CPU per analysis (ms)",
    "wave_seconds": "Wave of 300 (s)",
}


def draw_versions(runs: pd.DataFrame) -> Figure:
    figure, panels = plt.subplots(1, len(_VERSION_TITLES), figsize=(9, 2.6), layout="constrained")
    for panel, (column, title) in zip(panels, _VERSION_TITLES.items(), strict=True):
        values = runs.pivot(index="seed", columns="version", values=column)
        values[runs["version"].unique()].plot.bar(
            ax=panel, title=title, rot=0, legend=False, color=["#a8a8a8", "#1f6fb2"]
        )
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=2)
    return figure


def draw_cpu_time(waves: pd.DataFrame) -> Figure:
    scales = waves.groupby("scale")
    figure, panels = plt.subplots(len(scales), figsize=(8, 3.2), layout="constrained")
    for panel, (scale, rows) in zip(panels, scales, strict=True):
        parts = rows.drop(columns="scale").set_index("system")
        title = f"Mean CPU per analysis in a wave at scale {scale} (ms)"
        parts.plot.barh(ax=panel, stacked=True, title=title, legend=False, ylabel="")
        panel.invert_yaxis()
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside right center")
    return figure


def main() -> None:
    # Text stays text, and element ids are stable, so that the SVG is small and reproducible.
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "consentry", "font.size": 9})
    plt.rcParams.update({"axes.spines.top": False, "axes.spines.right": False})
    for name, draw_figure in {"versions": draw_versions, "cpu": draw_cpu_time}.items():
        figure = draw_figure(pd.read_csv(_INPUT_DIRECTORY / f"{name}.csv"))
        figure.savefig(_OUTPUT_DIRECTORY / f"{name}.svg", metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
