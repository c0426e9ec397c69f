import {
  createBar, createCountFooter, createElement, createMetrics, createTable,
  formatCount, formatDuration, formatSize, setTitle, sumField,
} from "./elements.js";
import { createPoller } from "./requests.js";
import { updateChildren } from "./updates.js";
import { createSearchInput, getParameters, includesText, setParameters } from "./view_state.js";

const MAX_USER_ROW_COUNT = 100;
const REFRESH_INTERVAL_MS = 10_000;
const DEFAULT_PERIOD = "day";
const PERIODS = new Map([
  ["hour", ["Last hour", 3600]],
  ["day", ["Last 24 hours", 86400]],
  ["week", ["Last 7 days", 7 * 86400]],
  ["month", ["Last 30 days", 30 * 86400]],
  ["all", ["All time", Infinity]],
]);
const HEADERS = ["User", "Share of slot time", "Slot time", "Wait", "Runs", "Tasks", "Stored"];
const SUMMED_FIELDS = ["slot_s", "wait_s", "run_count", "task_count", "stored_size"];

export function createUsagePage() {
  setTitle("Usage");
  let users = [];
  const poller = createPoller(refreshUsage, REFRESH_INTERVAL_MS);
  const userFilter = createSearchInput("Filter users", "user", showUsers);
  const periodSelect = createElement("select", { ariaLabel: "Period", onchange: applyPeriod },
    ...[...PERIODS].map(([name, [label]]) => new Option(label, name)));
  periodSelect.value = PERIODS.has(getParameters().period) ? getParameters().period : DEFAULT_PERIOD;
  const metrics = createElement("div", { className: "metrics" });
  const list = createElement("section", { className: "card", id: "usage" });
  const teamList = createElement("section", { className: "card", id: "team-usage", hidden: true });

  function applyPeriod() {
    setParameters({ period: periodSelect.value });
    poller.refreshNow();
  }

  async function refreshUsage(fetchJson) {
    const [, duration] = PERIODS.get(periodSelect.value);
    users = await fetchJson("usage", { since: Date.now() / 1000 - duration, until: Infinity });
    updateChildren(metrics, ...createMetrics({
      Users: formatCount(users.length),
      "Slot time": formatDuration(sumField(users, "slot_s")),
      Runs: formatCount(sumField(users, "run_count")),
      Tasks: formatCount(sumField(users, "task_count")),
      Stored: formatSize(sumField(users, "stored_size")),
    }));
    showUsers();
    showTeams();
  }

  function showTeams() {
    const teams = [...new Set(users.map(({ team }) => team).filter(Boolean))].map((team) => {
      const members = users.filter((usage) => usage.team === team);
      return { team, ...Object.fromEntries(SUMMED_FIELDS.map((field) => [field, sumField(members, field)])) };
    }).sort((left, right) => right.slot_s - left.slot_s);
    const rows = teams.map((usage) => [usage.team, ...createTotalCells(usage, sumField(users, "slot_s"))]);
    teamList.hidden = !teams.length;
    updateChildren(teamList, createTable(["Team", ...HEADERS.slice(1)], rows, { keys: teams.map(({ team }) => team) }));
  }

  function showUsers() {
    const matches = users.filter(({ user }) => includesText(user, userFilter.value)).slice(0, MAX_USER_ROW_COUNT);
    const totalSlotTime = sumField(users, "slot_s");
    const rows = matches.map((usage) => createCells(usage, totalSlotTime));
    updateChildren(list,
      createTable(HEADERS, rows, { keys: matches.map(({ user }) => user), emptyText: "No runs found." }),
      createCountFooter(rows.length, users.length, "users"));
  }

  const heading = createElement("div", { className: "row" }, createElement("h1", {}, "Usage"), userFilter, periodSelect);
  return { elements: [heading, metrics, list, teamList], pollers: [poller] };
}

function createCells(usage, totalSlotTime) {
  const link = createElement("a", { href: `#/runs?${new URLSearchParams({ search: usage.user })}` }, usage.user);
  return [link, ...createTotalCells(usage, totalSlotTime)];
}

function createTotalCells({ slot_s, wait_s, run_count, task_count, stored_size }, totalSlotTime) {
  return [
    createBar(slot_s, totalSlotTime),
    formatDuration(slot_s),
    formatDuration(wait_s),
    formatCount(run_count),
    formatCount(task_count),
    formatSize(stored_size),
  ];
}
