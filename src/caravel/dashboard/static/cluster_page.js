import { createLineChart } from "./charts.js";
import {
  createBadge, createBar, createCard, createElement, createMetrics, createSearchInput,
  createTable, formatCount, formatFraction, updateChildren,
} from "./elements.js";

const MAX_WORKER_ROW_COUNT = 100;
const REPLICA_HEADERS =
  ["Shard", "Replica", "Address", "State", "Term", "Applied index", "Active runs", "Problem"];
const WORKER_HEADERS = ["Worker", "ID", "Slot use", "Busy slots", "Queued tasks", "Memory", ""];

export function createClusterPage(requestRefresh) {
  const notice = createElement("p", { className: "notice failed" });
  const metrics = createElement("div", { className: "metrics" });
  const throughputChart = createLineChart();
  const slotChart = createLineChart();
  const replicaList = createElement("div", { id: "replicas" });
  const workerFilter = createSearchInput("Filter workers", requestRefresh);
  const workerList = createElement("div", { id: "workers" });

  async function refresh(fetchJson) {
    const { samples, workers, replicas, error } = await fetchJson("cluster");
    const leaders = replicas.filter((replica) => replica.is_leader).map(({ status }) => status);
    const slotCount = sumField(workers, "slot_count");
    notice.textContent = error;
    updateChildren(metrics, ...createMetrics({
      "Tasks per second": formatCount(samples.at(-1).tasks_per_s),
      "Busy slots": formatFraction(samples.at(-1).busy_slot_count, slotCount),
      "Workers": formatCount(workers.length),
      "Active runs": formatCount(sumField(leaders, "active_run_count")),
      "Shards with a leader": formatFraction(leaders.length, replicas.at(-1).shard_index + 1),
    }));
    throughputChart.update(samples.map(({ time, tasks_per_s }) => [time, tasks_per_s]));
    slotChart.update(samples.map(({ time, busy_slot_count }) => [time, busy_slot_count]), slotCount);
    updateChildren(replicaList, createTable(REPLICA_HEADERS, replicas.map(createReplicaCells)));

    const rows = workers
      .filter(({ name, id }) => `${name} ${id}`.includes(workerFilter.value))
      .slice(0, MAX_WORKER_ROW_COUNT)
      .map(createWorkerCells);
    const countText = `${rows.length} of ${formatCount(workers.length)} workers`;
    updateChildren(workerList,
      createTable(WORKER_HEADERS, rows, ""), createElement("p", { className: "muted" }, countText));
  }

  const charts = createElement("div", { className: "columns" },
    createCard("Throughput (tasks per second)", throughputChart.canvas),
    createCard("Busy slots", slotChart.canvas));
  return {
    elements: [
      createElement("h1", {}, "Cluster"), notice, metrics, charts,
      createCard("Shards", replicaList), createCard("Workers", workerFilter, workerList),
    ],
    refresh,
  };
}

function sumField(items, fieldName) {
  return items.reduce((sum, item) => sum + item[fieldName], 0);
}

function getReplicaState({ status, is_leader }) {
  if (!status) return "down";
  if (!status.is_verified) return "unverified";
  return is_leader ? "leader" : "follower";
}

function createReplicaCells(replica) {
  const { shard_index, name, address, status, problem } = replica;
  return [
    shard_index, name, createElement("code", {}, address), createBadge(getReplicaState(replica)),
    status?.term, status?.applied_index, status?.active_run_count, problem,
  ];
}

function createWorkerCells(worker) {
  return [
    worker.name,
    createElement("code", { className: "muted" }, worker.id),
    createBar(worker.busy_slot_count, worker.slot_count),
    formatFraction(worker.busy_slot_count, worker.slot_count),
    formatCount(worker.queued_task_count),
    `${formatCount(worker.memory_size / 2 ** 20)} MiB`,
    worker.is_draining ? createBadge("draining") : "",
  ];
}
