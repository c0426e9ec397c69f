import contextlib
import json
import os
import re
import select
import shutil
import signal
import socket
import socketserver
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path

import pytest

import caravel
from caravel.cluster.users import set_team
from caravel.configuration.cluster_file import load_cluster_config, save_cluster_config
from caravel.transport.credentials import issue_credentials
from tests.integration.client_tasks import add, print_line, read_file, sum_values, wait_for_file
from tests.support import run_caravel, wait_until

MARKUP = "<img src=x id=injected>"
CHROMIUM_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]


HTTP_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@caravel.task(retries=0)
def classify_tile(tile):
    print(f"classifying {tile}")
    raise ValueError("no valid pixels")


@caravel.task
def print_and_wait(path):
    print("waiting for the mount", flush=True)
    return wait_for_file(path)


@caravel.task
def expand_tiles(dependency):
    return sum_values.bind([add.bind(index, 1) for index in range(20)])


@caravel.task(retries=1)
def fail_then_wait(tile, path):
    if not (marker_path := path.with_suffix(".failed")).exists():
        marker_path.touch()
        raise ConnectionError("\x1b[31mthe catalog is down\x1b[0m")
    print(f"\x1b[1;32mreading\x1b[0m \x1b]8;;file:///a\x1b\\{tile}\x1b]8;;\x1b\\", flush=True)
    return wait_for_file(path)


@caravel.task
def print_lines(count):
    print("a line of output\n" * count)


@contextlib.contextmanager
def start_dashboard(cluster_file):
    command = [Path(sys.executable).with_name("caravel"), "dashboard", "--port", "0"]
    command += ["--cluster", cluster_file]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().split()[-1]
        finally:
            process.terminate()


@contextlib.contextmanager
def forward_port(url):
    """Yield `url` with another host name and port, relayed as `ssh -L` does."""
    target = urllib.parse.urlsplit(url)

    class RelayHandler(socketserver.BaseRequestHandler):
        def handle(self):
            upstream = socket.create_connection((target.hostname, target.port))
            peers = {upstream: self.request, self.request: upstream}
            with upstream, contextlib.suppress(ConnectionError):
                while data := (source := select.select(peers, [], [])[0][0]).recv(65536):
                    peers[source].sendall(data)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), RelayHandler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        try:
            yield url.replace(target.netloc, f"localhost:{server.server_address[1]}")
        finally:
            server.shutdown()


@pytest.fixture(scope="module")
def dashboard_url(cluster):
    with start_dashboard(cluster.cluster_file) as url:
        yield url


@pytest.fixture
def page():
    """A browser page that fails its test on a script error or a request to a second origin."""
    sync_api = pytest.importorskip("playwright.sync_api")
    if (executable_path := shutil.which("chromium")) is None:
        pytest.skip("chromium is not on PATH")
    script_errors, request_urls = [], []
    with sync_api.sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable_path, args=CHROMIUM_FLAGS)
        browser_page = browser.new_page(has_touch=True)
        browser_page.on("pageerror", lambda error: script_errors.append(error))
        browser_page.on("request", lambda request: request_urls.append(request.url))
        yield browser_page
        browser.close()
    assert script_errors == []
    assert len({urllib.parse.urlsplit(url)[:2] for url in request_urls}) == 1


def wait_for_text(page, selector, text):
    page.locator(selector, has_text=text).first.wait_for()


def wait_for_event(page, node_name, text):
    wait_for_text(page, "#events tr", re.compile(f"{node_name}.*{text}"))


def fetch_runs(dashboard_url, **parameters):
    url = dashboard_url.replace("?", f"api/runs?{urllib.parse.urlencode(parameters)}&")
    return json.load(HTTP_OPENER.open(url))["runs"]


@pytest.mark.parametrize("path", ["", "api/runs", "api/cluster?token=wrong", "?token=%C3%A9"])
def test_request_without_the_token_is_refused(dashboard_url, path):
    assert dashboard_url.startswith("http://127.0.0.1:")
    with pytest.raises(urllib.error.HTTPError, match="401"):
        HTTP_OPENER.open(dashboard_url.partition("?")[0] + path)


@pytest.mark.parametrize(("status", "run_count"), [("completed", 1), ("running", 0)])
def test_search_by_id_respects_the_status(dashboard_url, client, status, run_count):
    (run := client.submit(add.bind(1, 2))).wait()
    assert len(fetch_runs(dashboard_url, search=run.id, status=status)) == run_count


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
    assert re.search(f"FileNotFoundError.*{MARKUP}", page.inner_text("#failures article"))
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


def test_usage_page_lists_users_and_links_to_their_runs(page, dashboard_url, cluster):
    with cluster.connect(user="usage-reader") as client:
        (run := client.submit([add.bind(index, 1) for index in range(7)])).wait()
    set_team(load_cluster_config(cluster.cluster_file), "usage-reader", "readers")
    page.goto(dashboard_url)
    page.get_by_role("link", name="Usage").click()
    page.get_by_label("Period").select_option("all")
    page.get_by_role("searchbox").fill("usage-r")
    page.reload()
    wait_for_text(page, "#usage", "usage-reader")
    assert page.get_by_label("Period").input_value() == "all"
    assert page.locator("#usage [data-label=Tasks]").all_inner_texts() == ["7"]
    assert page.locator("#team-usage [data-label=Team]").all_inner_texts() == ["readers"]
    assert page.locator("#team-usage [data-label=Tasks]").all_inner_texts() == ["7"]
    page.get_by_role("link", name="usage-reader").click()
    wait_for_text(page, "#runs", run.id)


def test_pipelines_page_shows_next_and_last_runs(page, dashboard_url, client):
    options = {"schedule": "0 12 29 2 *", "time_zone": "Europe/London", "shared": True}
    client.register_pipeline("leap-day", lambda: add.bind(1, 2), **options)
    client.register_pipeline("on-demand", lambda: add.bind(1, 2))
    page.set_viewport_size({"width": 360, "height": 640})
    page.goto(dashboard_url)
    page.get_by_role("link", name="Pipelines").click()
    wait_for_text(page, "#pipelines", "2 of 2 pipelines")
    page.get_by_role("searchbox").fill("LEAP")
    wait_for_text(page, "#pipelines", "1 of 2 pipelines")
    assert page.inner_text("#pipelines [data-label=Schedule]") == "0 12 29 2 * Europe/London"
    assert re.match("Feb 29|Mar 1", page.inner_text("#pipelines [data-label='Next run']"))
    run = client.submit_pipeline("leap-day")
    wait_for_text(page, "#pipelines [data-label='Last run']", "completed")
    assert page.evaluate("document.documentElement.scrollWidth") <= 360
    page.locator("#pipelines [data-label='Last run'] a").click()
    wait_for_text(page, ".metrics", "leap-day v1")
    assert run.id in page.url


def test_unknown_run_shows_the_error(page, dashboard_url):
    page.goto(f"{dashboard_url}#/runs/mistyped")
    assert "28 hexadecimal digits" in page.get_by_role("alert").inner_text()


def test_restarts_before_the_dashboard_started_are_listed(page, shell):
    shell.run("up --workers 2 --slots 1 --detach")
    nodes = shell.list_nodes()
    names = ["worker-1", next(name for name, node in nodes.items() if node["is_leader"])]
    for name in names:
        os.kill(nodes[name]["pid"], signal.SIGKILL)
    with start_dashboard(shell.cluster_file) as url:
        page.goto(f"{url}#/cluster")
        for name in names:
            wait_for_event(page, name, "lost.*signal 9")
            wait_for_event(page, name, "restarted")
        assert page.locator("#workers [data-label=Restarts]").all_inner_texts() == ["0", "1"]
    output = shell.run("nodes")
    for name in names:
        assert re.search(rf"{name} .* m?s +1 .*killed by signal 9", output)


def test_hanging_task_is_listed_and_ends_the_critical_path(
    page, dashboard_url, cluster, client, tmp_path
):
    run = client.submit([print_and_wait.bind(tmp_path / "release"), add.bind(1, 2)])
    page.goto(f"{dashboard_url}#/runs/{run.id}")
    wait_for_text(page, "#logs", "waiting for the mount")
    wait_until(lambda: run.get_info().committed_count)
    (task,) = run.list_running_tasks()
    wait_for_text(
        page, "#running-tasks tr", re.compile(rf"print_and_wait #0{task.worker_name}[\d.]+ s")
    )

    def is_execution_the_longest_phase():
        url = dashboard_url.replace("?", f"api/runs/{run.id}/timeline?")
        timeline = json.load(HTTP_OPENER.open(url))
        assert timeline["critical_task_indices"] == [0]
        return max(durations := timeline["phase_durations_s"], key=durations.get) == "execute"

    wait_until(is_execution_the_longest_phase)
    output = run_caravel("status", run.id, "--cluster", cluster.cluster_file).stdout
    assert re.search(rf"print_and_wait +0 +{task.worker_name} +[\d.]+ s", output)
    run.cancel()
    assert run.list_running_tasks() == []
    wait_for_text(page, "#phases", "uncommitted")


def test_outage_shows_a_warning_and_unknown_counts_then_live_data(page, shell, tmp_path):
    shell.run("up --workers 1 --slots 1 --detach")
    with caravel.connect(shell.cluster_file) as client:
        run = client.submit(wait_for_file.bind(tmp_path / "release"))
    with start_dashboard(shell.cluster_file) as url:
        page.goto(f"{url}#/runs/{run.id}")
        wait_for_text(page, "#running-tasks", "wait_for_file")
        shell.run("down")
        wait_for_text(page, "[role=alert]", "The cluster is unavailable")
        page.get_by_role("link", name="Cluster").click()
        wait_for_text(page, ".metrics .card", "Workersunknown")
        page.go_back()
        wait_for_text(page, "[role=alert]", "The cluster is unavailable")
        (tmp_path / "release").touch()
        shell.run("up --workers 1 --slots 1 --detach")
        page.locator(".badge.completed").wait_for()
        page.locator("[role=alert]").wait_for(state="hidden")
        page.get_by_role("link", name="Cluster").click()
        wait_for_text(page, "#workers", "1 of 1 workers")
    wait_for_text(page, "[role=alert]", "server is unreachable")


def test_each_failure_names_its_tile_and_links_to_its_log(page, dashboard_url, client):
    outputs = [classify_tile.bind(add.bind("tile-", name)) for name in ("north", "east", "west")]
    run = client.submit(outputs, finish_branches=True)
    page.goto(f"{dashboard_url}#/runs/{run.id}")
    for name in ("north", "east", "west"):
        page.locator("#failures article", has_text=f"'{name}'").get_by_text("Show log").click()
        wait_for_text(
            page, "#logs", re.compile(rf"^\[classify_tile #\d\] classifying tile-{name}$")
        )
    page.reload()
    wait_for_text(page, ".card", "1 of 3 lines")


def test_cancel_then_retry_leads_to_a_result_and_back(page, dashboard_url, client, tmp_path):
    run = client.submit(wait_for_file.bind(tmp_path / "release"))
    page.goto(f"{dashboard_url}#/runs/{run.id}")
    page.on("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Cancel run").click()
    page.locator(".badge.cancelled").wait_for()
    assert not page.locator("#failures").is_visible()
    assert fetch_runs(dashboard_url, search=run.id, status="cancelled")
    assert not fetch_runs(dashboard_url, search=run.id, status="failed")
    (tmp_path / "release").touch()
    page.get_by_role("button", name="Retry run").dblclick()
    page.locator(".badge.completed").wait_for()
    (retry,) = [info for info in client.list_runs() if info.retry_of == run.id]
    assert f"caravel result {retry.id}" in page.inner_text("#actions")
    page.get_by_role("link", name=f"Retry of {run.id}").click()
    page.locator(".badge.cancelled").wait_for()


@pytest.mark.parametrize("delay_ms", [150, 400])
def test_repeated_click_retries_once(page, dashboard_url, client, delay_ms):
    (run := client.submit(classify_tile.bind("north"), name=f"twice-{os.urandom(4).hex()}")).wait()
    page.goto(f"{dashboard_url}#/runs/{run.id}")
    page.locator("#actions > button:enabled").wait_for()
    # It clicks whichever button is shown `delay_ms` after the first click, or else the next one.
    was_disabled = page.evaluate(
        """async (delayMs) => {
            const getButton = () => document.querySelector("#actions > button");
            const first = getButton();
            first.click();
            const start = performance.now();
            while (!getButton() || getButton() === first) await new Promise((x) => setTimeout(x));
            const isDisabled = getButton().disabled;
            const remainingMs = start + delayMs - performance.now();
            if (remainingMs > 0) await new Promise((x) => setTimeout(x, remainingMs));
            if (performance.now() - start < 1000) getButton().click();
            return isDisabled;
        }""",
        delay_ms,
    )
    assert was_disabled
    wait_for_text(page, "#run-heading", f"Retry of {run.id}")
    page.locator("#actions > button:enabled", has_text="Retry run").wait_for()
    assert len(client.list_runs(name_prefix=run.get_info().name)) == 2


def test_action_in_an_outage_says_that_nothing_was_done(page, shell, tmp_path):
    shell.run("up --workers 1 --slots 1 --detach")
    with caravel.connect(shell.cluster_file) as client:
        run = client.submit(wait_for_file.bind(tmp_path / "release"))
    with start_dashboard(shell.cluster_file) as url:
        page.goto(f"{url}#/runs/{run.id}")
        page.on("dialog", lambda dialog: dialog.accept())
        wait_for_text(page, "#running-tasks", "wait_for_file")
        shell.run("down")
        page.get_by_role("button", name="Cancel run").click()
        wait_for_text(page, "#action-error", re.compile("Cancel run.*nothing was done"))
        assert "cluster is unavailable" not in page.inner_text("#action-error")
        (tmp_path / "release").touch()
        shell.run("up --workers 1 --slots 1 --detach")
        page.locator(".badge.completed").wait_for()
        assert page.inner_text("#action-error") == ""


def test_completed_run_notices_a_shards_return_and_its_own_deletion(page):
    with (
        caravel.LocalCluster(1, 1, shards=2, replicas=1) as cluster,
        cluster.connect() as client,
        start_dashboard(cluster.cluster_file) as url,
    ):
        (run := client.submit(add.bind(1, 2))).wait()
        [replica] = [x for x in cluster.list_nodes() if x.shard == 1 - int(run.id[:2], 16)]
        os.kill(replica.pid, signal.SIGKILL)
        page.goto(f"{url}#/runs/{run.id}")
        page.locator(".badge.completed").wait_for()
        for _ in range(2):  # The second request follows the final status.
            page.wait_for_event("requestfinished", lambda request: "/timeline" in request.url)
        notice = page.locator("#findings p", has_text="did not answer")
        notice.wait_for()
        cluster.restart_node(replica.name)
        notice.wait_for(state="detached")
        assert page.inner_text("#timeline-summary").startswith("1 tasks on 1 worker processes")
        run.delete()
        wait_for_text(page, "[role=alert]", "deleted")


def test_paused_worker_is_lost_until_it_resumes(tmp_path):
    with (
        caravel.LocalCluster(1, 1, shards=2, replicas=1) as cluster,
        cluster.connect() as client,
        start_dashboard(cluster.cluster_file) as url,
    ):

        def fetch_report():
            report = json.load(HTTP_OPENER.open(url.replace("?", "api/cluster?")))
            return report["workers"], {event["kind"] for event in report["events"]}

        run = client.submit(wait_for_file.bind(tmp_path / "release"))
        wait_until(run.list_running_tasks)
        [worker] = [node for node in cluster.list_nodes() if node.role == "worker"]
        os.kill(worker.pid, signal.SIGSTOP)
        wait_until(lambda: "lost" in fetch_report()[1], timeout_s=120, interval_s=0.2)
        assert fetch_report() == ([], {"lost"})
        os.kill(worker.pid, signal.SIGCONT)
        wait_until(lambda: "reconnected" in fetch_report()[1], interval_s=0.2)


def test_slots_of_workers_with_short_tasks_show_as_busy():
    with caravel.LocalCluster(3, 1, replicas=1) as cluster, cluster.connect() as client:
        run = client.submit(caravel.task(time.sleep).map([0.1] * 3000))
        wait_until(lambda: run.get_info().committed_count > 30)

        def count_busy_slots():
            output = run_caravel("nodes", "--json", "--cluster", cluster.cluster_file).stdout
            return sum(x["worker"]["busy_slot_count"] for x in json.loads(output) if x["worker"])

        assert sum(count_busy_slots() for _ in range(4)) >= 10
        run.cancel()
        wait_until(lambda: count_busy_slots() == 0)


def test_retry_and_original_show_their_own_executions_and_link_to_each_other(
    page, dashboard_url, client, tmp_path
):
    outputs = [add.bind(1, 2), add.bind(3, 4), read_file.bind(tmp_path / "input")]
    (run := client.submit(outputs, finish_branches=True, name="daily")).wait()
    page.goto(f"{dashboard_url}#/runs/{run.id}")
    wait_for_text(page, "#timeline-summary", "2 tasks")
    (tmp_path / "input").touch()
    (retry := run.retry()).wait()
    assert page.title() == f"daily · failed · {run.id} · Caravel"
    page.get_by_role("link", name=f"Retried as {retry.id}").click()
    wait_for_text(page, "#reuse tr", re.compile(f"^add2 / 2#0-1{run.id}$"))
    assert page.title() == f"daily · completed · {retry.id} · Caravel"
    assert page.inner_text("#timeline-summary").startswith("1 tasks")
    assert page.locator("#slowest-tasks [data-label=Task]").all_inner_texts() == ["read_file #2"]
    assert page.locator("#findings p").all_inner_texts() == retry.explain_time().findings


def test_reuse_lists_the_tasks_their_run_and_the_reasons(page, dashboard_url, client):
    (first_run := client.submit(add.map([1, 2, 3, 4], [0] * 4))).wait()
    run = client.submit(add.map([1, 2, 9, 4], [0] * 4), reuse=first_run)
    page.goto(f"{dashboard_url}#/runs/{run.id}")
    wait_for_text(
        page, "#reuse tr", re.compile(f"3 / 4#0-1, #3{first_run.id}1: argument .* changed")
    )
    page.locator("#reuse a").click()
    wait_for_text(page, "#run-heading", first_run.id)


def test_stuck_retry_shows_its_tile_and_error_and_keeps_its_log_over_a_slow_link(
    page, dashboard_url, client, tmp_path
):
    run = client.submit(fail_then_wait.bind(add.bind("tile-", "north"), tmp_path / "release"))
    conditions = {"latency": 400, "downloadThroughput": 50_000, "uploadThroughput": 50_000}
    session = page.context.new_cdp_session(page)
    session.send("Network.enable")
    session.send("Network.emulateNetworkConditions", {"offline": False, **conditions})
    page.on("dialog", lambda dialog: dialog.accept())
    with forward_port(dashboard_url) as url:
        page.goto(f"{url}#/runs/{run.id}")
        wait_for_text(
            page, "#running-tasks tr", re.compile(r"s2fail_then.*from add\('tile-', 'north'")
        )
        error_pattern = re.compile("#12runningConnectionError: the catalog is down")
        wait_for_text(page, "#retried-tasks tr", error_pattern)
        wait_for_text(page, "#slowest-tasks", "add('tile-', 'north')")
        wait_for_text(page, "#logs", "reading")
        page.get_by_role("button", name="Cancel run").click()
        page.locator(".badge.cancelled").wait_for()
        page.reload()
        wait_for_text(page, "#logs", re.compile(r"^\[fail_then_wait #1\] reading tile-north$"))


def test_cut_failures_and_logs_are_announced(page, dashboard_url, client):
    failed_run = client.submit(classify_tile.map(range(130)), finish_branches=True)
    page.goto(f"{dashboard_url}#/runs/{failed_run.id}")
    wait_for_text(page, "#failures", "100 of 130 failures")
    wait_for_text(page, ".card", "130 of 130 lines")
    assert not page.locator("#log-notice").is_visible()
    page.goto(f"{dashboard_url}#/runs/{client.submit(print_lines.map([2000] * 300)).id}")
    for text in ("reached its log limit", "middle of a long log", "last 1,000 lines"):
        wait_for_text(page, "#log-notice", text)


@pytest.mark.parametrize("fragment", ["#//", "#//[", "#/unknown", "#"])
def test_malformed_address_shows_the_runs(page, dashboard_url, fragment):
    page.goto(dashboard_url + fragment)
    wait_for_text(page, "h1", "Runs")
    assert page.title() == "Runs · Caravel"


@pytest.mark.parametrize("method", ["GET", "POST", "OPTIONS"])
@pytest.mark.parametrize("action", ["cancel", "retry"])
def test_action_without_the_token_header_is_refused(
    dashboard_url, client, tmp_path, method, action
):
    run = client.submit(wait_for_file.bind(tmp_path / "release"))
    url = dashboard_url.replace("?", f"api/runs/{run.id}/{action}?")
    with pytest.raises(urllib.error.HTTPError, match=r"401|405") as error:
        HTTP_OPENER.open(urllib.request.Request(url, method=method))
    assert "Access-Control-Allow-Origin" not in error.value.headers
    (tmp_path / "release").touch()
    assert run.wait() == "completed"


def test_paging_search_and_scroll_survive_back_and_reload(page, dashboard_url, client):
    names = ["paged Rhône Delta", *(f"paged {index}" for index in range(159))]
    for run in [client.submit(add.bind(1, 2), name=name) for name in names]:
        run.wait()
    page.goto(dashboard_url)
    page.get_by_role("searchbox").fill("AGED ")
    page.get_by_label("Status").select_option("completed")
    page.get_by_role("link", name="Older runs").click()
    oldest_link = page.get_by_role("link", name=names[0])
    oldest_link.scroll_into_view_if_needed()
    scroll_position = page.evaluate("scrollY")
    assert scroll_position > 0
    oldest_link.click()
    wait_for_text(page, "h1", names[0])
    for navigate in (page.go_back, page.reload):
        navigate()
        oldest_link.wait_for()
        wait_until(lambda: page.evaluate("scrollY") == scroll_position)
        assert page.locator("#runs a").all_inner_texts() == names[59::-1]
        assert page.get_by_role("searchbox").input_value() == "AGED "
        assert page.get_by_label("Status").input_value() == "completed"
    page.get_by_role("searchbox").fill("ÔNE d")
    wait_until(lambda: page.locator("#runs a").all_inner_texts() == names[:1])


@pytest.mark.parametrize("parameters", [{"cursor": "x"}, {"status": "x"}, {"search": "x" * 1001}])
def test_invalid_filter_is_refused(dashboard_url, parameters):
    with pytest.raises(urllib.error.HTTPError, match="400"):
        fetch_runs(dashboard_url, **parameters)


def test_refresh_keeps_the_selection_and_a_click(page, dashboard_url, client, tmp_path):
    run = client.submit(wait_for_file.bind(tmp_path / "release"), name="selected")
    page.goto(dashboard_url)
    page.get_by_text(run.id).dblclick()
    client.submit(add.bind(1, 2), name="inserted").wait()
    wait_for_text(page, "#runs a", "inserted")
    assert page.evaluate("getSelection().toString()").strip() == run.id
    page.get_by_role("link", name="selected").hover()
    page.mouse.down()
    client.submit(add.bind(1, 2)).wait()
    page.wait_for_event("requestfinished")
    page.mouse.up()
    wait_for_text(page, "h1", "selected")
    run.cancel()


def test_narrow_screen_shows_all_columns_and_a_tap_names_the_task(page, dashboard_url, client):
    client.submit(caravel.task(time.sleep).bind(0.2), name="narrow" + "_scene" * 20).wait()
    client.submit(add.bind(1, 2), pool="p" * 64).cancel()
    page.set_viewport_size({"width": 390, "height": 800})

    def check_overflow():
        script = "nodes => nodes.filter(node => node.scrollWidth > node.clientWidth).length"
        assert page.locator("html, .card").evaluate_all(script) == 0

    page.goto(dashboard_url)
    wait_for_text(page, "#runs", "narrow")
    check_overflow()
    page.get_by_role("link", name="narrow").tap()
    wait_for_text(page, "#slowest-tasks", "sleep #0")
    check_overflow()
    bar_end = page.locator("canvas").bounding_box()["width"] - 40
    page.locator("canvas").tap(position={"x": bar_end + 5, "y": 20})
    assert "sleep #0 on worker-" in page.inner_text("#timeline-task")
    page.get_by_role("link", name="Cluster").tap()
    wait_for_text(page, "#workers", "4 of 4 workers")
    check_overflow()
    page.get_by_role("link", name="Usage").tap()
    wait_for_text(page, "#usage", "users")
    check_overflow()


def test_returned_graph_grows_the_run_and_reuse_is_counted(page, dashboard_url, client, tmp_path):
    output = add.bind(expand_tiles.bind(wait_for_file.bind(tmp_path / "release")), 1)
    run = client.submit(output)
    page.goto(f"{dashboard_url}#/runs/{run.id}")
    wait_for_text(page, ".metrics", "0 / 3")
    (tmp_path / "release").touch()
    wait_for_text(page, ".metrics", "24 / 24")
    wait_for_text(page, "#timeline-summary", "24 tasks")
    page.goto(f"{dashboard_url}#/runs/{client.submit(output, reuse=run).id}")
    wait_for_text(page, ".metrics", "Reused tasks")
    wait_for_text(page, "#phases", "execute")


def test_private_run_is_marked_and_denied(page, cluster, client, tmp_path):
    config = load_cluster_config(cluster.cluster_file)
    config.credentials = issue_credentials(config.credentials, "dashboard-reader")
    save_cluster_config(config, tmp_path / "reader.toml")
    (run := client.submit(read_file.bind("SECRET"))).wait()
    with start_dashboard(tmp_path / "reader.toml") as url:
        page.goto(f"{url}#/runs?search={run.id}")
        wait_for_text(page, "#runs .tag", "private")
        page.locator("#runs a").click()
        wait_for_text(page, "[role=alert]", re.compile("Access denied.*shared=True"))
        assert "SECRET" not in page.content()
        assert not page.inner_text("#page")
        shared_run = client.submit(add.bind("SECRET", "S"), shared=True)
        page.goto(f"{url}#/runs/{shared_run.id}")
        wait_for_text(page, "#slowest-tasks", "add #0")
        assert "SECRET" not in page.content()


def test_failing_worker_is_listed_first(page, dashboard_url):
    def add_failures(route):
        report = route.fetch().json()
        report["workers"][-1].update(local_failure_count=7000, local_failure_text="OSError")
        route.fulfill(json=report)

    page.route("**/api/cluster?*", add_failures)
    page.goto(f"{dashboard_url}#/cluster")
    expected_text = re.compile("worker-3.*failing.*7,000 tasks.*OSError")
    wait_for_text(page, "#workers tbody tr:first-child", expected_text)
    page.unroute_all(behavior="ignoreErrors")


def test_slow_worker_is_listed_first_with_its_speeds(page, dashboard_url):
    def add_verdict(route):
        report = route.fetch().json()
        speed = {"cpu_speed": 0.48, "send_rate": 12e6, "slow_resources": ["cpu", "uplink"]}
        report["workers"][-1]["speed"].update(speed, cpu_limit="steal time")
        route.fulfill(json=report)

    page.route("**/api/cluster?*", add_verdict)
    page.goto(f"{dashboard_url}#/cluster")
    expected_text = re.compile(r"worker-3.*slow.*48%.*12 MB/s.*Slow CPU \(steal time\) and uplink")
    wait_for_text(page, "#workers tbody tr:first-child", expected_text)
    wait_for_text(page, "#workers tbody tr:last-child [data-label='CPU speed']", re.compile(r"\d%"))
    page.unroute_all(behavior="ignoreErrors")


def test_separately_started_nodes_through_a_forwarded_port(page, shell):
    shards = [shell.reserve_addresses(3), shell.reserve_addresses(1)]
    shell.run(f"init --tls --shard {shards[0]} --shard {shards[1]}")
    replicas = [shell.start_node(f"store --replica {index}") for index in range(3)]
    second_shard = shell.start_node("store --shard 1 --replica 0")
    shell.start_node("worker --slots 1 --name east --host 127.0.0.2")
    west_machine = shell.start_node("worker --slots 1 --name west --host 127.0.0.3 --pool gpu")
    run_ids = []
    with caravel.connect(shell.cluster_file) as client:
        while len({run_id[:2] for run_id in run_ids}) < 2:
            (run := client.submit(add.bind(1, 2), pool="gpu")).wait()
            run_ids.append(run.id)
    with start_dashboard(shell.cluster_file) as direct_url, forward_port(direct_url) as url:
        page.goto(url)
        wait_until(lambda: page.locator("#runs code").all_inner_texts() == run_ids[::-1])
        wait_for_text(page, "#runs .tag", "pool gpu")
        with caravel.connect(shell.cluster_file) as client:
            page.goto(f"{url}#/runs/{client.submit(read_file.bind('missing')).id}")
        page.get_by_role("button", name="Retry run").click()
        wait_for_text(page, "#run-heading", "Retry of")

        page.get_by_role("link", name="Cluster").click()
        wait_for_text(page, "#pools", "gpu")
        west_machine.kill()
        wait_for_event(page, "west-0", "lost")
        with caravel.connect(shell.cluster_file) as client:
            client.submit([add.bind(index, 1) for index in range(50)], pool="gpu")
        pool_cells = page.locator("#pools tbody tr", has_text="gpu").locator("td")
        wait_until(lambda: pool_cells.all_inner_texts()[:5] == ["gpu", "0", "50", "0", "50"])
        shell.run("drain east-0")
        wait_for_event(page, "east-0", "drained")
        replicas[2].terminate()
        wait_for_event(page, "store-0-2", "down")
        replicas[2].wait(60)
        shell.run(f"shard replace --shard 0 --replica 2 {(address := shell.reserve_addresses(1))}")
        shell.start_node("store --replica 2 --directory empty")
        wait_for_event(page, "store-0-2", f"membership{address}: voter")
        wait_for_text(page, ".metrics .card", "Healthy replicas4 / 4")

        second_shard.terminate()
        page.get_by_role("link", name="Runs").click()
        wait_for_text(page, ".notice", "unavailable shards are not listed: 1")
        assert {text[:2] for text in page.locator("#runs code").all_inner_texts()} == {"00"}
