import {
  createBadge, createBar, createElement, createSearchInput, createTable,
  formatFraction, formatRunDuration, formatTime, updateChildren,
} from "./elements.js";

const STATUSES = ["pending", "running", "completed", "failed"];
const HEADERS = ["Run", "ID", "User", "Status", "Progress", "Tasks", "Submitted", "Duration"];

export function createRunsPage(requestRefresh) {
  const searchInput = createSearchInput("Search by name, user or ID", requestRefresh);
  const statusSelect = createElement("select", { ariaLabel: "Status", onchange: requestRefresh },
    new Option("All statuses", ""), ...STATUSES.map((status) => new Option(status)));
  const notice = createElement("p", { className: "notice pending" });
  const list = createElement("section", { className: "card", id: "runs" });
  const title = createElement("h1", {}, "Runs");
  const heading = createElement("div", { className: "row" }, title, searchInput, statusSelect);

  async function refresh(fetchJson) {
    const filter = { search: searchInput.value, status: statusSelect.value };
    const { runs, unavailable_shards: shards } = await fetchJson("runs", filter);
    notice.textContent = shards.length
      ? `The runs of these unavailable shards are not listed: ${shards.join(", ")}` : "";
    updateChildren(list, createTable(HEADERS, runs.map(createCells), "No runs found."));
  }

  return { elements: [heading, notice, list], refresh };
}

function createCells(run) {
  return [
    createElement("a", { href: `#/runs/${run.id}` }, run.name || "(unnamed)"),
    createElement("code", { className: "muted" }, run.id),
    run.user,
    createBadge(run.status),
    createBar(run.committed_count, run.task_count, { className: run.status }),
    formatFraction(run.committed_count, run.task_count),
    formatTime(run.submitted_at),
    formatRunDuration(run),
  ];
}
