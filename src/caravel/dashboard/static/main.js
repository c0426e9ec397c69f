// Routing and refresh. A page has `elements` and `refresh()`, which returns true once it is final.
import { createClusterPage } from "./cluster_page.js";
import { createRunPage } from "./run_page.js";
import { createRunsPage } from "./runs_page.js";

const REFRESH_INTERVAL_MS = 1500;
// A page spends at most a fifth of its time on requests, however large its run is.
const IDLE_TO_REQUEST_RATIO = 4;

let page;
let refreshTimer;
let abortController = new AbortController();

async function refreshPage() {
  clearTimeout(refreshTimer);
  abortController.abort();
  if (document.hidden) return;
  abortController = new AbortController();
  const { signal } = abortController;
  const startTime = performance.now();
  let isFinal = false;
  let errorText = "";
  try {
    isFinal = await page.refresh((path, parameters) => fetchJson(path, parameters, signal));
  } catch (error) {
    errorText = error.message;
  }
  if (signal.aborted) return;
  document.getElementById("request-error").textContent = errorText;
  const idleTime = (performance.now() - startTime) * IDLE_TO_REQUEST_RATIO;
  const delay = errorText ? REFRESH_INTERVAL_MS : Math.max(REFRESH_INTERVAL_MS, idleTime);
  if (!isFinal) refreshTimer = setTimeout(refreshPage, delay);
}

async function fetchJson(path, parameters, signal) {
  const token = new URLSearchParams(location.search).get("token");
  const query = new URLSearchParams({ ...parameters, token });
  const response = await fetch(`/api/${path}?${query}`, { signal });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function showPage() {
  const [, section = "runs", runId] = location.hash.split("/");
  if (section === "cluster") page = createClusterPage(refreshPage);
  else page = runId ? createRunPage(runId) : createRunsPage(refreshPage);
  for (const link of document.querySelectorAll("nav a")) {
    link.classList.toggle("current", link.hash === `#/${section}`);
  }
  document.getElementById("page").replaceChildren(...page.elements);
  scrollTo(0, 0);
  refreshPage();
}

addEventListener("hashchange", showPage);
document.addEventListener("visibilitychange", refreshPage);
showPage();
