// Renders /v1/status. Text from the cluster only ever becomes a text node, never markup.

import { patchChildren } from "./patch.js";

/** @typedef {Record<string, any>} Json A record of the io.chainlog.cluster.admin package. */

const REFRESH_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 15000;
const STALE_DELAY_MS = 1500;
const MAX_GROUP_COUNT = 3;
const MAX_GROUP_GAP_MS = 60_000;
const MAX_LISTED_COUNT = 6;
const RECENT_FAILURE_MS = 3_600_000;
const FAILURE_KINDS = ["FAILURE", "FENCE"];
const LOG_STATES_BY_URGENCY = ["WAITING", "SHORT", "COPYING", "WHOLE"];

/** @type {Record<string, string>} */
const SEVERITIES = {
  WHOLE: "good",
  COPYING: "busy", SYNCING: "busy", LEARNER: "busy", JOIN: "busy", PLANNED: "busy",
  SHORT: "warning", STOPPING: "warning", DRAINING: "warning", BACKOFF: "warning", RECOVERY: "warning",
  SLOW: "warning", MAINTENANCE: "warning",
  WAITING: "bad", DOWN: "bad", LOST: "bad", DIVERGED: "bad", "DISK FULL": "bad", FAILURE: "bad", FENCE: "bad",
};

/** @type {Json | null} */
let latestStatus = null;

/** The node's time of `latestStatus`. The browser's clock may differ from the cluster's. */
let statusTimeMs = 0;

/** @type {(id: string) => any} */
const getElement = (id) => document.getElementById(id);

/** @type {(tag: string, className: string, ...children: (Node | string)[]) => any} */
function createElement(tag, className, ...children) {
  const element = Object.assign(document.createElement(tag), { className });
  element.append(...children);
  return element;
}

/** @type {(key: string, element: HTMLElement) => HTMLElement} */
function setKey(key, element) {
  element.dataset.key = key;
  return element;
}

/** @type {(id: string, ...children: Node[]) => void} */
const renderChildren = (id, ...children) => patchChildren(getElement(id), children);

/** @type {(item: Json) => string} */
const formatLogName = (item) => `${item.topic}/${item.log}`;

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
    copy_time_left_ms < 0 ? "time left unknown" : `about ${formatDuration(copy_time_left_ms)}`,
    copy.blocker && `limited by: ${copy.blocker}`,
  ];
  return createElement("div", "", bar, parts.filter(Boolean).join(", "));
}

/** A controller leader knows only the sizes that were reported to it. @type {(log: Json) => boolean} */
const isSizeUnknown = (log) =>
  log.stored_bytes === 0 && log.state === "WAITING" && log.members.every((member) => member.state === "DOWN");

/** Appends " (deleted)" to the topic of each change of a deleted topic, whose name may be in use again.
 * @type {(status: Json) => Json[]} */
function markDeletedTopics({ logs, changes, halt }) {
  if (halt) return changes;
  const maxEpochs = new Map(logs.map((log) => [formatLogName(log), log.epoch]));
  return changes.toReversed().map((change) => {
    const name = formatLogName(change);
    // Epochs only rise, so a higher one, and all before it, belong to a deleted topic.
    const isDeleted = change.epoch > (maxEpochs.get(name) ?? -1);
    maxEpochs.set(name, isDeleted ? -1 : change.epoch - 1);
    return isDeleted ? { ...change, topic: `${change.topic} (deleted)` } : change;
  }).toReversed();
}

/** Lists the nodes that a log lost recently, newest first. @type {(changes: Json[]) => string[]} */
function findFailedNodes(changes) {
  const failures = changes.filter(({ kind, time_ms }) => FAILURE_KINDS.includes(kind) && statusTimeMs - time_ms < RECENT_FAILURE_MS);
  return [...new Set(failures.toReversed().flatMap((change) => change.removed))];
}

/** @type {(log: Json, failedNodes: string[]) => HTMLElement[]} */
function createLogRows(log, failedNodes) {
  const chain = log.members.flatMap((member) => ["→", createNodeBadge(member.node, member.state)]);
  const others = log.other_replicas.flatMap((other) => ["+", createNodeBadge(other.node, other.state)]);
  const losses = failedNodes
    .filter((node) => !log.members.some((member) => member.node === node && member.state === "SERVING"))
    .map((node) => createElement("span", "muted", `(lost ${node})`));
  const numbers = [
    formatNumber(log.appends_per_second),
    formatNumber(log.start_offset),
    formatNumber(log.commit_offset),
    isSizeUnknown(log) ? "unknown" : formatBytes(log.stored_bytes),
    formatNumber(log.epoch),
  ];
  const row = createElement("tr", "",
    createElement("td", "", formatLogName(log)),
    createElement("td", "", createBadge(log.state.toLowerCase(), log.state)),
    createElement("td", "", createElement("div", "members", ...chain.slice(1), ...others, ...losses)),
    ...numbers.map((text) => createElement("td", "number", text)));
  const details = [
    ...[...log.members, ...log.other_replicas]
      .filter((replica) => replica.copy.remaining_bytes > 0)
      .map(createCopyProgress),
    ...(log.state === "COPYING" ? [] : ["wait_reason", "resolution"])
      .filter((field) => log[field])
      .map((field) => setKey(field, createElement("div", "muted", log[field]))),
  ];
  // The state determines the order, so rows that keep their keys never move.
  const key = `${log.state} ${formatLogName(log)}`;
  setKey(key, row);
  if (details.length === 0) return [row];
  const cell = Object.assign(createElement("td", "", ...details), { colSpan: 7 });
  return [row, setKey(`${key} detail`, createElement("tr", "detail", createElement("td", ""), cell))];
}

/** Lists the logs that need attention first. @type {(status: Json) => void} */
function renderLogs({ logs, changes, halt }) {
  const changesByLog = Map.groupBy(changes, formatLogName);
  const listFailedNodes = (log) => findFailedNodes(changesByLog.get(formatLogName(log)) ?? []);
  const filter = getElement("filter").value.trim();
  const getUrgency = (log) => LOG_STATES_BY_URGENCY.indexOf(log.state);
  const rows = logs
    .filter((log) =>
      [formatLogName(log), ...[...log.members, ...log.other_replicas].map((replica) => replica.node), ...listFailedNodes(log)]
        .some((name) => name.includes(filter)))
    .toSorted((first, second) => getUrgency(first) - getUrgency(second))
    .flatMap((log) => createLogRows(log, listFailedNodes(log)));
  const noLogMessage = halt ? "The topics are unknown until the halt ends." : "The cluster has no topic yet.";
  const message = logs.length === 0 ? noLogMessage : "No log matches the filter.";
  const emptyCell = Object.assign(createElement("td", "muted", message), { colSpan: 8 });
  renderChildren("logs", ...(rows.length > 0 ? rows : [createElement("tr", "", emptyCell)]));
}

/** Groups changes of one kind and cause that follow each other closely. The newest come first.
 * @type {(changes: Json[]) => Json[][]} */
function groupChanges(changes) {
  const groups = [];
  const openGroups = new Map();
  for (const change of changes.toReversed()) {
    const key = `${change.kind} ${change.removed}`;
    const group = openGroups.get(key);
    // A log loses a node once in one failure.
    const isRepeated = change.removed.length > 0 && group?.some((other) => other.log === change.log && other.topic === change.topic);
    if (group && !isRepeated && group.at(-1).time_ms - change.time_ms < MAX_GROUP_GAP_MS) {
      group.push(change);
    } else {
      groups.push([change]);
      openGroups.set(key, groups.at(-1));
    }
  }
  return groups;
}

/** @type {(group: Json[]) => HTMLElement} */
function createChangeGroup(group) {
  const first = group.at(-1);
  const names = [...new Set(group.toReversed().map(formatLogName))];
  const omittedCount = names.length - MAX_LISTED_COUNT;
  return setKey(`change ${first.sequence}`, createElement("li", "",
    createElement("span", "muted", new Date(first.time_ms).toLocaleString("sv-SE"), " "),
    createBadge(first.kind.toLowerCase(), first.kind),
    ` ${names.length} ${names.length === 1 ? "log" : "logs"}`,
    first.removed.length > 0 ? ` ${FAILURE_KINDS.includes(first.kind) ? "lost" : "left"} ${first.removed.join(", ")}` : "",
    createElement("div", "", names.slice(0, MAX_LISTED_COUNT).join(", "), omittedCount > 0 ? ` and ${omittedCount} more` : ""),
    createElement("div", "muted", `${formatLogName(first)}, epoch ${first.epoch}: ${first.reason}`)));
}

/** @type {(id: string, changes: Json[]) => void} */
function renderChanges(id, changes) {
  // Beyond the newest groups, each failed node keeps its last one.
  const namedNodes = new Set();
  const items = groupChanges(changes)
    .filter(([change], index) => {
      const namedCount = namedNodes.size;
      if (FAILURE_KINDS.includes(change.kind)) change.removed.forEach((node) => namedNodes.add(node));
      return index < MAX_GROUP_COUNT || namedNodes.size > namedCount;
    })
    .map(createChangeGroup);
  renderChildren(id, ...(items.length > 0 ? items : [createElement("li", "muted", "None.")]));
}

/** @type {(status: Json) => void} */
function renderStatus(status) {
  const { logs, nodes } = status;
  const sumLogs = (field) => logs.reduce((sum, log) => sum + log[field], 0);
  const countState = (items, state) => items.filter((item) => item.state === state).length;
  const worstState = LOG_STATES_BY_URGENCY.find((state) => countState(logs, state) > 0) ?? "WHOLE";
  if (status.halt) {
    renderHealth("The controllers have halted", "WAITING");
  } else if (worstState !== "WHOLE") {
    renderHealth(`${countState(logs, worstState)} of ${logs.length} chains ${worstState.toLowerCase()}`, worstState);
  } else if (status.warnings.length > 0) {
    renderHealth(`Chains are whole; warnings: ${status.warnings.length}`, "SHORT");
  } else {
    renderHealth("All chains are whole", worstState);
  }
  const totals = {
    "Whole chains": `${countState(logs, "WHOLE")} / ${logs.length}`,
    "Nodes up": `${nodes.length - countState(nodes, "DOWN") - countState(nodes, "LOST")} / ${nodes.length}`,
    "Appends/s": formatNumber(sumLogs("appends_per_second")),
    "Append rate": `${formatBytes(sumLogs("append_bytes_per_second"))}/s`,
    "Size, one copy": `${logs.some(isSizeUnknown) ? "at least " : ""}${formatBytes(sumLogs("stored_bytes"))}`,
  };
  renderChildren("totals",
    ...Object.entries(totals).map(([name, value]) =>
      createElement("div", "", createElement("dt", "", name), createElement("dd", "", value))));
  renderLogs(status);
  renderChanges("failures", status.changes.filter((change) => FAILURE_KINDS.includes(change.kind)));
  renderChanges("changes", status.changes.filter((change) => !FAILURE_KINDS.includes(change.kind)));
  renderChildren("sites",
    ...status.sites.map((site) =>
      createBadge(
        `${site.name}${site.down ? " down" : ""}: ${site.up_node_count} / ${site.node_count} nodes, ${site.head_count} heads`,
        site.down ? "DOWN" : "")));
  getElement("site-section").hidden = status.sites.length === 0;
  renderChildren("nodes",
    ...nodes
      .toSorted((first, second) => Number(first.state === "UP") - Number(second.state === "UP"))
      .map((node) =>
        Object.assign(createNodeBadge(node.id, node.disk_full ? "DISK FULL" : node.state), {
          title: `${node.site ? `${node.site}, ` : ""}${node.address}, ${node.replica_count} replicas, ${formatBytes(node.free_disk_bytes)} free`,
        })));
  const gateways = status.gateways ?? [];
  renderChildren("gateways",
    ...gateways.map(({ id, address }) => Object.assign(createBadge(id, ""), { title: address })));
  getElement("gateway-section").hidden = gateways.length === 0;
  renderChildren("controllers",
    ...status.controllers.map(({ id, leader, up }) =>
      up ? createBadge(leader ? `${id} leader` : id, leader ? "WHOLE" : "") : createNodeBadge(id, "DOWN")));
  getElement("updated").textContent = `Updated ${new Date().toLocaleTimeString("sv-SE")}`;
  getElement("content").hidden = false;
}

/** @type {(text: string, state: string) => void} */
function renderHealth(text, state) {
  Object.assign(getElement("health"), { textContent: text, className: `badge ${SEVERITIES[state]}` });
}

/** @type {(messages: string[]) => void} */
function renderNotices(messages) {
  renderChildren("error", ...messages.map((message) => createElement("div", "", message)));
  getElement("error").hidden = messages.length === 0;
}

/** @type {() => HTMLElement[]} */
function createNodeLinks() {
  return (latestStatus?.nodes ?? [])
    .filter(({ state, http_address }) =>
      state === "UP" && http_address !== location.host && /^[\w.:[\]-]+$/.test(http_address))
    .slice(0, MAX_LISTED_COUNT)
    .map((node) =>
      Object.assign(createElement("a", "badge", node.id), { href: `${location.protocol}//${node.http_address}/` }));
}

/** The last status stays on the page, dimmed. @type {(...messages: string[]) => void} */
function renderFailure(...messages) {
  renderHealth("Status unavailable", "WAITING");
  renderNotices(messages);
  const links = createNodeLinks();
  renderChildren("other-nodes", new Text("This page on other nodes:"), ...links);
  getElement("other-nodes").hidden = links.length === 0;
  getElement("content").classList.add("stale");
}

/** @type {() => Promise<void>} */
async function refreshStatus() {
  // The request continues, because a node needs 10 s to report that no controller answers.
  const staleTimer = setTimeout(() => {
    // The cause and the remedy of a known failure stay until the next response.
    if (!getElement("content").classList.contains("stale")) renderFailure(`Waiting for ${location.host} or the controllers to answer.`);
  }, STALE_DELAY_MS);
  let response;
  let body;
  try {
    const credential = sessionStorage.getItem("credential");
    response = await fetch("v1/status", {
      // A valid credential is unchanged by the encoding, and any other gets the node's refusal.
      headers: credential ? { Authorization: `Bearer ${encodeURI(credential)}` } : {},
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    body = await response.json();
  } catch {
    return renderFailure(`${location.host} does not answer.`);
  } finally {
    clearTimeout(staleTimer);
  }
  getElement("sign-in").hidden = response.status !== 401 && response.status !== 403;
  if (body.error === "UNAVAILABLE") {
    return renderFailure(body.message, "Appends stop while no majority of the controllers runs. Start those that are down.");
  }
  if (!response.ok) return renderFailure(body.message);
  body.changes = markDeletedTopics(body);
  latestStatus = body;
  statusTimeMs = Date.parse(response.headers.get("Date") ?? "");
  renderStatus(body);
  renderNotices(body.halt ? [`The controller leader has stopped deciding: ${body.halt}`] : body.warnings);
  getElement("other-nodes").hidden = true;
  getElement("content").classList.remove("stale");
}

/** @type {() => Promise<void>} */
async function runRefreshLoop() {
  if (!document.hidden || latestStatus === null) await refreshStatus().catch((error) => renderFailure(error.message));
  setTimeout(runRefreshLoop, REFRESH_INTERVAL_MS);
}

getElement("filter").addEventListener("input", () => latestStatus && renderLogs(latestStatus));
getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("credential", getElement("credential").value.trim());
  refreshStatus();
});
runRefreshLoop();
