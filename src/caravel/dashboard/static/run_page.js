import { createTimeline } from "./charts.js";
import {
  createBadge, createBar, createCard, createCountFooter, createElement, createMetrics, createRunLink,
  createSwatch, createTable, formatCount, formatDuration, formatFraction, formatRunDuration, formatTime,
  getRunStatus, removeEscapes, setTitle,
} from "./elements.js";
import { createLogView } from "./log_view.js";
import { createPoller } from "./requests.js";
import { createCommand, createRunActions } from "./run_actions.js";
import { createReuseTable, createTaskTable } from "./task_tables.js";
import { updateChildren } from "./updates.js";

// No red, which marks the critical path.
const FUNCTION_COLORS = ["#5b93ee", "#3fb8a0", "#e8b04b", "#9b7fe6", "#7fb857", "#4fb6d8", "#8d99ae"];
const PATH_FUNCTION_COUNT = 5;

export function createRunPage(runId) {
  setTitle(runId);
  const path = `runs/${encodeURIComponent(runId)}`;
  const heading = createElement("div", { className: "row", id: "run-heading" });
  const metrics = createElement("div", { className: "metrics" });
  const stallNotice = createElement("p", { className: "notice pending" });
  const cancelNotice = createElement("p", { className: "notice cancelled" });
  const [findings, failures, functions, phases, reuse, runningTasks, retriedTasks, slowestTasks] =
    ["findings", "failures", "functions", "phases", "reuse", "running-tasks", "retried-tasks", "slowest-tasks"]
      .map((id) => createElement("div", { id }));
  const failureCard = createCard("Failures", failures);
  const runningCard = createCard("Running tasks, longest first", runningTasks);
  const retriedCard = createCard("Tasks with a failed attempt", retriedTasks);
  const reuseCard = createCard("Reuse", reuse);
  retriedCard.hidden = reuseCard.hidden = true;
  const actions = createRunActions(path);
  const timeline = createTimeline();
  const logView = createLogView();
  const content = createElement("div", { className: "stack", hidden: true },
    heading, ...actions.elements, stallNotice, cancelNotice, metrics,
    createCard("Where the time went", findings), runningCard, failureCard, retriedCard, reuseCard,
    createElement("div", { className: "columns" },
      createCard("Progress per function", functions), createCard("Critical path", phases)),
    createCard("Timeline", ...timeline.elements), createCard("Slowest tasks", slowestTasks),
    logView.card);
  let isFinal = false;

  // The details of a large run take longer, and must not delay its status.
  const detailPollers = [
    createDetailPoller("failures", showFailures),
    createDetailPoller("timeline", showTimeline),
    createDetailPoller("logs", logView.update, logView.getRequestParameters),
  ];

  function createDetailPoller(name, showDetail, getRequestParameters) {
    return createPoller(async (fetchJson) => {
      const wasFinal = isFinal; // Only a request after the final status gives complete data.
      const detail = await fetchJson(`${path}/${name}`, getRequestParameters?.());
      showDetail(detail);
      return wasFinal && !detail.missing_shard_count;
    });
  }

  async function refreshStatus(fetchJson) {
    const { info, now, running_tasks, running_task_count, retry_ids } = await fetchJson(path);
    const colors = new Map(info.functions.map(({ name }, index) =>
      [name, FUNCTION_COLORS[index % FUNCTION_COLORS.length]]));
    isFinal = runningCard.hidden = info.finished_at !== null;
    failureCard.hidden = info.failed_count === 0 && getRunStatus(info) !== "failed";
    content.hidden = false;
    setTitle(info.name, getRunStatus(info), info.id);
    updateChildren(heading, ...createHeading(info, retry_ids));
    actions.update(info);
    updateChildren(stallNotice, info.stall_reason ?? "");
    updateChildren(cancelNotice, info.is_cancelled ? `The run was ${info.failure.failure.message}.` : "");
    updateChildren(metrics, ...createMetrics({
      Tasks: formatFraction(info.committed_count, info.task_count),
      Duration: formatRunDuration(info, now),
      Submitted: formatTime(info.submitted_at),
      User: info.user,
      Pool: info.pool,
      ...(info.pipeline && { Pipeline: `${info.pipeline.name} v${info.pipeline.version}` }),
      ...(info.reused_count && { "Reused tasks": formatCount(info.reused_count) }),
      ...(info.failed_count && { "Failed tasks": formatCount(info.failed_count) }),
      ...(!isFinal && { "Running tasks": formatCount(running_task_count) }),
    }));
    updateChildren(functions, createFunctionTable(info.functions, colors));
    updateChildren(runningTasks, createTaskTable(running_tasks, ["Worker", "Time so far", "Attempt"],
      logView.createLogLink, "No task is executing."));
    timeline.setColors(colors);
    return false; // A final run can still be retried or deleted.
  }

  function showTimeline(data) {
    timeline.update(data);
    updateChildren(findings, ...data.findings.map((text) => createElement("p", {}, text)));
    updateChildren(phases, createPhaseTable(data));
    updateChildren(slowestTasks, createTaskTable(data.slowest_tasks, ["Worker", "Duration"],
      logView.createLogLink, "No execution has committed."));
    retriedCard.hidden = data.retried_task_count === 0;
    updateChildren(retriedTasks,
      createTaskTable(data.retried_tasks, ["Attempt", "Last attempt", "Last error"], logView.createLogLink),
      createCountFooter(data.retried_tasks.length, data.retried_task_count, "tasks"));
    reuseCard.hidden = data.reuse.length === 0;
    updateChildren(reuse, createReuseTable(data.reuse));
  }

  function showFailures({ items, failed_count }) {
    updateChildren(failures,
      createElement("div", { className: "row" },
        createCountFooter(items.length, failed_count, "failures"), createCommand(`caravel failures ${runId}`)),
      ...items.map(createFailure));
  }

  function createFailure(failure, position) {
    const { index, name, error, arguments_text, upstream_calls, description } = failure;
    const calls = upstream_calls.map((call) =>
      `Upstream: ${call.task_name}(${call.arguments_text}) #${call.task_index}`);
    return createElement("article", { dataset: { key: index } },
      createElement("div", { className: "row" },
        createElement("strong", {}, `${name} #${index}`), logView.createLogLink(failure)),
      createElement("pre", { className: "notice failed" },
        removeEscapes([error, `Call: ${name}(${arguments_text})`, ...calls].join("\n"))),
      createElement("details", { open: position === 0 },
        createElement("summary", {}, "Traceback and replay"), createElement("pre", {}, removeEscapes(description)),
        createCommand(`caravel replay ${runId} ${index}`)));
  }

  return { elements: [content], pollers: [createPoller(refreshStatus), ...detailPollers] };
}

function createHeading(info, retryIds) {
  return [
    createElement("h1", {}, info.name || "(unnamed)"),
    createBadge(getRunStatus(info)),
    createElement("code", { className: "muted" }, info.id),
    info.is_shared ? createElement("span", { className: "tag" }, "shared") : "",
    info.retry_of ? createRunLink(info.retry_of, `Retry of ${info.retry_of}`) : "",
    ...retryIds.map((id) => createRunLink(id, `Retried as ${id}`)),
  ];
}

function createFunctionTable(functions, colors) {
  const rows = functions.map(({ name, committed_count, task_count }) => [
    createSwatch(colors.get(name), name),
    createBar(committed_count, task_count, { color: colors.get(name) }),
    formatFraction(committed_count, task_count),
  ]);
  return createTable(["Function", "Progress", "Tasks"], rows, { emptyText: "The run has no tasks." });
}

function createPhaseTable({ duration_s, phase_durations_s, function_durations_s }) {
  const createRow = (label, duration) => [label, createBar(duration, duration_s), formatDuration(duration)];
  const functionRows = Object.entries(function_durations_s).slice(0, PATH_FUNCTION_COUNT)
    .map(([name, duration]) => createRow(createElement("span", { className: "muted indented" }, name), duration));
  const rows = Object.entries(phase_durations_s)
    .flatMap(([phase, duration]) => [createRow(phase, duration), ...(phase === "execute" ? functionRows : [])]);
  return createTable(["Phase", "Share", "Time"], rows);
}
