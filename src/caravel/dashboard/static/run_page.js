import { createTimeline } from "./charts.js";
import {
  createBadge, createBar, createCard, createElement, createMetrics, createSearchInput,
  createSwatch, createTable, formatCount, formatDuration, formatFraction, formatRunDuration,
  formatTime, updateChildren,
} from "./elements.js";

// No red, which marks the critical path.
const FUNCTION_COLORS = ["#5b93ee", "#3fb8a0", "#e8b04b", "#9b7fe6", "#7fb857", "#4fb6d8", "#8d99ae"];
const MAX_LOG_LINE_COUNT = 1000;

export function createRunPage(runId) {
  const path = `runs/${encodeURIComponent(runId)}`;
  const heading = createElement("div", { className: "row" });
  const metrics = createElement("div", { className: "metrics" });
  const stallNotice = createElement("p", { className: "notice pending" });
  const errorNotice = createElement("pre", { className: "notice failed", id: "run-error" });
  const functions = createElement("div", { id: "functions" });
  const phases = createElement("div", { id: "phases" });
  const timeline = createTimeline();
  const logView = createLogView();

  async function refresh(fetchJson) {
    const { info, error } = await fetchJson(path);
    const colors = new Map(info.functions.map(({ name }, index) =>
      [name, FUNCTION_COLORS[index % FUNCTION_COLORS.length]]));
    updateChildren(heading,
      createElement("h1", {}, info.name || "(unnamed)"),
      createBadge(info.status),
      createElement("code", { className: "muted" }, info.id));
    stallNotice.textContent = info.stall_reason;
    errorNotice.textContent = error;
    updateChildren(metrics, ...createMetrics({
      Tasks: formatFraction(info.committed_count, info.task_count),
      Duration: formatRunDuration(info),
      Submitted: formatTime(info.submitted_at),
      User: info.user,
    }));
    updateChildren(functions, createFunctionTable(info.functions, colors));

    // Requested after the status, so they are complete if the status is final.
    const timelineData = await fetchJson(`${path}/timeline`);
    timeline.update(timelineData, colors);
    updateChildren(phases, createPhaseTable(timelineData.phase_durations_s));
    logView.update(await fetchJson(`${path}/logs`));
    return info.finished_at !== null;
  }

  const columns = createElement("div", { className: "columns" },
    createCard("Progress per function", functions), createCard("Critical path", phases));
  return {
    elements: [
      heading, stallNotice, errorNotice, metrics, columns,
      createCard("Timeline", ...timeline.elements), createCard("Logs", ...logView.elements),
    ],
    refresh,
  };
}

function createFunctionTable(functions, colors) {
  const rows = functions.map(({ name, committed_count, task_count }) => [
    createSwatch(colors.get(name), name),
    createBar(committed_count, task_count, { color: colors.get(name) }),
    formatFraction(committed_count, task_count),
  ]);
  return createTable(["Function", "Progress", "Tasks"], rows, "The run has no tasks.");
}

function createPhaseTable(durations) {
  const total = Object.values(durations).reduce((sum, duration) => sum + duration, 0);
  const rows = Object.entries(durations).map(([phase, duration]) =>
    [phase, createBar(duration, total), formatDuration(duration)]);
  return createTable(["Phase", "Share", "Time"], rows);
}

function createLogView() {
  let lines = [];
  const filterInput = createSearchInput("Filter lines", showLines);
  const output = createElement("pre", { id: "logs" });
  const footer = createElement("p", { className: "muted" });

  function showLines() {
    const matches = lines.filter((line) => line.includes(filterInput.value));
    const visibleLines = matches.slice(-MAX_LOG_LINE_COUNT);
    updateChildren(output, visibleLines.join("\n"));
    footer.textContent = `${formatCount(visibleLines.length)} of ${formatCount(lines.length)} lines`;
  }

  function update(logs) {
    lines = logs.flatMap(({ task_name, task_index, text }) =>
      text.trimEnd().split("\n").map((line) => `[${task_name} #${task_index}] ${line}`));
    showLines();
  }

  return { elements: [filterInput, output, footer], update };
}
