PYTHON ?= python3
BIN := .venv/bin
PYTEST := $(BIN)/pytest --numprocesses auto --max-runnable-per-core 2 -rsfE

.PHONY: demo test test-fast test-slow test-dask bytecode lint benchmark

demo: .venv/installed-examples
	$(BIN)/python examples/satellite_maps.py $(if $(SCENE),"$(SCENE)")

test: lint test-fast

test-fast: bytecode
	$(PYTEST) -m 'not slow' $(OPTIONS)

test-slow: bytecode
	$(PYTEST) -m slow $(OPTIONS)

# With PYTHONDONTWRITEBYTECODE, each of the tests' thousands of processes would compile the source.
bytecode: .venv/installed-dev
	$(BIN)/python -m compileall -q -j 0 src tests benchmarks examples

test-dask: .venv/installed-dev
	$(BIN)/python -m tests.dask_suite

lint: .venv/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

benchmark: .venv/installed-examples
	$(BIN)/python -m benchmarks.mix $(OPTIONS)

$(BIN)/pip:
	$(PYTHON) -m venv .venv

.venv/installed-%: pyproject.toml | $(BIN)/pip
	$(BIN)/pip install --quiet --editable ".[$*]"
	touch $@
