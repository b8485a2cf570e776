// Derives what the page shows from two consecutive responses of /v1/cluster. It has no DOM access.

const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const selectSeries = (samples, name) => samples.filter((sample) => sample.name === name);
const getValue = (samples, name) => sumValues(selectSeries(samples, name), (sample) => sample.value);
const getRate = (samples, name) => sumValues(selectSeries(samples, name), (sample) => sample.rate);
const compareNames = (left, right) => left.localeCompare(right, "en", {numeric: true});
const getSeriesKey = (sample) => sample.name + JSON.stringify(sample.labels);

/** Rates are computed for each process, so that a restart never shows as a negative rate. */
function computeRates(status, previousStatus) {
  const seconds = previousStatus ? (status.uptimeMs - previousStatus.uptimeMs) / 1000 : 0;
  const previousValues = new Map(previousStatus?.metrics.map((sample) => [getSeriesKey(sample), sample.value]));
  return status.metrics.map((sample) => {
    const increase = sample.value - (previousValues.get(getSeriesKey(sample)) ?? 0);
    return {...sample, rate: seconds > 0 ? Math.max(0, increase) / seconds : 0};
  });
}

function sumByLabel(samples, name, label) {
  const groups = Map.groupBy(selectSeries(samples, name), (sample) => sample.labels[label]);
  return [...groups].map(([key, group]) => ({key, total: getValue(group, name), rate: getRate(group, name)}));
}

/** Interpolates within a bucket, as Prometheus does. Returns null if no group committed. */
function estimateLatencyMs(samples, quantile) {
  const buckets = sumByLabel(samples, "commit_latency_ms_bucket", "le")
    .map(({key, rate}) => ({upperMs: key === "+Inf" ? Infinity : Number(key), rate}))
    .sort((left, right) => left.upperMs - right.upperMs);
  let rank = quantile * sumValues(buckets, (bucket) => bucket.rate);
  let lowerMs = 0;
  for (const {upperMs, rate} of buckets) {
    if (rate > 0 && rank <= rate) {
      return upperMs === Infinity ? lowerMs : lowerMs + ((upperMs - lowerMs) * rank) / rate;
    }
    rank -= rate;
    lowerMs = upperMs;
  }
  return null;
}

/** A shard's leader is the replica that says so itself, in the highest term that any replica has. */
function describeShard(shard, configuredNames, replicas, coordinators) {
  const term = Math.max(...replicas.map((replica) => replica.term));
  const leader = replicas.find((replica) => replica.term === term && replica.leaderNode === replica.node);
  const names = new Set([...configuredNames, ...(leader?.votingNodes.map((node) => `C${node}`) ?? [])]);
  const samples = leader?.process.samples.filter((sample) => sample.labels.shard === String(shard)) ?? [];
  return {
    shard,
    term,
    leaderName: leader?.process.name,
    hasUnverifiedVenue: leader?.unverifiedVenues.length > 0,
    awaitedVenues: leader?.awaitedVenues ?? [],
    hasOverdueGroup: Boolean(leader?.overdueGroups),
    stop: replicas.find((replica) => replica.stop)?.stop,
    members: [...names].sort(compareNames).map((name) => {
      const replica = replicas.find((candidate) => candidate.process.name === name);
      const reachable = coordinators.some((process) => process.name === name && process.status);
      return {name, reachable, waitReason: replica ? replica.waitReason : "the replica is opening"};
    }),
    openGroups: getValue(samples, "open_groups"),
    logDelayMs: leader ? getValue(samples, "log_delay_micros") / 1000 : null,
  };
}

function describeVenue(process, displayName, recentCounts, {failingVenues, closedVenues, overdueLocks}) {
  // The metric counts a restored lock from the restart, but the time at which it became overdue is stored.
  const venueTimeMs = 1000 * getValue(process.samples, "clock_timestamp_seconds");
  const overdueAgesMs = overdueLocks
    .filter((lock) => lock.venue === displayName && lock.state === "IN_DOUBT")
    .map((lock) => venueTimeMs - Date.parse(lock.overdueAt));
  const messageRate = getRate(process.samples, "session_messages");
  const closure = closedVenues.find(({name}) => name === process.name);
  return {
    ...process,
    displayName,
    isFailing: failingVenues.includes(process.name),
    closure,
    // A closed venue that no shard needs may be switched off.
    isMissing: !process.status?.ready && closure?.state !== "CLOSED",
    failureCount: getValue(recentCounts.filter((sample) => sample.labels.venue === process.name), "groups_failed_at_venue"),
    messageRate,
    sessionUse: messageRate / (getValue(process.samples, "session_capacity_per_second") || 1),
    rejectRate: getRate(process.samples, "throttle_rejects"),
    lockedLots: getValue(process.samples, "locked_lots"),
    locksInDoubt: getValue(process.samples, "locks_in_doubt"),
    overdueLocks: getValue(process.samples, "overdue_locks"),
    oldestInDoubtMs: Math.max(getValue(process.samples, "oldest_in_doubt_ms"), ...overdueAgesMs),
  };
}

function describeGateway(process) {
  return {
    ...process,
    clientCount: getValue(process.samples, "gateway_client_connections"),
    httpConnectionCount: getValue(process.samples, "http_connections"),
    fixConnectionCount: getValue(process.samples, "fix_connections"),
    refusalRate: getRate(process.samples, "groups_refused"),
  };
}

/** Sorts the worst venue first. */
function compareVenues(left, right) {
  const listKeys = (venue) => [venue.isMissing && !venue.status, venue.overdueLocks > 0, venue.isMissing, venue.isFailing, venue.failureCount, venue.rejectRate > 0, !venue.closure];
  const leftKeys = listKeys(left);
  return listKeys(right).map((key, index) => key - leftKeys[index]).find(Boolean) ?? 0;
}

function listAlerts(processes, shards, diagnosis) {
  const alerts = [];
  const addAlert = (level, text, names) => names.length && alerts.push({level, text: `${text}: ${names.join(", ")}`});
  const listShards = (predicate) => shards.filter(predicate).map(({shard}) => shard);
  const listNames = (items) => items.map(({name, displayName = name}) => (displayName === name ? name : `${displayName} (${name})`));
  for (const {shard, stop} of shards) {
    if (stop) alerts.push({level: "error", text: `Shard ${shard} is stopped (${stop.cause}): ${stop.detail}`});
  }
  addAlert("error", "Shards with no reachable leader", listShards((shard) => !shard.leaderName));
  for (const [error, group] of Map.groupBy(processes, (process) => process.error)) {
    if (error) addAlert("error", `Unreachable (${error})`, listNames(group));
  }
  const awaitedVenues = [...new Set(shards.flatMap((shard) => shard.awaitedVenues))].sort((left, right) => left - right);
  addAlert(
    "error",
    "No group starts until these venues log on, or `leglock cluster waive` names them",
    awaitedVenues.map((venue) => `V${String(venue).padStart(2, "0")}`),
  );
  addAlert("warning", "Shards that await a venue's first logon", listShards((shard) => shard.hasUnverifiedVenue));
  addAlert("warning", "Shards with overdue groups", listShards((shard) => shard.hasOverdueGroup));
  for (const [reason, group] of Map.groupBy(processes, (process) => process.status?.waitReason)) {
    if (reason) addAlert("warning", `Not ready (${reason})`, listNames(group));
  }
  alerts.push(...diagnosis.alerts.map(({level, text}) => ({level: level.toLowerCase(), text})));
  return alerts.sort((left, right) => (right.level === "error") - (left.level === "error"));
}

export function buildModel(response, previousResponse) {
  const previousStatuses = new Map(previousResponse?.processes.map(({name, status}) => [name, status]));
  const processes = response.processes
    .map((process) => ({
      ...process,
      samples: process.status ? computeRates(process.status, previousStatuses.get(process.name)) : [],
    }))
    .sort((left, right) => compareNames(left.name, right.name));
  const coordinators = processes.filter(({role}) => role === "coordinator");
  const recentCounts = coordinators.flatMap(({status}) => status?.recentCounts ?? []);
  const venues = processes
    .filter(({role}) => role === "venue")
    .map((process) => describeVenue(process, response.venueNames[process.name], recentCounts, response.diagnosis))
    .sort(compareVenues);
  const replicas = coordinators.flatMap((process) => process.status?.shards.map((shard) => ({...shard, process})) ?? []);
  const replicasByShard = Map.groupBy(replicas, ({shard}) => shard);
  const shards = response.placement.map((names, shard) => describeShard(shard, names, replicasByShard.get(shard) ?? [], coordinators));
  const gateways = processes.filter(({role}) => role === "gateway").map(describeGateway);
  const closedNames = new Set(venues.filter(({closure}) => closure?.state === "CLOSED").map(({name}) => name));
  // A refusal at a gateway reaches no leader.
  const samples = [...coordinators, ...gateways].flatMap((process) => process.samples);
  const listReasons = (result) => sumByLabel(samples, `groups_${result}`, "reason").map((row) => ({...row, result}));
  return {
    coordinators,
    gateways,
    venues,
    shards,
    alerts: listAlerts(processes.filter(({name}) => !closedNames.has(name)), shards, response.diagnosis),
    reasons: ["aborted", "refused"].flatMap(listReasons).filter(({total}) => total > 0).sort((left, right) => right.total - left.total),
    openGroups: shards.every((shard) => shard.leaderName) ? sumValues(shards, (shard) => shard.openGroups) : null,
    locksInDoubt: venues.every((venue) => venue.status || closedNames.has(venue.name)) ? sumValues(venues, (venue) => venue.locksInDoubt) : null,
    rates: previousResponse && {
      committed: getRate(samples, "groups_committed"),
      aborted: getRate(samples, "groups_aborted"),
      refused: getRate(samples, "groups_refused"),
      p50: estimateLatencyMs(samples, 0.5),
      p99: estimateLatencyMs(samples, 0.99),
    },
  };
}
