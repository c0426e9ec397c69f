// DOM construction and formatting. Strings become text nodes, so users' text is never markup.

export function createElement(tagName, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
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

export function createTable(headers, rows, emptyText) {
  if (rows.length === 0) return createElement("span", { className: "muted" }, emptyText);
  const createRow = (tagName, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tagName, {}, cell ?? "–")));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", headers)),
    createElement("tbody", {}, ...rows.map((cells) => createRow("td", cells))));
}

export function createSearchInput(label, oninput) {
  return createElement("input", { type: "search", placeholder: label, ariaLabel: label, oninput });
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

// Leaves unchanged content alone, so that a refresh keeps the text selection and the focus.
export function updateChildren(parent, ...children) {
  const updated = parent.cloneNode();
  updated.append(...children);
  if (!updated.isEqualNode(parent)) parent.replaceChildren(...updated.childNodes);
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
  return `${(seconds / 60).toFixed(1)} min`;
}

export function formatRunDuration(run) {
  return formatDuration(Math.max(0, (run.finished_at ?? Date.now() / 1000) - run.submitted_at));
}

export function formatTime(unixTime) {
  const format = { month: "short", day: "numeric", hour: "2-digit", minute: "2-digit" };
  return new Date(unixTime * 1000).toLocaleString([], { ...format, hourCycle: "h23" });
}
