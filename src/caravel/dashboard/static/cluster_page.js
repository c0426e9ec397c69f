import { createLineChart } from "./charts.js";
import {
  createBadge, createCard, createCountFooter, createElement, createMetrics, createTable,
  formatCount, formatDuration, formatFraction, formatTime, setTitle, sumField,
} from "./elements.js";
import { createPoller } from "./requests.js";
import { updateChildren } from "./updates.js";
import { createSearchInput, includesText } from "./view_state.js";

const MAX_WORKER_ROW_COUNT = 100;
const MAX_EVENT_ROW_COUNT = 30;
const ROUNDING_ERROR = 1e-6;
const UNKNOWN = "unknown";
const REPLICA_HEADERS =
  ["Replica", "Address", "State", "Uptime", "Restarts", "Term", "Applied index", "Active runs", "Problem"];
const WORKER_HEADERS = [
  "Worker", "Address", "State", "Uptime", "Restarts", "Pool", "Busy slots", "Busy resources", "Queued tasks",
  "Memory", "CPU speed", "Downlink", "Uplink", "Problem",
];
const POOL_HEADERS =
  ["Pool", "Workers", "Required workers", "Running tasks", "Ready tasks", "Busy slots", "Busy resources"];
const EVENT_HEADERS = ["Time", "Node", "Event", "Detail"];

export function createClusterPage() {
  setTitle("Cluster");
  const poller = createPoller(refreshReport);
  const notice = createElement("p", { className: "notice failed", id: "cluster-error" });
  const metrics = createElement("div", { className: "metrics" });
  const throughputChart = createLineChart();
  const slotChart = createLineChart();
  const nodeFilter = createSearchInput("Filter workers and events", "node", poller.refreshNow);
  const [replicaList, poolList, workerList, eventList] =
    ["replicas", "pools", "workers", "events"].map((id) => createElement("div", { id }));

  async function refreshReport(fetchJson) {
    const { samples, workers, pools, replicas, events, error } = await fetchJson("cluster");
    const { time: now, tasks_per_s } = samples.at(-1);
    const leaders = replicas.filter((replica) => replica.is_leader).map(({ status }) => status);
    const shardCount = replicas.at(-1).shard_index + 1;
    const hasAllLeaders = leaders.length === shardCount;
    updateChildren(notice, error ? `The cluster is unavailable: ${error}` : "");
    updateChildren(metrics, ...createMetrics({
      "Tasks per second": hasAllLeaders ? formatCount(tasks_per_s) : UNKNOWN,
      "Busy slots": workers ? formatSlots(workers) : UNKNOWN,
      "Workers": workers ? formatCount(workers.length) : UNKNOWN,
      "Active runs": hasAllLeaders ? formatCount(sumField(leaders, "active_run_count")) : UNKNOWN,
      "Shards with a leader": formatFraction(leaders.length, shardCount),
      "Healthy replicas":
        formatFraction(replicas.filter(({ problem }) => !problem).length, replicas.length),
    }));
    throughputChart.update(samples.map((sample) => [sample.time, sample.tasks_per_s]));
    slotChart.update(samples.map((sample) => [sample.time, sample.busy_slot_count]),
      sumField(workers ?? [], "slot_count"));
    updateChildren(replicaList,
      createTable(REPLICA_HEADERS, replicas.map((replica) => createReplicaCells(replica, now))));
    updateChildren(eventList, ...createEventList(events, nodeFilter.value));
    updateChildren(poolList, pools ? createPoolTable(pools, workers) : UNKNOWN);
    updateChildren(workerList, ...(workers ? createWorkerList(workers, nodeFilter.value, now) : [UNKNOWN]));
  }

  const heading = createElement("div", { className: "row" }, createElement("h1", {}, "Cluster"), nodeFilter);
  const charts = createElement("div", { className: "columns" },
    createCard("Throughput (tasks per second)", throughputChart.canvas),
    createCard("Busy slots", slotChart.canvas));
  return {
    elements: [
      heading, notice, metrics, charts, createCard("Replicas", replicaList),
      createCard("Events", eventList), createCard("Pools", poolList), createCard("Workers", workerList),
    ],
    pollers: [poller],
  };
}

function formatSlots(workers) {
  return formatFraction(sumField(workers, "busy_slot_count"), sumField(workers, "slot_count"));
}

function formatLifetime(lifetime, now) {
  if (!lifetime) return [null, null];
  return [formatDuration(Math.max(now - lifetime.started_at, 0)), formatCount(lifetime.restart_count)];
}

function createReplicaCells({ name, address, state, status, problem }, now) {
  return [
    name, createElement("code", {}, address), createBadge(state), ...formatLifetime(status?.lifetime, now),
    status?.term, status?.applied_index, status?.active_run_count, problem,
  ];
}

function createEventList(events, searchText) {
  const matches = events.filter(({ node, kind, detail }) => includesText(`${node} ${kind} ${detail}`, searchText))
    .slice(0, MAX_EVENT_ROW_COUNT);
  const rows = matches.map(({ time, node, kind, detail }) =>
    [formatTime(time, { second: "2-digit" }), node, createBadge(kind), detail]);
  const keys = matches.map((event) => Object.values(event).join());
  return [
    createTable(EVENT_HEADERS, rows, { keys, emptyText: "No losses, restarts or membership changes found." }),
    createCountFooter(rows.length, events.length, "events"),
  ];
}

function formatResources(workers) {
  const sumCounts = (field, name) => workers.flatMap((worker) => worker[field])
    .reduce((sum, [key, count]) => sum + (key === name ? count : 0), 0);
  const names = [...new Set(workers.flatMap(({ resources }) => resources.map(([name]) => name)))].sort();
  return names.map((name) => `${name} ${formatFraction(sumCounts("busy_resources", name), sumCounts("resources", name))}`)
    .join(", ");
}

function createPoolTable(pools, workers) {
  const rows = pools.map(({ name, worker_count, required_worker_count, running_count, ready_count }) => {
    const members = workers.filter(({ pool }) => pool === name);
    const requiredCount = Math.max(Math.ceil(required_worker_count - ROUNDING_ERROR), 0);
    const counts = [worker_count, requiredCount, running_count, ready_count].map(formatCount);
    return [name, ...counts, formatSlots(members), formatResources(members)];
  });
  return createTable(POOL_HEADERS, rows, { emptyText: "No worker is registered." });
}

function createWorkerList(workers, searchText, now) {
  // Failing and slow workers come first, so that the row limit never hides one.
  const matches = workers.filter(({ name, id, pool }) => includesText(`${name} ${id} ${pool}`, searchText))
    .sort((left, right) => right.local_failure_count - left.local_failure_count || isSlow(right) - isSlow(left))
    .slice(0, MAX_WORKER_ROW_COUNT);
  const rows = matches.map((worker) => createWorkerCells(worker, now));
  return [
    createTable(WORKER_HEADERS, rows, { keys: matches.map(({ id }) => id), emptyText: "No workers found." }),
    createCountFooter(rows.length, workers.length, "workers"),
  ];
}

function isSlow({ speed }) {
  return speed?.slow_resources.length > 0;
}

function describeSlowness({ slow_resources, cpu_limit }) {
  const cpuText = cpu_limit ? `CPU (${cpu_limit})` : "CPU";
  return `Slow ${slow_resources.join(" and ").replace("cpu", cpuText)}, so tasks avoid it`;
}

function formatSpeeds(speed) {
  if (!speed) return [null, null, null];
  const formatRate = (rate) => (rate ? `${formatCount(rate / 1e6)} MB/s` : null);
  return [`${formatCount(100 * speed.cpu_speed)}%`, formatRate(speed.receive_rate), formatRate(speed.send_rate)];
}

function createWorkerCells(worker, now) {
  const failureCount = worker.local_failure_count;
  const problems = [
    isSlow(worker) && describeSlowness(worker.speed),
    failureCount &&
      `Failed ${formatCount(failureCount)} tasks that succeeded elsewhere (last: ${worker.local_failure_text})`,
  ];
  return [
    worker.name,
    createElement("code", {}, worker.id.split("/")[0]),
    createBadge(worker.is_draining ? "draining" : failureCount ? "failing" : isSlow(worker) ? "slow" : "up"),
    ...formatLifetime(worker.lifetime, now),
    worker.pool,
    formatSlots([worker]),
    formatResources([worker]),
    formatCount(worker.queued_task_count),
    `${formatCount(worker.memory_size / 2 ** 20)} MiB`,
    ...formatSpeeds(worker.speed),
    problems.filter(Boolean).join(". "),
  ];
}
