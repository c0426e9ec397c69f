import {
  createBadge, createBar, createElement, createRunLink, createTable,
  formatFraction, formatRunDuration, formatTime, getRunStatus, setTitle,
} from "./elements.js";
import { createPoller } from "./requests.js";
import { updateChildren } from "./updates.js";
import { buildFragment, createSearchInput, getParameters, setParameters } from "./view_state.js";

const STATUSES = ["pending", "running", "completed", "failed", "cancelled"];
const HEADERS = ["Run", "ID", "User", "Status", "Progress", "Tasks", "Submitted", "Duration"];
// A search can scan every finished run, so a keystroke does not start one at once.
const SEARCH_DEBOUNCE_MS = 200;

export function createRunsPage() {
  const poller = createPoller(refreshList);
  const searchInput = createSearchInput("Search by name, user or ID", "search", applyFilters);
  const statusSelect = createElement("select", { ariaLabel: "Status", onchange: applyFilters },
    new Option("All statuses", ""), ...STATUSES.map((status) => new Option(status)));
  statusSelect.value = getParameters().status ?? "";
  const notice = createElement("p", { className: "notice pending" });
  const list = createElement("section", { className: "card", id: "runs" });
  const pageLinks = createElement("div", { className: "row" });
  const title = createElement("h1", {}, "Runs");
  const heading = createElement("div", { className: "row" }, title, searchInput, statusSelect);
  setTitle("Runs");

  function applyFilters() {
    setParameters({ status: statusSelect.value, cursor: "" });
    pageLinks.replaceChildren();
    poller.scheduleRefresh(SEARCH_DEBOUNCE_MS);
  }

  async function refreshList(fetchJson) {
    const parameters = getParameters();
    setTitle(parameters.search, parameters.status, "Runs");
    const { runs, now, next_cursor, unavailable_shards: shards } = await fetchJson("runs", parameters);
    notice.textContent = shards.length
      ? `The runs of these unavailable shards are not listed: ${shards.join(", ")}` : "";
    const emptyText = next_cursor ? "No runs match on this page. Older runs may." : "No runs found.";
    updateChildren(list, createTable(HEADERS, runs.map((run) => createCells(run, now)),
      { emptyText, keys: runs.map((run) => run.id) }));
    updateChildren(pageLinks,
      parameters.cursor ? createPageLink("Newest runs", "") : "",
      next_cursor ? createPageLink("Older runs", next_cursor) : "");
  }

  return { elements: [heading, notice, list, pageLinks], pollers: [poller] };
}

function createPageLink(label, cursor) {
  return createElement("a", { className: "button", href: buildFragment({ cursor }) }, label);
}

function createCells(run, now) {
  const tags = [run.is_redacted && "private", run.retry_of && "retry", run.stall_reason && "stalled",
    run.status === "completed" && run.failed_count && `${run.failed_count} failed`,
    run.pool !== "default" && `pool ${run.pool}`].filter(Boolean);
  return [
    createElement("span", {}, createRunLink(run.id, run.name || "(unnamed)"),
      ...tags.map((tag) => createElement("span", { className: "tag" }, tag))),
    createElement("code", { className: "muted" }, run.id),
    run.user,
    createBadge(getRunStatus(run)),
    createBar(run.committed_count, run.task_count, { className: getRunStatus(run) }),
    formatFraction(run.committed_count, run.task_count),
    formatTime(run.submitted_at),
    formatRunDuration(run, now),
  ];
}
