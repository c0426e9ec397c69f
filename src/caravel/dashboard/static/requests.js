// Requests to the dashboard's server, and the warning while they fail or are overdue.
import { updateChildren, waitForPointerRelease } from "./updates.js";

const REFRESH_INTERVAL_MS = 1500;
const OVERDUE_TIMEOUT_MS = 5000;
// A poller spends at most a fifth of its time on requests, however large its run is.
const IDLE_TO_REQUEST_RATIO = 4;
const STALE_TEXT = "This page may be out of date.";
const ERROR_PREFIXES = { 403: "Access denied: ", 503: `The cluster is unavailable. ${STALE_TEXT} Cause: ` };

const warnings = new Map(); // By poller.

export async function fetchJson(path, parameters = {}, options = {}) {
  const headers = { "X-Caravel-Token": new URLSearchParams(location.search).get("token") };
  const url = `api/${path}?${new URLSearchParams(parameters)}`;
  const response = await fetch(url, { ...options, headers }).catch(() => {
    throw new Error(`The dashboard's server is unreachable. ${STALE_TEXT}`);
  });
  if (!response.ok) {
    const cause = await response.text();
    throw new Error((ERROR_PREFIXES[response.status] ?? "") + cause, { cause });
  }
  return response.json();
}

// Calls `refresh(fetchJson)` periodically, until it returns true or `stop` is called.
export function createPoller(refresh, intervalMs = REFRESH_INTERVAL_MS) {
  let timer;
  let abortController = new AbortController();
  let previousDuration = 0;

  function abortRefresh() {
    clearTimeout(timer);
    abortController.abort();
  }

  async function refreshNow() {
    abortRefresh();
    if (document.hidden) return;
    abortController = new AbortController();
    const { signal } = abortController;
    const startTime = performance.now();
    timer = setTimeout(() => setWarning(refresh, `Waiting for an answer. ${STALE_TEXT}`), OVERDUE_TIMEOUT_MS);
    let isFinal = false;
    let errorText = "";
    try {
      isFinal = await refresh(async (path, parameters) => {
        const value = await fetchJson(path, parameters, { signal });
        await waitForPointerRelease();
        signal.throwIfAborted();
        return value;
      });
    } catch (error) {
      errorText = error.message;
    }
    if (signal.aborted) return;
    clearTimeout(timer);
    setWarning(refresh, errorText);
    // A single slow request has waited for an outage to end, and says nothing about its cost.
    const duration = errorText ? 0 : performance.now() - startTime;
    const idleTime = Math.min(duration, previousDuration) * IDLE_TO_REQUEST_RATIO;
    previousDuration = duration;
    if (!isFinal) scheduleRefresh(Math.max(intervalMs, idleTime));
  }

  function scheduleRefresh(delayMs) {
    abortRefresh();
    timer = setTimeout(refreshNow, delayMs);
  }

  function stop() {
    abortRefresh();
    setWarning(refresh, "");
  }

  return { refreshNow, scheduleRefresh, stop };
}

function setWarning(key, text) {
  if (text) warnings.set(key, text);
  else warnings.delete(key);
  updateChildren(document.getElementById("request-error"), ...[...warnings.values()].slice(0, 1));
  document.getElementById("page").classList.toggle("stale", warnings.size > 0);
}
