// Renders /v1/status. Text from the cluster only ever becomes a text node, never markup.

/** @typedef {Record<string, any>} Json A record of the io.chainlog.cluster.admin package. */

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const MAX_CHANGE_COUNT = 6;
const LOG_STATES_BY_URGENCY = ["WAITING", "SHORT", "COPYING", "WHOLE"];

/** @type {Record<string, string>} */
const SEVERITIES = {
  WHOLE: "good",
  COPYING: "busy", SYNCING: "busy", LEARNER: "busy", JOIN: "busy", PLANNED: "busy",
  SHORT: "warning", STOPPING: "warning", DRAINING: "warning", BACKOFF: "warning", RECOVERY: "warning",
  SLOW: "warning",
  WAITING: "bad", DOWN: "bad", LOST: "bad", DIVERGED: "bad", "DISK FULL": "bad", FAILURE: "bad", FENCE: "bad",
};

/** @type {Json | null} */
let latestStatus = null;

/** @type {(id: string) => any} */
const getElement = (id) => document.getElementById(id);

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => any} */
function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** @type {(text: string, state: string) => HTMLElement} */
const createBadge = (text, state) => createElement("span", `badge ${SEVERITIES[state] ?? ""}`, text);

/** Names the state too unless it is normal, so that colour is never the only sign.
 * @type {(id: string, state: string) => HTMLElement} */
const createNodeBadge = (id, state) =>
  createBadge(state === "SERVING" || state === "UP" ? id : `${id} ${state.toLowerCase()}`, state);

/** @type {(value: number) => string} */
const formatNumber = (value) => value.toLocaleString("en-US");

/** @type {(bytes: number) => string} */
function formatBytes(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = bytes < 1 ? 0 : Math.min(Math.floor(Math.log10(bytes) / 3), units.length - 1);
  return `${(bytes / 1000 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${units[exponent]}`;
}

/** @type {(millis: number) => string} */
function formatDuration(millis) {
  const seconds = Math.ceil(millis / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

/** @type {(replica: Json) => HTMLElement} */
function createCopyProgress({ node, copy, stored_bytes, copy_time_left_ms }) {
  const bar = Object.assign(createElement("progress", ""), {
    max: stored_bytes + copy.remaining_bytes,
    value: stored_bytes,
  });
  const parts = [
    `${node}: ${formatBytes(copy.remaining_bytes)} left at ${formatBytes(copy.bytes_per_second)}/s`,
    copy_time_left_ms < 0 ? "stalled" : `about ${formatDuration(copy_time_left_ms)}`,
    copy.blocker && `limited by: ${copy.blocker}`,
  ];
  return createElement("div", "", bar, parts.filter(Boolean).join(", "));
}

/** @type {(log: Json) => HTMLElement[]} */
function createLogRows(log) {
  const chain = log.members.flatMap((member) => ["→", createNodeBadge(member.node, member.state)]);
  const others = log.other_replicas.flatMap((other) => ["+", createNodeBadge(other.node, other.state)]);
  const numbers = [
    formatNumber(log.appends_per_second),
    formatNumber(log.commit_offset),
    formatBytes(log.stored_bytes),
    formatNumber(log.epoch),
  ];
  const row = createElement("tr", "",
    createElement("td", "", `${log.topic}/${log.log}`),
    createElement("td", "", createBadge(log.state.toLowerCase(), log.state)),
    createElement("td", "", createElement("div", "members", ...chain.slice(1), ...others)),
    ...numbers.map((text) => createElement("td", "number", text)));
  const details = [
    ...[...log.members, ...log.other_replicas]
      .filter((replica) => replica.copy.remaining_bytes > 0)
      .map(createCopyProgress),
    ...(log.state === "COPYING" ? [] : [log.wait_reason, log.resolution])
      .filter(Boolean)
      .map((text) => createElement("div", "muted", text)),
  ];
  if (details.length === 0) return [row];
  const cell = Object.assign(createElement("td", "", ...details), { colSpan: 6 });
  return [row, createElement("tr", "detail", createElement("td", ""), cell)];
}

/** Lists the logs that need attention first. @type {(logs: Json[]) => void} */
function renderLogs(logs) {
  const filter = getElement("filter").value.trim();
  const getUrgency = (log) => LOG_STATES_BY_URGENCY.indexOf(log.state);
  const rows = logs
    .filter((log) =>
      [`${log.topic}/${log.log}`, ...log.members.map((member) => member.node)]
        .some((name) => name.includes(filter)))
    .toSorted((first, second) => getUrgency(first) - getUrgency(second))
    .flatMap(createLogRows);
  const message = logs.length === 0 ? "The cluster has no topic yet." : "No log matches the filter.";
  const emptyCell = Object.assign(createElement("td", "muted", message), { colSpan: 7 });
  getElement("logs").replaceChildren(...(rows.length > 0 ? rows : [createElement("tr", "", emptyCell)]));
}

/** @type {(change: Json) => HTMLElement} */
function createChange(change) {
  return createElement("li", "",
    createElement("span", "muted", new Date(change.time_ms).toLocaleString("sv-SE"), " "),
    createBadge(change.kind.toLowerCase(), change.kind),
    ` ${change.topic}/${change.log}`,
    createElement("div", "muted", `epoch ${change.epoch}: ${change.reason}`));
}

/** @type {(status: Json) => void} */
function renderStatus(status) {
  const { logs, nodes } = status;
  const sumLogs = (field) => logs.reduce((sum, log) => sum + log[field], 0);
  const countState = (items, state) => items.filter((item) => item.state === state).length;
  const worstState = LOG_STATES_BY_URGENCY.find((state) => countState(logs, state) > 0) ?? "WHOLE";
  const problemCount = countState(nodes, "DOWN") + status.warnings.length;
  if (worstState !== "WHOLE") {
    renderHealth(`${countState(logs, worstState)} of ${logs.length} chains ${worstState.toLowerCase()}`, worstState);
  } else if (problemCount > 0) {
    renderHealth(`Chains are whole; other problems: ${problemCount}`, "SHORT");
  } else {
    renderHealth("All chains are whole", worstState);
  }
  const totals = {
    "Whole chains": `${countState(logs, "WHOLE")} / ${logs.length}`,
    "Nodes up": `${countState(nodes, "UP")} / ${nodes.length}`,
    "Appends/s": formatNumber(sumLogs("appends_per_second")),
    "Append rate": `${formatBytes(sumLogs("append_bytes_per_second"))}/s`,
    "Size, one copy": formatBytes(sumLogs("stored_bytes")),
  };
  getElement("totals").replaceChildren(
    ...Object.entries(totals).map(([name, value]) =>
      createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))));
  renderLogs(logs);
  const changes = status.changes.slice(-MAX_CHANGE_COUNT).toReversed().map(createChange);
  getElement("changes").replaceChildren(
    ...(changes.length > 0 ? changes : [createElement("li", "muted", "No chain has changed.")]));
  getElement("nodes").replaceChildren(
    ...nodes
      .toSorted((first, second) => Number(first.state === "UP") - Number(second.state === "UP"))
      .map((node) =>
        Object.assign(createNodeBadge(node.id, node.disk_full ? "DISK FULL" : node.state), {
          title: `${node.address}, ${node.replica_count} replicas, ${formatBytes(node.free_disk_bytes)} free`,
        })));
  getElement("controllers").replaceChildren(
    ...status.controllers.map(({ id, leader, up }) =>
      up ? createBadge(leader ? `${id} leader` : id, leader ? "WHOLE" : "") : createNodeBadge(id, "DOWN")));
  getElement("updated").textContent = `Updated ${new Date().toLocaleTimeString("sv-SE")}`;
  getElement("content").hidden = false;
}

/** @type {(text: string, state: string) => void} */
function renderHealth(text, state) {
  Object.assign(getElement("health"), { textContent: text, className: `badge ${SEVERITIES[state]}` });
}

/** @type {(message: string) => void} */
function renderError(message) {
  Object.assign(getElement("error"), { textContent: message, hidden: message === "" });
}

/** After a failure the last status stays on the page, dimmed. @type {() => Promise<void>} */
async function refreshStatus() {
  try {
    const credential = sessionStorage.getItem("credential");
    const response = await fetch("v1/status", {
      headers: credential ? { Authorization: `Bearer ${credential}` } : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    const body = await response.json();
    getElement("sign-in").hidden = response.status !== 401 && response.status !== 403;
    if (!response.ok) throw new Error(body.message);
    latestStatus = body;
    renderStatus(body);
    renderError(body.halt ? `The controller leader has stopped deciding: ${body.halt}` : body.warnings.join(". "));
    getElement("content").classList.remove("stale");
  } catch (error) {
    renderHealth("Status unavailable", "WAITING");
    renderError(error.message);
    getElement("content").classList.add("stale");
  }
}

/** @type {() => Promise<void>} */
async function runRefreshLoop() {
  if (!document.hidden || latestStatus === null) await refreshStatus();
  setTimeout(runRefreshLoop, REFRESH_INTERVAL_MS);
}

getElement("filter").addEventListener("input", () => latestStatus && renderLogs(latestStatus.logs));
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("credential", getElement("credential").value.trim());
  refreshStatus();
});
runRefreshLoop();
