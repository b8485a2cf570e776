// Derives what the page shows from two consecutive responses of /v1/cluster. It has no DOM access.

const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
const selectSeries = (samples, name) => samples.filter((sample) => sample.name === name);
const getValue = (samples, name) => sumValues(selectSeries(samples, name), (sample) => sample.value);
const getRate = (samples, name) => sumValues(selectSeries(samples, name), (sample) => sample.rate);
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
function describeShard(shard, replicas) {
  const term = Math.max(...replicas.map((replica) => replica.term));
  const leader = replicas.find((replica) => replica.term === term && replica.leaderNode === replica.node);
  const nodes = new Set([...(leader ?? replicas[0]).votingNodes, ...replicas.map((replica) => replica.node)]);
  const samples = leader?.process.samples.filter((sample) => sample.labels.shard === String(shard)) ?? [];
  return {
    shard,
    term,
    leaderName: leader?.process.name,
    hasUnverifiedVenue: leader?.unverifiedVenues.length > 0,
    stop: replicas.find((replica) => replica.stop)?.stop,
    members: [...nodes].sort((left, right) => left - right).map((node) => {
      const replica = replicas.find((candidate) => candidate.node === node);
      return {name: `C${node}`, reachable: Boolean(replica), waitReason: replica?.waitReason};
    }),
    openGroups: getValue(samples, "open_groups"),
    logDelayMs: leader ? getValue(samples, "log_delay_micros") / 1000 : null,
    halted: getValue(samples, "kill_switches") > 0,
  };
}

function describeVenue(process) {
  const messageRate = getRate(process.samples, "session_messages");
  return {
    ...process,
    name: process.venue,
    messageRate,
    sessionUse: messageRate / (getValue(process.samples, "session_capacity_per_second") || 1),
    rejectRate: getRate(process.samples, "throttle_rejects"),
    lockedLots: getValue(process.samples, "locked_lots"),
    locksInDoubt: getValue(process.samples, "locks_in_doubt"),
    overdueLocks: getValue(process.samples, "overdue_locks"),
    oldestInDoubtMs: getValue(process.samples, "oldest_in_doubt_ms"),
  };
}

function listAlerts(processes, shards, venues) {
  const alerts = [];
  const addAlert = (level, text, names) => names.length && alerts.push({level, text: `${text}: ${names.join(", ")}`});
  const listShards = (predicate) => shards.filter(predicate).map(({shard}) => shard);
  const listNames = (items) => items.map(({name}) => name);
  for (const {shard, stop} of shards) {
    if (stop) alerts.push({level: "error", text: `Shard ${shard} is stopped (${stop.cause}): ${stop.detail}`});
  }
  addAlert("error", "Shards with no reachable leader", listShards((shard) => !shard.leaderName));
  addAlert("error", "Venues with overdue locks", listNames(venues.filter((venue) => venue.overdueLocks > 0)));
  for (const [error, group] of Map.groupBy(processes, (process) => process.error)) {
    if (error) addAlert("error", `Unreachable (${error})`, listNames(group));
  }
  addAlert("warning", "Shards that await a venue's first logon", listShards((shard) => shard.hasUnverifiedVenue));
  addAlert("warning", "A kill switch is on at shards", listShards((shard) => shard.halted));
  for (const [reason, group] of Map.groupBy(processes, (process) => process.status?.waitReason)) {
    if (reason) addAlert("warning", `Not ready (${reason})`, listNames(group));
  }
  return alerts;
}

export function buildModel(response, previousResponse) {
  const previousStatuses = new Map(previousResponse?.processes.map(({name, status}) => [name, status]));
  const processes = response.processes
    .map((process) => ({
      ...process,
      samples: process.status ? computeRates(process.status, previousStatuses.get(process.name)) : [],
    }))
    .sort((left, right) => left.name.localeCompare(right.name, "en", {numeric: true}));
  const coordinators = processes.filter(({role}) => role === "coordinator");
  const venues = processes.filter(({role}) => role === "venue").map(describeVenue);
  const replicas = coordinators.flatMap((process) => process.status?.shards.map((shard) => ({...shard, process})) ?? []);
  const shards = [...Map.groupBy(replicas, ({shard}) => shard)]
    .map(([shard, group]) => describeShard(shard, group))
    .sort((left, right) => left.shard - right.shard);
  const samples = coordinators.flatMap((process) => process.samples);
  const listReasons = (result) => sumByLabel(samples, `groups_${result}`, "reason").map((row) => ({...row, result}));
  return {
    coordinators,
    venues,
    shards,
    alerts: listAlerts(processes, shards, venues),
    reasons: ["aborted", "refused"].flatMap(listReasons).sort((left, right) => right.total - left.total),
    openGroups: shards.every((shard) => shard.leaderName) ? sumValues(shards, (shard) => shard.openGroups) : null,
    locksInDoubt: sumValues(venues, (venue) => venue.locksInDoubt),
    rates: previousResponse && {
      committed: getRate(samples, "groups_committed"),
      aborted: getRate(samples, "groups_aborted"),
      refused: getRate(samples, "groups_refused"),
      p50: estimateLatencyMs(samples, 0.5),
      p99: estimateLatencyMs(samples, 0.99),
    },
  };
}
