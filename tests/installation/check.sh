#!/usr/bin/env bash
# Installs the committed HEAD outside the checkout, from a built wheel and from a git URL, without
# extras, and runs `consentry demo` from each installation, and the tutorials from the wheel.
#
# Usage: tests/installation/check.sh [PYTHON]
#
# Under root, the demo runs as DEMO_USER (default: nobody), who must be able to execute PYTHON.
set -euo pipefail

python=${1:-python3}
repository=$(git -C "$(dirname "$0")" rev-parse --show-toplevel)
work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
chmod 755 "$work_directory"
cd "$work_directory"

user_prefix=()
if [[ $EUID == 0 ]]; then
  user_prefix=(runuser --user "${DEMO_USER:-nobody}" --)
fi

run_demo() {
  echo "== $1: $("$1/bin/python" --version), user $("${user_prefix[@]}" id --user --name)"
  "${user_prefix[@]}" env --ignore-environment PATH=/usr/bin:/bin LANG=C.UTF-8 \
    "$work_directory/$1/bin/consentry" demo
}

git clone --quiet "$repository" clone
"$python" -m venv from_wheel
from_wheel/bin/pip wheel --quiet --no-deps --wheel-dir dist ./clone
cp clone/docs/tutorials/*.md clone/tests/installation/run_tutorials.py .
rm -rf clone
from_wheel/bin/pip install --quiet dist/consentry-*.whl
run_demo from_wheel
from_wheel/bin/python run_tutorials.py ./*.md

"$python" -m venv from_git
from_git/bin/pip install --quiet "git+file://$repository"
run_demo from_git

echo "Both installations ran the demo."
