import { createCard, createElement, formatCount, removeEscapes } from "./elements.js";
import { updateChildren } from "./updates.js";
import { createSearchInput, includesText } from "./view_state.js";

const MAX_LOG_LINE_COUNT = 1000;

export function createLogView() {
  const endedLogs = []; // A refresh requests only those that follow.
  let lines = [];
  let omissionTexts = [];
  const filterInput = createSearchInput("Filter lines", "log", showLines);
  const notice = createElement("p", { className: "notice pending", id: "log-notice" });
  const output = createElement("pre", { id: "logs" });
  const footer = createElement("p", { className: "muted" });
  const card = createCard("Logs", filterInput, createElement("div", { className: "stack" }, notice, output), footer);

  function showLines() {
    const matches = lines.filter((line) => includesText(line, filterInput.value));
    const visibleLines = matches.slice(-MAX_LOG_LINE_COUNT);
    const limitTexts = visibleLines.length < matches.length
      ? [`Only the last ${formatCount(MAX_LOG_LINE_COUNT)} lines are shown. Filter them, or use \`caravel logs\`.`] : [];
    updateChildren(notice, [...omissionTexts, ...limitTexts].join(" "));
    updateChildren(output, visibleLines.join("\n"));
    updateChildren(footer, `${formatCount(visibleLines.length)} of ${formatCount(lines.length)} lines`);
  }

  function update({ logs, running_logs }) {
    for (const log of logs) endedLogs.push(parseLog(log));
    const allLogs = [...endedLogs, ...running_logs.map(parseLog)];
    lines = allLogs.flatMap((log) => log.lines);
    omissionTexts = [...new Set(allLogs.flatMap((log) => log.omissions))];
    showLines();
  }

  function createLogLink({ name, index }) {
    function showTaskLog() {
      filterInput.value = `[${name} #${index}]`;
      filterInput.oninput();
      card.scrollIntoView();
    }
    return createElement("button", { className: "link", onclick: showTaskLog }, "Show log");
  }

  return { card, update, createLogLink, getRequestParameters: () => ({ start: endedLogs.length }) };
}

function parseLog({ task_name, task_index, text, omissions }) {
  const lines = removeEscapes(text).trimEnd().split(/\r\n|\r|\n/);
  return { lines: lines.map((line) => `[${task_name} #${task_index}] ${line}`), omissions };
}
