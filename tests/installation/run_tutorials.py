"""Runs the Python blocks of tutorials and notebooks on a new local alliance.

Usage: python run_tutorials.py FILE...
"""

import json
import os
import re
import sys
import tempfile
from pathlib import Path

from consentry.devtools.alliance import LocalAlliance


def list_blocks(path):
    if path.suffix == ".ipynb":
        cells = json.loads(path.read_text())["cells"]
        return ["".join(cell["source"]) for cell in cells if cell["cell_type"] == "code"]
    return re.findall(r"^```python\n(.*?)^```", path.read_text(), re.DOTALL | re.MULTILINE)


def run_tutorials(paths):
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalAlliance.create(
            Path(directory, "alliance"), bank_count=4, nodes_per_bank=1
        ) as alliance,
    ):
        os.environ["CONSENTRY_PROFILE"] = str(alliance.get_profile_path("bank_01", "analyst"))
        for path in paths:
            blocks, namespace = list_blocks(path), {}
            assert blocks, f"{path} has no Python block"
            for block in blocks:
                exec(compile(block, path, "exec"), namespace)
            print(f"ran {path.name}")


if __name__ == "__main__":
    run_tutorials(list(map(Path, sys.argv[1:])))
