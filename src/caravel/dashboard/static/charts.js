// Charts are drawn on a canvas, so a run with many tasks adds no DOM nodes.
import { createElement, createSwatch, formatCount, formatDuration } from "./elements.js";

const AXIS_HEIGHT = 22;
const MAX_ROW_HEIGHT = 18;
const MAX_PLOT_HEIGHT = 320;
const MIN_TICK_SPACING = 80;
const MAX_POINTER_DISTANCE = 16; // A bar can be much smaller than a fingertip.
const LINE_CHART = { height: 160, left: 52, top: 8 };

function getThemeColor(name) {
  return getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
}

function createCanvas(draw) {
  const canvas = createElement("canvas");
  new ResizeObserver(() => requestAnimationFrame(draw)).observe(canvas);
  return canvas;
}

function clearCanvas(canvas, height) {
  canvas.style.height = `${height}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.font = "11px system-ui, sans-serif";
  return context;
}

function listTicks(maximum, maxTickCount) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / maxTickCount));
  const step = magnitude * [1, 2, 5, 10].find((factor) => maximum <= magnitude * factor * maxTickCount);
  return Array.from({ length: Math.floor(maximum / step) + 1 }, (_, index) => index * step);
}

function drawTick(context, lineRectangle, label, labelPosition) {
  context.fillStyle = getThemeColor("border");
  context.fillRect(...lineRectangle);
  context.fillStyle = getThemeColor("muted");
  context.fillText(label, ...labelPosition);
}

export function createLineChart() {
  let points = [];
  let maximum = 0;
  const canvas = createCanvas(draw);

  function draw() {
    const { height, left, top } = LINE_CHART;
    const context = clearCanvas(canvas, height);
    if (points.length === 0) return;
    const [right, bottom] = [canvas.clientWidth, height - AXIS_HEIGHT];
    const duration = Math.max(points.at(-1)[0] - points[0][0], 1);
    const getX = (time) => left + ((right - left) * (time - points[0][0])) / duration;
    const getY = (value) => bottom - ((bottom - top) * value) / maximum;
    for (const tick of listTicks(maximum, 4)) {
      drawTick(context, [left, getY(tick), right, 1], formatCount(tick), [0, getY(tick) + 4]);
    }
    context.fillText(`${formatDuration(Math.round(duration))} ago`, left, height - 5);
    context.textAlign = "right";
    context.fillText("now", right, height - 5);
    context.strokeStyle = getThemeColor("blue");
    context.lineWidth = 2;
    for (const [index, [time, value]] of points.entries()) {
      if (value === null) continue; // An unknown value leaves a gap.
      if (points[index - 1]?.[1] === null) context.moveTo(getX(time), getY(value));
      context.lineTo(getX(time), getY(value));
    }
    context.stroke();
  }

  function update(newPoints, capacity = 0) {
    points = newPoints;
    maximum = Math.max(4, capacity, ...points.map(([, value]) => value));
    draw();
  }

  return { canvas, update };
}

// Returns the index of each worker's first row, and the number of rows.
function assignRows(executions) {
  const slotCounts = new Map();
  for (const { worker, slot } of executions) {
    slotCounts.set(worker, Math.max(slotCounts.get(worker) ?? 0, slot + 1));
  }
  const firstRows = new Map();
  let rowCount = 0;
  for (const [worker, slotCount] of slotCounts) {
    firstRows.set(worker, rowCount);
    rowCount += slotCount;
  }
  return { firstRows, rowCount };
}

export function createTimeline() {
  let data = { executions: [], critical_task_indices: [] };
  let colors = new Map();
  let bars = [];
  const canvas = createCanvas(draw);
  const summary = createElement("span", { id: "timeline-summary" });
  const taskText = createElement("code", { id: "timeline-task" });

  function draw() {
    const { executions } = data;
    const { firstRows, rowCount } = assignRows(executions);
    const rowHeight = Math.min(MAX_ROW_HEIGHT, MAX_PLOT_HEIGHT / rowCount);
    const plotHeight = rowCount * rowHeight;
    canvas.hidden = rowCount === 0;
    const context = clearCanvas(canvas, plotHeight + AXIS_HEIGHT);
    const duration = executions.reduce((latest, { end }) => Math.max(latest, end), 0.001);
    const scale = (canvas.clientWidth - 40) / duration;
    for (const tick of listTicks(duration, Math.max(canvas.clientWidth / MIN_TICK_SPACING, 1))) {
      const x = tick * scale;
      drawTick(context, [x, 0, 1, plotHeight + 5], formatDuration(tick), [x, plotHeight + 18]);
    }
    bars = executions.map((execution) => {
      const { worker, slot, start, end } = execution;
      const y = 1 + (firstRows.get(worker) + slot) * rowHeight;
      const width = Math.max((end - start) * scale - 1, 1.5);
      return { execution, rectangle: [start * scale, y, width, Math.max(rowHeight * 0.78, 1)] };
    });
    for (const { execution, rectangle } of bars) {
      context.fillStyle = colors.get(execution.name) ?? getThemeColor("muted");
      context.globalAlpha = execution.is_running ? 0.45 : 1;
      context.fillRect(...rectangle);
    }
    context.globalAlpha = 1;
    const criticalIndices = new Set(data.critical_task_indices);
    drawCriticalPath(context, bars.filter(({ execution }) => criticalIndices.has(execution.index)));
    summary.textContent =
      `${formatCount(executions.length)} tasks on ${formatCount(firstRows.size)} worker processes`;
  }

  canvas.onpointerdown = canvas.onpointermove = ({ offsetX, offsetY }) => {
    const bar = findNearestBar(bars, offsetX, offsetY);
    taskText.textContent = bar ? describeExecution(bar.execution) : "";
  };

  function update(newData) {
    data = newData;
    draw();
  }

  function setColors(newColors) {
    const hasNewFunction = newColors.size !== colors.size;
    colors = newColors;
    if (hasNewFunction) draw();
  }

  const legend = createSwatch("var(--red)", "critical path");
  const footer = createElement("div", { className: "row muted" }, summary, legend, taskText);
  return { elements: [canvas, footer], update, setColors };
}

function findNearestBar(bars, pointerX, pointerY) {
  let nearestBar;
  let minDistance = MAX_POINTER_DISTANCE;
  for (const bar of bars) {
    const [x, y, width, height] = bar.rectangle;
    const distance = Math.max(x - pointerX, pointerX - x - width, y - pointerY, pointerY - y - height, 0);
    if (distance <= minDistance) [nearestBar, minDistance] = [bar, distance];
  }
  return nearestBar;
}

function describeExecution({ name, index, worker, start, end, is_running }) {
  return `${name} #${index} on ${worker}: ${formatDuration(end - start)}${is_running ? " so far" : ""}`;
}

function drawCriticalPath(context, bars) {
  context.strokeStyle = getThemeColor("red");
  context.lineWidth = 1.5;
  for (const { rectangle: [x, y, width, height] } of bars) {
    context.strokeRect(x, y, width, height);
    context.lineTo(x, y + height / 2);
    context.moveTo(x + width, y + height / 2);
  }
  context.lineWidth = 1;
  context.setLineDash([3, 3]);
  context.stroke();
}
