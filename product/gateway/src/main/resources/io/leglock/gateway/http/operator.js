import {buildModel} from "./cluster-model.js";
import {CHART_WINDOW_MS, createBadge, createBar, createElement, createTable, drawChart, formatNumber} from "./widgets.js";

const REFRESH_INTERVAL_MS = 1000;
// A node waits at most 1 s for the other processes.
const STALE_TIMEOUT_MS = 1300;
const REFRESH_TIMEOUT_MS = 5000;
const LOOKUP_TIMEOUT_MS = 15_000;
const MAX_PROBLEM_VENUES = 8;
const TOKEN_KEY = "leglock-token";
const MAX_LOCK_ROWS = 200;
const STATUS_LEVELS = {COMMITTED: "ok", ABORTED: "warning", PENDING: "info"};

const getElement = (id) => document.getElementById(id);
const setContent = (id, ...children) => getElement(id).replaceChildren(...children);
const formatTime = (time) => new Date(time).toLocaleString([], {dateStyle: "short", timeStyle: "long"});

let previousResponse = null;
let chartPoints = [];
let coordinators = [];

async function fetchJson(path, timeoutMs) {
  const response = await fetch(path, {
    headers: {Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`},
    signal: AbortSignal.timeout(timeoutMs),
  });
  // A quantity can have more digits than a double.
  const body = JSON.parse(await response.text(), (key, value, context) => (/quantity$/i.test(key) ? (context?.source ?? value) : value));
  if (!response.ok) throw Object.assign(new Error(body.detail), {status: response.status, code: body.code});
  return body;
}

function renderAlerts(alerts, healthText) {
  setContent("health", createBadge(alerts[0]?.level ?? "ok", healthText));
  setContent("alerts", ...alerts.map(({level, text}) => createElement("li", level, text)));
}

function renderTotals({rates, openGroups, locksInDoubt}) {
  const commitPercent = rates && (100 * rates.committed) / (rates.committed + rates.aborted + rates.refused);
  const totals = [
    ["Committed groups/s", formatNumber(rates?.committed)],
    ["Commit ratio", formatNumber(commitPercent, 2, "%")],
    ["Latency p50", formatNumber(rates?.p50, 1, " ms")],
    ["Latency p99", formatNumber(rates?.p99, 1, " ms")],
    ["Open groups", formatNumber(openGroups)],
    ["Locks in doubt", formatNumber(locksInDoubt)],
  ];
  setContent("totals", ...totals.map(([title, value]) =>
    createElement("div", "card", createElement("span", "muted", title), createElement("strong", "", value))));
}

function renderCharts(rates) {
  const timeMs = performance.now();
  chartPoints = [...chartPoints.filter((point) => point.timeMs > timeMs - CHART_WINDOW_MS), {...rates, timeMs}];
  drawChart(getElement("goodput-chart"), chartPoints, {committed: "ok", aborted: "warning", refused: "error"});
  drawChart(getElement("latency-chart"), chartPoints, {p50: "info", p99: "warning"});
}

function renderShards({coordinators, shards}) {
  const getLevel = (reachable, waitReason, normalLevel) => (!reachable ? "error" : waitReason ? "warning" : normalLevel);
  setContent("coordinators", ...coordinators.map(({name, status}) => {
    const ledCount = shards.filter((shard) => shard.leaderName === name).length;
    const text = status ? `${name} leads ${ledCount}` : `${name} unreachable`;
    return createBadge(getLevel(status, status?.waitReason, "ok"), text);
  }));
  const createMember = ({name, reachable, waitReason}) =>
    Object.assign(createBadge(getLevel(reachable, waitReason, "muted"), name), {
      title: reachable ? (waitReason ?? "serving") : "unreachable",
    });
  setContent("shards", createTable([
    ["Shard", (row) => row.shard],
    ["Leader", (row) => row.stop ? createBadge("error", "stopped")
      : createBadge(row.leaderName ? "ok" : "error", row.leaderName ?? "none")],
    ["Replicas", (row) => createElement("span", "", ...row.members.map(createMember))],
    ["Term", (row) => formatNumber(row.term), "numeric"],
    ["Open groups", (row) => formatNumber(row.leaderName && row.openGroups), "numeric"],
    ["Log delay", (row) => formatNumber(row.logDelayMs, 1, " ms"), "numeric"],
  ], shards, "No coordinator has reported a shard."));
}

function renderGateways(gateways) {
  getElement("gateway-section").hidden = gateways.length === 0;
  const createState = ({status}) => (!status ? createBadge("error", "unreachable")
    : status.ready ? createBadge("ok", "ready") : createBadge("warning", "not ready"));
  setContent("gateways", createTable([
    ["Gateway", (row) => row.name],
    ["State", createState],
    ["Java clients", (row) => formatNumber(row.status && row.clientCount), "numeric"],
    ["HTTP", (row) => formatNumber(row.status && row.httpConnectionCount), "numeric"],
    ["FIX", (row) => formatNumber(row.status && row.fixConnectionCount), "numeric"],
    ["Refusals/s", (row) => formatNumber(row.status && row.refusalRate, 1), "numeric"],
  ], gateways, ""));
}

function renderLatency({delays, stages}) {
  const formatMs = (value) => formatNumber(value, 1, " ms");
  setContent("delays", createTable([
    ["Process", (row) => row.process],
    ["Cause", (row) => (row.slow ? createBadge("warning", `slow ${row.kind}`) : row.kind)],
    ["Mean", (row) => formatMs(row.meanMs), "numeric"],
  ], delays, "No process has reported a delay."));
  setContent("stages", createTable([
    ["Stage", (row) => row.stage.replaceAll("_", " ")],
    ["Mean", (row) => formatMs(row.meanMs), "numeric"],
    ["Slowest at", (row) => row.slowestProcess],
    ["Its mean", (row) => formatMs(row.slowestMeanMs), "numeric"],
  ], stages, "Too few groups have committed."));
}

function renderReasons(reasons) {
  setContent("reasons", createTable([
    ["Result", (row) => createBadge(row.result === "aborted" ? "warning" : "error", row.result)],
    ["Reason", (row) => row.key],
    ["Attempts/s", (row) => formatNumber(row.rate, 1), "numeric"],
    ["Total", (row) => formatNumber(row.total), "numeric"],
  ], reasons, "No reachable node has aborted or refused a group."));
}

function createVenueTile(venue) {
  const isClosed = venue.closure && !venue.isMissing;
  const level = isClosed && venue.overdueLocks === 0 ? "muted"
    : !venue.status || venue.isFailing || venue.rejectRate > 0 || venue.overdueLocks > 0 ? "error"
    : !venue.status.ready || venue.sessionUse > 0.8 ? "warning" : "info";
  const state = isClosed ? venue.closure.state.toLowerCase()
    : !venue.status ? "unreachable"
    : !venue.status.ready ? "not ready"
    : venue.isFailing ? "failing" : formatNumber(100 * venue.sessionUse, 1, "%");
  const createDetail = (className, value, unit) =>
    createElement("small", className, formatNumber(venue.status && value, 0, unit));
  return createElement("div", "venue",
    createElement("div", "venue-title", createElement("strong", "", venue.displayName), createElement("span", level, state)),
    createBar(level, venue.sessionUse),
    createDetail("muted", venue.messageRate, " messages/s"),
    createDetail("muted", venue.lockedLots, " lots locked"),
    venue.displayName === venue.name ? "" : createElement("small", "muted", `process ${venue.name}`),
    venue.closure?.opensAt ? createElement("small", "muted", `opens ${venue.closure.opensAt}`) : "",
    venue.failureCount > 0 ? createElement("small", "warning", formatNumber(venue.failureCount, 0, " failed in 10 s")) : "",
    venue.rejectRate > 0 ? createDetail("error", venue.rejectRate, " rejects/s") : "");
}

function renderVenues(venues) {
  setContent("venues", ...venues.map(createVenueTile));
  const problemVenues = venues.filter((venue) => venue.isMissing || venue.overdueLocks > 0 || venue.isFailing);
  getElement("problems").hidden = problemVenues.length === 0;
  setContent("problem-count", `${problemVenues.length} of ${venues.length}, worst first`);
  setContent("problem-venues", ...problemVenues.slice(0, MAX_PROBLEM_VENUES).map(createVenueTile));
  const venuesInDoubt = venues
    .filter((venue) => venue.locksInDoubt > 0)
    .sort((left, right) => right.oldestInDoubtMs - left.oldestInDoubtMs);
  setContent("locks", createTable([
    ["Venue", (row) => createBadge(row.overdueLocks > 0 ? "error" : "muted", row.displayName)],
    ["In doubt", (row) => formatNumber(row.locksInDoubt), "numeric"],
    ["Overdue", (row) => formatNumber(row.overdueLocks), "numeric"],
    ["Age of oldest", (row) => formatNumber(row.oldestInDoubtMs, 0, " ms"), "numeric"],
  ], venuesInDoubt, "No reachable venue has a lock in doubt."));
}

function createLookupButton({account, groupId, tradeDate}) {
  const button = createElement("button", "link", groupId);
  button.addEventListener("click", () => {
    const form = getElement("lookup");
    Object.entries({account, id: groupId, tradeDate}).forEach(([name, value]) => (form.elements[name].value = value ?? ""));
    form.requestSubmit();
    form.scrollIntoView({block: "center"});
  });
  return button;
}

function describeHaltedShards({unhaltedShards, unavailableShards}) {
  const createLine = (text, shards) => (shards.length === 0 ? ""
    : createElement("div", "error", `${text} ${shards.length === 1 ? "shard" : "shards"} ${shards.join(", ")}`));
  return unhaltedShards.length + unavailableShards.length === 0 ? "all halted" : createElement("div", "",
    createLine("Not halted:", unhaltedShards), createLine("Unknown, may still trade:", unavailableShards));
}

function renderHalts(halts) {
  getElement("halts").hidden = halts.length === 0;
  setContent("halted-accounts", createTable([
    ["Account", (halt) => createBadge("warning", halt.account ?? "all accounts")],
    ["Set by", (halt) => halt.author ?? "not recorded"],
    ["Set at", (halt) => (halt.changedAt ? formatTime(halt.changedAt) : "–")],
    ["Shards", describeHaltedShards],
  ], halts, ""));
}

function renderOverdueLocks(overdueLocks) {
  getElement("overdue").hidden = overdueLocks.length === 0;
  getElement("overdue").classList.toggle("urgent", overdueLocks.some((lock) => lock.nextStep));
  setContent("overdue-count", formatNumber(overdueLocks.length));
  setContent("overdue-locks", createTable([
    ["Venue", (lock) => lock.venue],
    ["Account", (lock) => lock.account],
    ["Group", createLookupButton],
    ["Overdue at", (lock) => formatTime(lock.overdueAt)],
    ["State", (lock) => createBadge(lock.nextStep ? "error" : "muted", lock.state)],
    ["Next step", (lock) => lock.nextStep
      ?? (lock.finishedAt ? `None: it finished at ${formatTime(lock.finishedAt)}.` : "Look up the group: the venue has restarted.")],
  ], overdueLocks.slice(0, MAX_LOCK_ROWS), ""));
}

function renderDisconnected(healthText, reason) {
  getElement("dashboard").classList.add("stale");
  // Rebuilding the links on each retry would lose their clicks and focus.
  if (getElement("other-nodes").hidden) renderOtherNodes();
  renderAlerts([{level: "error", text: `No data from this coordinator (${reason}). Retrying.`}], healthText);
}

function renderOtherNodes() {
  const links = coordinators
    .filter(({httpUrl}) => httpUrl !== location.origin)
    .sort((left, right) => !left.status - !right.status)
    .map(({name, status, httpUrl}) =>
      Object.assign(createElement("a", status ? "info" : "muted", status ? name : `${name} (was unreachable)`), {href: httpUrl}));
  setContent("other-nodes", "Other nodes serve this page too:", ...links.flatMap((link) => [" ", link]));
  getElement("other-nodes").hidden = links.length === 0;
}

function renderCluster(response) {
  const model = buildModel(response, previousResponse);
  // Rebuilding an unchanged table would take the focus from its buttons.
  const hasChanged = (field) => JSON.stringify(response.diagnosis[field]) !== JSON.stringify(previousResponse?.diagnosis[field]);
  if (hasChanged("overdueLocks")) renderOverdueLocks(response.diagnosis.overdueLocks);
  if (hasChanged("halts")) renderHalts(response.diagnosis.halts);
  previousResponse = response;
  coordinators = model.coordinators;
  getElement("dashboard").hidden = false;
  getElement("dashboard").classList.remove("stale");
  getElement("other-nodes").hidden = true;
  setContent("updated", `Updated ${new Date().toLocaleTimeString([], {timeStyle: "long"})}`);
  renderAlerts(model.alerts, model.alerts.length ? "Needs attention" : "Healthy");
  renderTotals(model);
  renderCharts(model.rates);
  renderShards(model);
  renderGateways(model.gateways);
  renderLatency(response.diagnosis);
  renderReasons(model.reasons);
  renderVenues(model.venues);
}

function setSignedIn(signedIn) {
  getElement("sign-in").hidden = signedIn;
  getElement("sign-out").hidden = !signedIn;
}

function showSignIn(errorText) {
  sessionStorage.removeItem(TOKEN_KEY);
  setSignedIn(false);
  getElement("dashboard").hidden = true;
  getElement("other-nodes").hidden = true;
  ["health", "alerts", "updated", "lookup-result"].forEach((id) => setContent(id));
  setContent("sign-in-error", errorText);
  getElement("token").focus();
}

async function refreshDashboard() {
  setSignedIn(true);
  const staleTimer = setTimeout(() => renderDisconnected("No response", "it is slow or paused"), STALE_TIMEOUT_MS);
  try {
    renderCluster(await fetchJson("v1/cluster", REFRESH_TIMEOUT_MS));
  } catch (error) {
    previousResponse = null;
    if (error.status === 401 || error.status === 403) return showSignIn(error.message);
    renderDisconnected("Disconnected", error.message);
  } finally {
    clearTimeout(staleTimer);
  }
  setTimeout(refreshDashboard, REFRESH_INTERVAL_MS);
}

function createGroupView(group) {
  const summary = createElement("p", "",
    createBadge(STATUS_LEVELS[group.status], group.status), ` ${group.account} `,
    createElement("code", "", group.id), group.tradeDate ? ` of ${group.tradeDate} ` : " ",
    createElement("span", "muted", group.reason ?? ""));
  const fields = [["Available quantity", group.availableQuantity], ["Quoted net cost", group.quotedNetCost],
    ["Net cost", group.netCost], ["Net limit", group.maxNetCost], ["Tag", group.tag]]
    .filter(([, value]) => value !== undefined)
    .map(([title, value]) => createElement("p", "", `${title} `, createElement("strong", "", `${value}`)));
  return [summary, ...fields, createTable([
    ["Leg", (leg) => group.legs.indexOf(leg)],
    ["Venue", (leg) => leg.venue],
    ["Symbol", (leg) => leg.symbol],
    ["Side", (leg) => leg.side],
    ["Quantity", (leg) => leg.quantity, "numeric"],
    ["Limit", (leg) => leg.limitPrice ?? "–", "numeric"],
    ["Fills", (leg) => (leg.fills.length === 0 ? "–"
      : createElement("div", "", ...leg.fills.map((fill) => createElement("div", "", `${fill.quantity} @ ${fill.price}`)))), "numeric"],
  ], group.legs, "")];
}

async function lookUpGroup(event) {
  event.preventDefault();
  // Each lookup has its own element, so a slow response cannot overwrite a later one.
  const result = createElement("div", "", createElement("p", "muted", "Loading…"));
  setContent("lookup-result", result);
  try {
    const query = new URLSearchParams([...new FormData(event.target)].filter(([, value]) => value));
    result.replaceChildren(...createGroupView(await fetchJson(`v1/groups?${query}`, LOOKUP_TIMEOUT_MS)));
  } catch (error) {
    const text = error.code === "NO_QUORUM"
      ? "The group cannot be read while its shard has no quorum. Start or reconnect the shard's nodes, then look it up again."
      : error.message;
    result.replaceChildren(createElement("p", "error", text));
  }
}

function submitToken(event) {
  event.preventDefault();
  const token = getElement("token").value.trim();
  event.target.reset();
  if (!/^[ -~]+$/.test(token)) return showSignIn("the token is empty or is not printable ASCII");
  sessionStorage.setItem(TOKEN_KEY, token);
  refreshDashboard();
}

getElement("lookup").addEventListener("submit", lookUpGroup);
getElement("sign-in").addEventListener("submit", submitToken);
getElement("sign-out").addEventListener("click", () => {
  sessionStorage.removeItem(TOKEN_KEY);
  location.reload();
});
if (sessionStorage.getItem(TOKEN_KEY)) refreshDashboard();
else showSignIn("");
