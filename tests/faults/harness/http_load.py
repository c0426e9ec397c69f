"""The load as runs of a registered pipeline, with most requests through `caravel serve`."""

import base64
import dataclasses
import functools
import http.client
import json
import random
import time
from datetime import datetime

import caravel
from tests.faults.harness.combined_load import GRAPH_PIPELINE_NAME
from tests.faults.harness.load import Load
from tests.faults.harness.recording_client import TRANSIENT_ERRORS, RecordingClient, record_call

DEVICE_POOL = "devices"
_PYTHON_READ_SHARE = 0.2  # The order of statuses is then also checked between the two interfaces.
_MAX_WAIT_S = 300
_RESPONSE_TIMEOUT_S = 60  # Beyond `wait`. The server itself times out after 20 s per step.
_SUBMISSION_TIMEOUT_S = 150
_RETRY_DELAY_S = 0.1
_PERIOD_S, _ACTIVE_DURATION_S = 16, 7
_FAILURE_KINDS = {"ArithmeticError": "exception", "DigestMismatch": "digest_mismatch"}
_ERROR_TYPES = {
    404: caravel.RunNotFoundError,
    429: caravel.ClusterOverloadedError,
    503: caravel.ClusterUnavailableError,
}


class HttpClient(RecordingClient):
    """Each request goes to a random server. A lost connection is recorded like a 503."""

    def __init__(self, ports, token, *arguments):
        super().__init__(*arguments)
        self._ports, self._headers = ports, {"Authorization": f"Bearer {token}"}

    def submit_graph(self, graph, **options):
        """Repeat the request with its key until it has an answer, as docs/http-api.md advises."""
        for task in graph.tasks[::4]:
            if task.function == "compute_deterministic":
                task.function = "compute_on_device"
                task.options = {"pool": DEVICE_POOL, "resources": {"gpu": 1}}
        arguments = dataclasses.asdict(graph) | {"directory": str(self._task_directory)}
        body = json.dumps({"arguments": arguments, "name": graph.key})
        headers = {"Idempotency-Key": graph.key, "Content-Type": "application/json"}

        def submit_run():
            path = f"pipelines/{GRAPH_PIPELINE_NAME}/runs"
            return {"run_id": self._send_request("POST", path, body=body, headers=headers)["id"]}

        deadline = time.monotonic() + _SUBMISSION_TIMEOUT_S
        while True:
            fields = {"graph": graph.build_record(), "unix_time": time.time()}
            record = record_call(self._directory, graph.key, "submit", submit_run, **fields)
            if record.get("error") not in TRANSIENT_ERRORS:
                return record
            assert time.monotonic() < deadline, f"no submission was answered: {record['message']}"

    def read_status(self, key, run_id):
        def describe_status():
            run = self._send_request("GET", f"runs/{run_id}")
            if failure := run["failure"]:
                kind = _FAILURE_KINDS.get(failure["error_type"], failure["error_type"])
                kind = "cancelled" if run["is_cancelled"] else kind
                failure = [kind, failure["task_name"], failure["message"]]
            finished_at = run["finished_at"] and datetime.fromisoformat(run["finished_at"])
            fields = {name: run[name] for name in ("status", "committed_count", "failed_count")}
            return fields | {
                "failure": failure,
                "finished_at": finished_at and finished_at.timestamp(),
            }

        if random.random() < _PYTHON_READ_SHARE:
            return super().read_status(key, run_id)
        return record_call(self._directory, key, "status", describe_status)

    def wait_for_run(self, key, run_id, timeout_s):
        def describe_status():
            run = self._send_request("GET", f"runs/{run_id}", timeout_s)
            if not run["finished_at"]:
                raise caravel.RunTimeoutError(f"{run_id=} is unfinished: {run['stall_reason']}")
            return {"status": run["status"]}

        return record_call(self._directory, key, "wait", describe_status)

    def read_result(self, key, run_id, timeout_s=30):
        def describe_result():
            values = self._send_request("GET", f"runs/{run_id}/result", timeout_s)
            outputs = [self.describe_output(base64.b64decode(value)) for value in values]
            return {"status": "completed", "outputs": outputs}

        if random.random() < _PYTHON_READ_SHARE:
            return super().read_result(key, run_id, timeout_s)
        return record_call(self._directory, key, "result", describe_result)

    def cancel_run(self, key, run_id):
        def describe_status():
            return {"status": self._send_request("POST", f"runs/{run_id}/cancel")["status"]}

        return record_call(self._directory, key, "cancel", describe_status)

    def _send_request(self, method, path, wait_s=0, body=None, headers=None):
        """Return the response's JSON value, or raise the error that the Python client would."""
        wait_s, port = min(int(wait_s), _MAX_WAIT_S), random.choice(self._ports)
        url = f"/v1/{path}?wait={wait_s}" if wait_s else f"/v1/{path}"
        connection = http.client.HTTPConnection("127.0.0.1", port, wait_s + _RESPONSE_TIMEOUT_S)
        try:
            connection.request(method, url, body, self._headers | (headers or {}))
            response = connection.getresponse()
            status_code, data = response.status, response.read()
        except (ConnectionError, http.client.IncompleteRead) as error:
            status_code, data = 503, repr(error).encode()
        finally:
            connection.close()
        if status_code in (200, 201):
            return json.loads(data)
        message = f"{status_code=}: {data.decode()}"
        if status_code == 202:
            raise caravel.RunTimeoutError(message)
        if status_code == 409 and json.loads(data)["error"] == "RunFailedError":
            raise caravel.RunFailedError(message, path)
        time.sleep(_RETRY_DELAY_S)
        raise _ERROR_TYPES.get(status_code, OSError)(message)


class HttpLoad(Load):
    """It submits only in a part of each period, so that an autoscaled pool grows and shrinks."""

    def __init__(self, ports, token, *arguments):
        self.client_class = functools.partial(HttpClient, ports, token)
        super().__init__(*arguments)

    def _execute_run(self, client, generator):
        if time.monotonic() % _PERIOD_S < _ACTIVE_DURATION_S:
            super()._execute_run(client, generator)
