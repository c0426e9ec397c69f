PYTHON ?= python3
BIN := .venv/bin

.PHONY: demo test test-slow test-dask lint benchmark

demo: .venv/installed-examples
	$(BIN)/python examples/satellite_maps.py $(if $(SCENE),"$(SCENE)")

test: lint
	$(BIN)/pytest --numprocesses auto --maxprocesses 16 --dist worksteal -rfEs -m 'not slow'

test-slow: .venv/installed-dev
	$(BIN)/pytest --numprocesses auto --maxprocesses 6 --dist worksteal -rfEs -m slow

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
