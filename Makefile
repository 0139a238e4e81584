PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
# Each test process may run a whole alliance, so use a quarter of the cores.
TEST_JOBS ?= $(shell $(PYTHON) -c 'import os; print(min(8, max(1, len(os.sched_getaffinity(0)) // 4)))')

.PHONY: install demo test test-installation lint lock

install: $(INSTALLED)

demo: $(INSTALLED)
	$(BIN)/consentry demo

test: $(INSTALLED)
	$(BIN)/pytest -q --numprocesses $(TEST_JOBS) --dist loadfile

# Installs a wheel and a git URL outside the checkout, and runs the demo from each.
test-installation:
	tests/installation/check.sh $(PYTHON)

lint: $(INSTALLED)
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

lock:
	uv pip compile pyproject.toml --all-extras --universal --python-version 3.11 \
		--no-header --no-annotate --quiet --output-file requirements.lock

$(INSTALLED): pyproject.toml requirements.lock
	$(PYTHON) -m venv .venv
	$(BIN)/pip install --quiet --no-deps --requirement requirements.lock
	$(BIN)/pip install --quiet --no-deps --editable .
	touch $@
