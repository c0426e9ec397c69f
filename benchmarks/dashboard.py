"""Time the dashboard's search on a long history, and its page of a large run in Chromium."""

import argparse
import contextlib
import functools
import shutil
import subprocess
import sys
import tempfile
import urllib.parse
from collections.abc import Iterator
from pathlib import Path

from playwright.sync_api import Page, sync_playwright

import caravel
from benchmarks.history import (
    build_run_id,
    create_shard,
    get_submission_time,
    populate_history,
    report_latency,
)

CHROMIUM_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
]


@contextlib.contextmanager
def start_dashboard(cluster_file: Path) -> Iterator[str]:
    command = [
        sys.executable,
        "-m",
        "caravel",
        "dashboard",
        "--port=0",
        f"--cluster={cluster_file}",
    ]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        try:
            yield process.stdout.readline().split()[-1]
        finally:
            process.terminate()


def measure_searches(page: Page, url: str) -> None:
    def check_search(parameters: dict[str, str], expected_count: int) -> bool:
        response = page.request.get(
            url.replace("?", f"api/runs?{urllib.parse.urlencode(parameters)}&")
        )
        return len(response.json()["runs"]) == expected_count

    for name, parameters, expected_count in [
        ("newest_page", {}, 100),
        ("oldest_page", {"cursor": f"{get_submission_time(100)}_"}, 100),
        ("common_substring", {"search": "LOOD"}, 100),
        ("absent_substring", {"search": "delta"}, 0),
        ("absent_non_ascii_substring", {"search": "rhône"}, 0),
        ("one_user", {"search": "analyst-100"}, 100),
        ("all_users", {"search": "analyst"}, 100),
        ("run_id", {"search": build_run_id(5)}, 1),
    ]:
        report_latency(name, functools.partial(check_search, parameters, expected_count), 5)


def measure_run_page(page: Page, url: str, client: caravel.Client, task_count: int) -> None:
    graph = {str(index): (abs, index) for index in range(task_count)}
    run = client.submit_graph(graph, list(graph))
    run.wait()

    def open_page() -> bool:
        page.goto("about:blank")
        page.goto(f"{url}#/runs/{run.id}")
        page.locator("#timeline-summary", has_text=f"{task_count:,} tasks").wait_for()
        return page.locator("#slowest-tasks tbody tr").count() == 10

    report_latency(f"page_of_{task_count}_tasks", open_page, 5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=1_800_000, help="at least 200,000")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="caravel-dashboard-") as directory_name:
        directory = Path(directory_name)
        populate_history(directory, create_shard(directory), options.runs)
        with (
            caravel.LocalCluster(workers=4, slots=2, directory=directory) as cluster,
            cluster.connect() as client,
            start_dashboard(cluster.cluster_file) as url,
            sync_playwright() as playwright,
        ):
            browser = playwright.chromium.launch(
                executable_path=shutil.which("chromium"), args=CHROMIUM_FLAGS
            )
            measure_searches(page := browser.new_page(), url)
            for task_count in (100, 6000, 100_000):
                measure_run_page(page, url, client, task_count)


if __name__ == "__main__":
    main()
