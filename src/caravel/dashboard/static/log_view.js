import { createCard, createElement, formatCount } from "./elements.js";
import { updateChildren } from "./updates.js";
import { createSearchInput, includesText } from "./view_state.js";

const MAX_LOG_LINE_COUNT = 1000;

export function createLogView() {
  let lines = [];
  const filterInput = createSearchInput("Filter lines", "log", showLines);
  const output = createElement("pre", { id: "logs" });
  const footer = createElement("p", { className: "muted" });
  const card = createCard("Logs", filterInput, output, footer);

  function showLines() {
    const matches = lines.filter((line) => includesText(line, filterInput.value));
    const visibleLines = matches.slice(-MAX_LOG_LINE_COUNT);
    updateChildren(output, visibleLines.join("\n"));
    updateChildren(footer, `${formatCount(visibleLines.length)} of ${formatCount(lines.length)} lines`);
  }

  function update(logs) {
    lines = logs.flatMap(({ task_name, task_index, text }) =>
      text.trimEnd().split("\n").map((line) => `[${task_name} #${task_index}] ${line}`));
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

  return { card, update, createLogLink };
}
