import { createTimeline } from "./charts.js";
import {
  createBadge, createBar, createCard, createElement, createMetrics, createRunLink, createSwatch,
  createTable, formatCount, formatDuration, formatFraction, formatRunDuration, formatTime,
  getRunStatus,
} from "./elements.js";
import { createLogView } from "./log_view.js";
import { createPoller } from "./requests.js";
import { createCommand, createRunActions } from "./run_actions.js";
import { updateChildren } from "./updates.js";

// No red, which marks the critical path.
const FUNCTION_COLORS = ["#5b93ee", "#3fb8a0", "#e8b04b", "#9b7fe6", "#7fb857", "#4fb6d8", "#8d99ae"];
const SLOWEST_TASK_COUNT = 10;

export function createRunPage(runId) {
  const path = `runs/${encodeURIComponent(runId)}`;
  const heading = createElement("div", { className: "row", id: "run-heading" });
  const metrics = createElement("div", { className: "metrics" });
  const stallNotice = createElement("p", { className: "notice pending" });
  const cancelNotice = createElement("p", { className: "notice cancelled" });
  const [failures, functions, phases, runningTasks, slowestTasks] =
    ["failures", "functions", "phases", "running-tasks", "slowest-tasks"]
      .map((id) => createElement("div", { id }));
  const failureCard = createCard("Failures", failures);
  const runningCard = createCard("Running tasks, longest first", runningTasks);
  const actions = createRunActions(path);
  const timeline = createTimeline();
  const logView = createLogView();
  const content = createElement("div", { className: "stack", hidden: true },
    heading, ...actions.elements, stallNotice, cancelNotice, metrics, runningCard, failureCard,
    createElement("div", { className: "columns" },
      createCard("Progress per function", functions), createCard("Critical path", phases)),
    createCard("Timeline", ...timeline.elements), createCard("Slowest tasks", slowestTasks),
    logView.card);
  let isFinal = false;

  // The details of a large run take longer, and must not delay its status.
  const detailPollers = Object.entries({ failures: showFailures, timeline: showTimeline, logs: logView.update })
    .map(([name, showDetail]) => createPoller(async (fetchJson) => {
      const wasFinal = isFinal; // Only a request after the final status gives complete data.
      showDetail(await fetchJson(`${path}/${name}`));
      return wasFinal;
    }));

  async function refreshStatus(fetchJson) {
    const { info, now, running_tasks, running_task_count } = await fetchJson(path);
    const colors = new Map(info.functions.map(({ name }, index) =>
      [name, FUNCTION_COLORS[index % FUNCTION_COLORS.length]]));
    isFinal = runningCard.hidden = info.finished_at !== null;
    failureCard.hidden = info.failed_count === 0 && getRunStatus(info) !== "failed";
    content.hidden = false;
    updateChildren(heading, ...createHeading(info));
    actions.update(info);
    updateChildren(stallNotice, info.stall_reason ?? "");
    updateChildren(cancelNotice, info.is_cancelled ? `The run was ${info.failure.failure.message}.` : "");
    updateChildren(metrics, ...createMetrics({
      Tasks: formatFraction(info.committed_count, info.task_count),
      Duration: formatRunDuration(info, now),
      Submitted: formatTime(info.submitted_at),
      User: info.user,
      Pool: info.pool,
      ...(info.reused_count && { "Reused tasks": formatCount(info.reused_count) }),
      ...(info.failed_count && { "Failed tasks": formatCount(info.failed_count) }),
      ...(!isFinal && { "Running tasks": formatCount(running_task_count) }),
    }));
    updateChildren(functions, createFunctionTable(info.functions, colors));
    updateChildren(runningTasks, createTaskTable("Time so far", "No task is executing.",
      running_tasks.map((task) => ({ ...task, worker: task.worker_name, duration: task.elapsed_s }))));
    timeline.setColors(colors);
    return isFinal;
  }

  function showTimeline(data) {
    timeline.update(data);
    updateChildren(phases, createPhaseTable(data.phase_durations_s));
    const tasks = data.executions.filter((task) => !task.is_running)
      .map(({ name, index, worker, start, end }) => ({ name, index, worker, duration: end - start }))
      .sort((left, right) => right.duration - left.duration).slice(0, SLOWEST_TASK_COUNT);
    updateChildren(slowestTasks, createTaskTable("Duration", "No execution has committed.", tasks));
  }

  function showFailures(items) {
    updateChildren(failures, ...items.map(createFailure), createCommand(`caravel failures ${runId}`));
  }

  function createFailure(failure, position) {
    const { index, name, error, arguments_text, upstream_calls, description } = failure;
    const calls = upstream_calls.map((call) =>
      `Upstream: ${call.task_name}(${call.arguments_text}) #${call.task_index}`);
    return createElement("article", { dataset: { key: index } },
      createElement("div", { className: "row" },
        createElement("strong", {}, `${name} #${index}`), logView.createLogLink(failure)),
      createElement("pre", { className: "notice failed" },
        [error, `Call: ${name}(${arguments_text})`, ...calls].join("\n")),
      createElement("details", { open: position === 0 },
        createElement("summary", {}, "Traceback and replay"), createElement("pre", {}, description),
        createCommand(`caravel replay ${runId} ${index}`)));
  }

  function createTaskTable(durationHeader, emptyText, tasks) {
    const rows = tasks.map((task) =>
      [`${task.name} #${task.index}`, task.worker, formatDuration(task.duration), logView.createLogLink(task)]);
    const keys = tasks.map((task) => task.index);
    return createTable(["Task", "Worker", durationHeader, ""], rows, { emptyText, keys });
  }

  return { elements: [content], pollers: [createPoller(refreshStatus), ...detailPollers] };
}

function createHeading(info) {
  return [
    createElement("h1", {}, info.name || "(unnamed)"),
    createBadge(getRunStatus(info)),
    createElement("code", { className: "muted" }, info.id),
    info.is_shared ? createElement("span", { className: "tag" }, "shared") : "",
    info.retry_of ? createRunLink(info.retry_of, `Retry of ${info.retry_of}`) : "",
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

function createPhaseTable(durations) {
  const total = Object.values(durations).reduce((sum, duration) => sum + duration, 0);
  const rows = Object.entries(durations).map(([phase, duration]) =>
    [phase, createBar(duration, total), formatDuration(duration)]);
  return createTable(["Phase", "Share", "Time"], rows);
}
