import {
  createBadge, createCountFooter, createElement, createRunLink, createTable, formatCount, formatTime, setTitle,
} from "./elements.js";
import { createPoller } from "./requests.js";
import { updateChildren } from "./updates.js";
import { createSearchInput } from "./view_state.js";

const HEADERS = ["Pipeline", "User", "Version", "Schedule", "Next run", "Last run", "Missed"];
const REFRESH_INTERVAL_MS = 3000;
const SEARCH_DEBOUNCE_MS = 200;
const TIME_OPTIONS = { timeZoneName: "short" }; // The browser's zone may differ from the schedule's.

export function createPipelinesPage() {
  setTitle("Pipelines");
  const poller = createPoller(refreshList, REFRESH_INTERVAL_MS);
  const searchInput = createSearchInput("Search by name or user", "search",
    () => poller.scheduleRefresh(SEARCH_DEBOUNCE_MS));
  const list = createElement("section", { className: "card", id: "pipelines" });

  async function refreshList(fetchJson) {
    const { pipelines, count } = await fetchJson("pipelines", { search: searchInput.value });
    const emptyText = count ? "No pipeline matches." : "No pipelines. `caravel pipeline register` adds one.";
    updateChildren(list,
      createTable(HEADERS, pipelines.map(createCells), { emptyText, keys: pipelines.map(({ name }) => name) }),
      createCountFooter(pipelines.length, count, "pipelines"));
  }

  const heading = createElement("div", { className: "row" }, createElement("h1", {}, "Pipelines"), searchInput);
  return { elements: [heading, list], pollers: [poller] };
}

function createCells(pipeline) {
  const { name, schedule, next_run_at, last_run, missed_count, missed_times, stall_reason } = pipeline;
  const tags = [pipeline.is_shared && "shared", pipeline.pool !== "default" && `pool ${pipeline.pool}`];
  return [
    createElement("span", {}, createElement("a", { href: `#/runs?${new URLSearchParams({ search: name })}` }, name),
      ...tags.filter(Boolean).map((tag) => createElement("span", { className: "tag" }, tag))),
    pipeline.user,
    String(pipeline.version),
    schedule ? createElement("span", {}, createElement("code", {}, schedule), ` ${pipeline.time_zone}`) : "",
    createElement("span", {}, next_run_at ? formatTime(next_run_at, TIME_OPTIONS) : "",
      createElement("p", { className: "notice pending" }, stall_reason ?? "")),
    last_run ? createElement("span", {}, createRunLink(last_run.id, formatTime(last_run.submitted_at, TIME_OPTIONS)),
      " ", createBadge(last_run.status)) : "",
    missed_count ? `${formatCount(missed_count)}, last ${formatTime(missed_times.at(-1), TIME_OPTIONS)}` : "",
  ];
}
