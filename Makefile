PYTHON ?= python3
BIN := .venv/bin
INSTALLED := .venv/.installed
BENCH_CACHE ?= /tmp/consentry-data
# Each test process may run a whole alliance, so use a quarter of the cores.
TEST_JOBS ?= $(shell $(PYTHON) -c 'import os; print(min(8, max(1, len(os.sched_getaffinity(0)) // 4)))')

.PHONY: install demo test test-installation test-memory lint lock

install: $(INSTALLED)

demo: $(INSTALLED)
	$(BIN)/consentry demo

test: $(INSTALLED)
	$(BIN)/pytest -q --numprocesses $(TEST_JOBS) --dist loadfile

# Installs a wheel and a git URL outside the checkout, and runs the demo from each.
test-installation:
	tests/installation/check.sh $(PYTHON)

# Compares TPC-H and every reference analysis with pooled DuckDB, on five escrow nodes whose memory
# together is a tenth of the tables. The reference tables stay in BENCH_CACHE.
test-memory: $(INSTALLED)
	CONSENTRY_TPCH_SCALE=1.5 CONSENTRY_TPCH_NODES=5 \
		$(BIN)/pytest -q tests/integration/analyses/test_tpch.py -k little_memory
	$(BIN)/python -m bench.reference local --cache $(BENCH_CACHE) --scale 0.1 --node-memory-mib 95 \
		--id-form integer --passes widest,join --analyses all --fault-share 0 --require-delivery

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
