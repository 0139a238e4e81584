"""Runs the reference wave with each scheduling change removed. See journal/ablations.md."""

import compileall
import json
import site
import subprocess
import tempfile
import venv
from collections.abc import Sequence
from pathlib import Path

import click

from bench.process import prepare_process
from bench.report import Report, format_report

COMMIT = "246ee71"  # The patches apply to this commit's source.

_REPOSITORY = Path(__file__).parents[2]
_PATCHES = {p.stem: p for p in sorted(Path(__file__).parent.glob("scheduling_patches/*.patch"))}
_VARIANTS = {
    "unpatched": [],
    **{name: [path] for name, path in _PATCHES.items()},
    "all_patches": list(_PATCHES.values()),
}


def create_interpreter(directory: Path, checkout: Path | None, patches: Sequence[Path]) -> Path:
    """Return an interpreter that has this one's libraries, and a patched copy of the source."""
    venv.create(directory, symlinks=True)
    command = ["git", "-C", str(_REPOSITORY), "archive", COMMIT]
    command = ["tar", "-cC", str(checkout)] if checkout else command
    archive = subprocess.check_output([*command, "src"])
    subprocess.run(["tar", "-x"], input=archive, cwd=directory, check=True)
    for patch in patches:
        subprocess.run(["git", "apply", patch], cwd=directory, check=True)
    compileall.compile_dir(directory / "src", quiet=1)
    [packages] = directory.glob("lib/*/site-packages")
    paths = [str(directory / "src"), *site.getsitepackages()]
    (packages / "source.pth").write_text("\n".join(paths))
    return directory / "bin" / "python"


def run_wave(interpreter: Path, arguments: Sequence[str]) -> Report:
    """Raises `CalledProcessError` if a result is wrong."""
    command = [str(interpreter), "-m", "bench.reference", "local", "--json", "--fault-share=0"]
    output = subprocess.check_output([*command, *arguments], cwd=_REPOSITORY)
    [report] = json.loads(output).values()
    assert Path(report["source"]).is_relative_to(interpreter.parents[1])
    classes, cost = report["classes"], report["cost"]
    return {
        **{name: [group["p50"], group["p99"]] for name, group in classes.items()},
        "wall": cost["wall_seconds"],
        "cpu": cost["node_cpu_seconds"],
        "gb": cost["released_gb"],
        "releases": sum(group["releases"] for group in classes.values()),
        "undelivered": sum(group["undelivered"] for group in classes.values()),
        "checked": report["checked"]["count"],
    }


@click.command(context_settings={"show_default": True})
@click.option(
    "--variant", "names", type=click.Choice(_VARIANTS), multiple=True, default=list(_VARIANTS)
)
@click.option("--repeats", "repeat_count", default=3)
@click.option(
    "--checkout",
    type=click.Path(exists=True, resolve_path=True, path_type=Path),
    help=f"The files of commit {COMMIT}. Default: read them with git.",
)
@click.argument("arguments", nargs=-1)
def main(names: list[str], repeat_count: int, checkout: Path | None, arguments: list[str]) -> None:
    """Run the variants in turn, and print each class's p50 and p99 in seconds.

    ARGUMENTS, after `--`, go to `python -m bench.reference local`, which needs `--cache`.
    """
    prepare_process()
    with tempfile.TemporaryDirectory(prefix="consentry-variants-") as directory_name:
        interpreters = {
            name: create_interpreter(Path(directory_name, name), checkout, _VARIANTS[name])
            for name in names
        }
        for _ in range(repeat_count):
            for name, interpreter in interpreters.items():
                click.echo(format_report({name: run_wave(interpreter, arguments)}))


if __name__ == "__main__":
    main()
