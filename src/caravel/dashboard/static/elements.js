// DOM construction and formatting. Strings become text nodes, so users' text is never markup.

const MAX_NARROW_COLUMN_COUNT = 4;
// The control sequences (CSI) and operating system commands (OSC) of ECMA-48, and short escapes.
const ESCAPE_PATTERN = /\x1b(?:\[[0-?]*[ -/]*[@-~]|\][^\x07\x1b\n]*(?:\x07|\x1b\\)|[ -/]*[0-~]?)/g;

export function createElement(tagName, { dataset, ...properties } = {}, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  Object.assign(element.dataset, dataset);
  element.append(...children);
  return element;
}

export function createCard(title, ...children) {
  const heading = createElement("h2", {}, title);
  return createElement("section", { className: "card" }, heading, ...children);
}

export function createMetrics(valuesByTitle) {
  return Object.entries(valuesByTitle).map(([title, value]) =>
    createCard(title, createElement("strong", {}, value)));
}

// `keys` identify the rows across refreshes. On a narrow screen, a wide table's cells show their label.
export function createTable(headers, rows, { emptyText = "", keys = [] } = {}) {
  if (rows.length === 0) return createElement("span", { className: "muted" }, emptyText);
  const createCell = (cell, index) => createElement("td", { dataset: { label: headers[index] } }, cell ?? "");
  const createRow = (cells, index) =>
    createElement("tr", { dataset: { key: keys[index] ?? index } }, ...cells.map(createCell));
  const headerCells = headers.map((header) => createElement("th", {}, header));
  return createElement("table", { className: headers.length > MAX_NARROW_COLUMN_COUNT ? "wide" : "" },
    createElement("thead", {}, createElement("tr", {}, ...headerCells)),
    createElement("tbody", {}, ...rows.map(createRow)));
}

export function createRunLink(runId, label) {
  return createElement("a", { href: `#/runs/${runId}` }, label);
}

export function createBadge(status) {
  return createElement("span", { className: `badge ${status}` }, status);
}

export function createBar(value, maximum, { className = "", color = "" } = {}) {
  const fill = createElement("div");
  Object.assign(fill.style, { width: `${maximum && (100 * value) / maximum}%`, background: color });
  return createElement("div", { className: `bar ${className}` }, fill);
}

export function createSwatch(color, label) {
  const swatch = createElement("span", { className: "swatch" });
  swatch.style.background = color;
  return createElement("span", {}, swatch, label);
}

export function createCountFooter(rowCount, totalCount, noun) {
  const text = totalCount ? `${formatCount(rowCount)} of ${formatCount(totalCount)} ${noun}` : "";
  return createElement("p", { className: "muted" }, text);
}

export function sumField(items, fieldName) {
  return items.reduce((sum, item) => sum + item[fieldName], 0);
}

export function getRunStatus(run) {
  return run.is_cancelled ? "cancelled" : run.status;
}

export function setTitle(...parts) {
  document.title = [...parts.filter(Boolean), "Caravel"].join(" · ");
}

export function removeEscapes(text) {
  return text.replaceAll(ESCAPE_PATTERN, "");
}

export function formatCount(count) {
  return Math.round(count).toLocaleString();
}

export function formatFraction(count, total) {
  return `${formatCount(count)} / ${formatCount(total)}`;
}

export function formatDuration(seconds) {
  if (seconds < 1) return `${Number((seconds * 1000).toPrecision(3))} ms`;
  if (seconds < 120) return `${Number(seconds.toPrecision(3))} s`;
  if (seconds < 7200) return `${(seconds / 60).toFixed(1)} min`;
  return `${(seconds / 3600).toFixed(1)} h`;
}

export function formatSize(size) {
  const exponent = Math.min(Math.floor(Math.log2(Math.max(size, 1)) / 10), 4);
  return exponent ? `${(size / 1024 ** exponent).toFixed(1)} ${"KMGT"[exponent - 1]}iB` : `${size} B`;
}

export function formatRunDuration(run, now) {
  return formatDuration(Math.max(0, (run.finished_at ?? now) - run.submitted_at));
}

export function formatTime(unixTime, options = {}) {
  const format = { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit" };
  return new Date(unixTime * 1000).toLocaleString([], { ...format, ...options, hourCycle: "h23" });
}
