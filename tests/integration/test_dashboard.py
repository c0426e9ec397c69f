import json
import re
import shutil
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

import pytest

from tests.integration.client_tasks import add, print_line, read_file, sum_values, wait_for_file

MARKUP = "<img src=x id=injected>"
CHROMIUM_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


@pytest.fixture(scope="module")
def dashboard_url(cluster):
    command = [Path(sys.executable).with_name("caravel"), "dashboard", "--port", "0"]
    command += ["--cluster", cluster.cluster_file]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        yield process.stdout.readline().split()[-1]
        process.terminate()


@pytest.fixture
def page(dashboard_url):
    """A browser page that fails its test on a script error or a request to another origin."""
    sync_api = pytest.importorskip("playwright.sync_api")
    if (executable_path := shutil.which("chromium")) is None:
        pytest.skip("chromium is not on PATH")
    script_errors, request_urls = [], []
    with sync_api.sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path, args=CHROMIUM_FLAGS)
        browser_page = browser.new_page()
        browser_page.on("pageerror", lambda error: script_errors.append(error))
        browser_page.on("request", lambda request: request_urls.append(request.url))
        yield browser_page
        browser.close()
    assert script_errors == []
    assert all(url.startswith(dashboard_url.partition("?")[0]) for url in request_urls)


@pytest.mark.parametrize("path", ["", "api/runs", "api/cluster?token=wrong", "?token=%C3%A9"])
def test_request_without_the_token_is_refused(dashboard_url, path):
    assert dashboard_url.startswith("http://127.0.0.1:")
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with pytest.raises(urllib.error.HTTPError, match="401"):
        opener.open(dashboard_url.partition("?")[0] + path)


@pytest.mark.parametrize(("status", "run_count"), [("completed", 1), ("running", 0)])
def test_search_by_id_respects_the_status(dashboard_url, client, status, run_count):
    (run := client.submit(add.bind(1, 2))).wait()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = dashboard_url.replace("?", f"api/runs?search={run.id}&status={status}&")
    assert len(json.load(opener.open(url))["runs"]) == run_count


def test_search_leads_to_errors_and_logs_shown_as_text(page, dashboard_url, client, tmp_path):
    client.submit(add.bind(1, 2), name="other").wait()
    outputs = [print_line.bind(MARKUP), read_file.bind(tmp_path / MARKUP)]
    client.submit(outputs, name=f"scene {MARKUP}", finish_branches=True).wait()
    page.goto(dashboard_url)
    other_link = page.get_by_role("link", name="other").first
    other_link.wait_for()
    page.get_by_role("searchbox").fill("INJECTED")
    other_link.wait_for(state="detached")
    page.get_by_role("link", name=MARKUP).click()
    page.locator("#logs", has_text=f"[print_line #0] {MARKUP}").wait_for()
    assert re.search(f"FileNotFoundError.*{MARKUP}", page.inner_text("#run-error"))
    assert page.locator("#injected").count() == 0


def test_run_page_follows_6000_tasks_to_completion(page, dashboard_url, client, tmp_path):
    total = sum_values.bind([add.bind(index, 1) for index in range(5998)])
    run = client.submit([total, wait_for_file.bind(tmp_path / "release")])
    page.goto(f"{dashboard_url}#/runs/{run.id}")
    page.locator(".badge.running").wait_for()
    (tmp_path / "release").touch()
    page.locator(".badge.completed").wait_for()
    page.locator("#timeline-summary", has_text="6,000 tasks").wait_for()
    assert "5,998 / 5,998" in page.inner_text("#functions")
    assert "execute" in page.inner_text("#phases")
    assert page.locator("*").count() < 300


def test_cluster_page_shows_replicas_and_workers(page, dashboard_url):
    page.goto(f"{dashboard_url}#/cluster")
    page.locator("#workers", has_text="4 of 4 workers").wait_for()
    page.locator("#replicas .badge.leader").first.wait_for()
    assert page.locator("#workers tbody tr").count() == 4


def test_cluster_page_bounds_the_rows_of_1000_workers(page, dashboard_url):
    def multiply_workers(route):
        report = route.fetch().json()
        report["workers"] = [
            worker | {"name": f"copy-{index:03}"}
            for worker in report["workers"]
            for index in range(250)
        ]
        route.fulfill(json=report)

    page.route("**/api/cluster?*", multiply_workers)
    page.goto(f"{dashboard_url}#/cluster")
    page.locator("#workers", has_text="100 of 1,000 workers").wait_for()
    page.get_by_role("searchbox").fill("copy-249")
    page.locator("#workers", has_text="4 of 1,000 workers").wait_for()
    assert page.locator("#workers tbody tr").count() == 4
    page.unroute_all(behavior="ignoreErrors")


def test_unknown_run_shows_the_error(page, dashboard_url):
    page.goto(f"{dashboard_url}#/runs/mistyped")
    assert "28 hexadecimal digits" in page.get_by_role("alert").inner_text()
