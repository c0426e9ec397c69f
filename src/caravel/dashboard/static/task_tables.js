// The tables of a run's page that list single tasks, and the reuse per function.
import {
  createBadge, createElement, createRunLink, createTable, formatDuration, formatFraction, removeEscapes,
} from "./elements.js";

const CELL_BUILDERS = {
  Worker: (task) => task.worker,
  "Last attempt": (task) => createBadge(task.state),
  "Time so far": (task) => formatDuration(task.elapsed_s)
    + (task.suspended_s ? ` (${formatDuration(task.suspended_s)} suspended)` : ""),
  Duration: (task) => formatDuration(task.duration),
  Attempt: (task) => task.attempt,
  "Last error": (task) => task.last_error && removeEscapes(task.last_error),
};

// `headers` are keys of `CELL_BUILDERS`.
export function createTaskTable(tasks, headers, createLogLink, emptyText = "") {
  const rows = tasks.map((task) => [
    `${task.name} #${task.index}`,
    ...headers.map((header) => CELL_BUILDERS[header](task)),
    task.calls?.length ? createElement("code", {}, task.calls.join(" from ")) : null,
    createLogLink(task),
  ]);
  return createTable(["Task", ...headers, "Arguments", ""], rows, { emptyText, keys: tasks.map((task) => task.index) });
}

export function createReuseTable(functions) {
  const rows = functions.map(({ name, task_count, reused_count, reused_indices, source_run_ids, reasons }) => [
    name,
    formatFraction(reused_count, task_count),
    reused_indices,
    reused_count ? createElement("code", { className: "row" }, ...source_run_ids.map((id) => createRunLink(id, id))) : null,
    reasons.join("; "),
  ]);
  return createTable(["Function", "Reused", "Reused tasks", "From run", "Why the others run"], rows);
}
