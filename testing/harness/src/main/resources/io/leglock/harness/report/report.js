const PROMISE_NAMES = {P1: 'atomicity', P2: 'durability', P3: 'termination', P4: 'monotonic status', P5: 'quorum loss'};
const STEPS_PER_SECOND = 10;
const MAX_LOSS_ROW_COUNT = 12;
const MIN_COMMIT_RATIO = 0.9;

const report = JSON.parse(document.getElementById('data').textContent);
const hasLowCommitRatio = !(report.commitRatio >= MIN_COMMIT_RATIO);
const faults = report.faults.map((fault, index) => ({...fault, label: `${index + 1}. ${fault.detail || formatFault(fault)}`}));

function formatFault(fault) {
  const formatNames = (names) => names.slice(0, 4).join(', ') + (names.length > 4 ? ` and ${names.length - 4} more` : '');
  const peers = fault.peers.length ? ` ${fault.oneWay ? '→' : '↔'} ${formatNames(fault.peers)}` : '';
  return `${fault.kind.toLowerCase().replace('_', ' ')} ${formatNames(fault.targets)}${peers}`;
}

function formatFailover(fault) {
  const time = fault.recovered === false ? 'not within the run' : formatNumber(fault.failoverMs);
  return fault.maskedByVenues?.length ? `unknown: ${fault.maskedByVenues.join(', ')} down (with that outage: ${time})` : time;
}

function formatPercent(ratio) {
  return formatNumber(ratio == null ? null : ratio * 100, '%', 3);
}

function createCard(title, ...children) {
  return createHtml('section', {class: 'card'}, createHtml('h2', {}, title), ...children);
}

function createFigure(label, value, note = '', className = '') {
  return createHtml('div', {class: 'card'}, createHtml('p', {class: 'muted'}, label),
      createHtml('strong', {class: className}, value), createHtml('p', {class: 'muted'}, note));
}

/** Returns a card with a table, or an empty text node if there is no row. */
function createTable(title, headers, rows) {
  const createRow = (tag, cells) => createHtml('tr', {}, ...cells.map((cell) =>
    createHtml(tag, {}, typeof cell === 'string' ? cell : formatNumber(cell))));
  return rows.length === 0 ? '' : createCard(title, createHtml('div', {class: 'scroll'},
      createHtml('table', {}, createRow('th', headers), ...rows.map((row) => createRow('td', row)))));
}

function createHeader() {
  const start = new Date(report.measuredStartMicros / 1000).toISOString().slice(0, 19).replace('T', ' ');
  const subtitle = `Leglock report · ${start} UTC · ${formatNumber(report.measuredSeconds, ' s')} measured · ` +
      `${formatNumber(report.audited.groups)} groups audited`;
  return createHtml('header', {},
      createHtml('div', {}, createHtml('h1', {}, report.title), createHtml('p', {class: 'muted'}, subtitle)),
      createHtml('div', {class: `verdict ${!report.passed ? 'fail' : hasLowCommitRatio ? 'warning' : 'pass'}`}, getVerdict()));
}

function getVerdict() {
  if (!report.passed) return report.violationExamples.length ? 'FAIL' : 'INCOMPLETE';
  return hasLowCommitRatio ? `PASS, but only ${Math.floor(100 * report.commitRatio)}% committed` : 'PASS';
}

function createPromises() {
  return createHtml('div', {class: 'figures'}, ...Object.entries(report.violations).map(([promise, count]) =>
    createFigure(`${promise} ${PROMISE_NAMES[promise]}`,
        formatNumber(count, count === 1 ? ' violation' : ' violations'),
        promise === 'P3' ? `${formatNumber(report.excusedLocks)} excused locks, up to ${formatNumber(report.locks.excusedMs.max, ' ms')}` : '',
        count ? 'fail' : 'pass')));
}

function createKeyFigures() {
  const latency = report.commitLatencyMs;
  const maskedCount = faults.filter((fault) => fault.maskedByVenues?.length).length;
  return createHtml('div', {class: 'figures'},
      createFigure('Committed', formatNumber(report.committedPerSecond, '/s', 0),
          `${formatPercent(report.commitRatio)} of ${formatNumber(report.offered)}`, hasLowCommitRatio ? 'warning' : ''),
      createFigure('Commit latency p99', formatNumber(latency.p99, ' ms'),
          `p50 ${formatNumber(latency.p50)} · p99.9 ${formatNumber(latency.p999)}`),
      createFigure('Longest failover', formatNumber(report.maxFailoverMs || null, ' ms'),
          `faults: ${faults.length}` + (maskedCount ? `, ${maskedCount} masked by a venue outage` : '')),
      createFigure('Longest lock', formatNumber(report.maxLockMs, ' ms'), `TTL ${report.lockTtlMs} ms`),
      createFigure('Coordinator CPU', formatNumber(report.coordinatorCpuMicrosPerGroup, ' µs'), 'per committed group'));
}

function createViolations() {
  return report.passed ? '' : createCard('Findings',
      ...report.incomplete.map((gap) => createHtml('p', {}, `Incomplete: ${gap}`)),
      ...report.violationExamples.map((example) =>
    createHtml('details', {},
        createHtml('summary', {}, createHtml('b', {class: 'fail'}, `${example.promise} ${example.rule}`),
            ` in ${example.group}: ${example.detail}`),
        createHtml('pre', {}, example.records.join('\n')))));
}

function listCharts(rows) {
  const createRate = (name, getCount) => ({name, getValue: (row) => (getCount(row) ?? 0) * STEPS_PER_SECOND});
  const listReasonRates = (field, prefix) => [...new Set(rows.flatMap((row) => Object.keys(row[field])))].sort()
      .map((reason) => createRate(`${prefix} ${reason}`, (row) => row[field][reason]));
  const goodput = [
    {...createRate('offered', (row) => row.offered), color: '#9aa4b4'},
    {...createRate('committed', (row) => row.committed), color: '#16a077'}];
  const losses = [
    ...listReasonRates('abortsByReason', 'aborted'), ...listReasonRates('refusalsByCode', 'refused'),
    createRate('unknown', (row) => row.unknown)];
  const latencies = ['p50', 'p99'].map((name) =>
    ({name, getValue: (row) => row.committed ? row.commitLatencyMs[name] : null}));
  return [
    {title: 'Groups per second', series: goodput},
    {title: 'Uncommitted groups per second', series: losses},
    {title: 'Commit latency, ms', series: latencies, createAxis: createLogarithmicAxis},
    {title: 'Locked liquidity, lots', series: [{name: 'mean', getValue: (row) => row.lockedLots}]},
  ];
}

function createTimeline() {
  const subsets = [{name: 'All groups', timeline: report.timeline}, ...report.splits]
      .filter((subset) => subset.timeline.length > 0);
  const selector = createHtml('select', {'aria-label': 'Groups to plot'},
      ...subsets.map((subset) => createHtml('option', {}, subset.name)));
  const charts = createHtml('div', {});
  const drawCharts = () => {
    const rows = subsets[selector.selectedIndex].timeline;
    charts.replaceChildren(createFaultChart(rows, faults, charts.clientWidth),
        ...listCharts(rows).map((chart) => createChart(chart, rows, faults, charts.clientWidth)));
  };
  selector.hidden = subsets.length === 1;
  selector.onchange = window.onresize = window.onload = drawCharts;
  const note = 'Steps of 100 ms. Time before 0 is warm-up. Shaded bands are faults, numbered as in the table below.';
  return createCard('Timeline', createHtml('header', {}, createHtml('p', {class: 'muted'}, note), selector), charts);
}

function createBreakdown(title, header, tallies, getLabel) {
  return createTable(title, [header, 'Offered', 'Committed', 'p50 ms of those', 'p99 ms'], tallies.map((tally) => [
    getLabel(tally), tally.offered, formatPercent(tally.commitRatio),
    ...(tally.committed ? [tally.commitLatencyMs.p50, tally.commitLatencyMs.p99] : [null, null])]));
}

/** Returns one row for each subset, or two if faults concerned it, since a whole run's figures hide a short fault. */
function listPeriods(subsets) {
  return subsets.flatMap((subset) => !subset.duringFaults ? [subset] : [
    {...subset.duringFaults, name: `${subset.name}, during faults`},
    {...subset.withoutFaults, name: `${subset.name}, otherwise`}]);
}

function createTimeTables() {
  const stages = Object.entries(report.stageLatencyMs ?? {})
      .map(([name, stage]) => [name, stage.mean, stage.limit, stage.p50, stage.p99]);
  const latency = report.commitLatencyMs;
  const totals = !report.stageSumMs ? [] : [
    ['Sum of the stages', report.stageSumMs.mean, report.stageSumMs.limit, null, null],
    ['All commits, at the client', latency.mean, null, latency.p50, latency.p99]];
  const listTimes = (times) => [times.computing, times.kernel, times.cpuWait, times.diskWait];
  const roles = Object.entries(report.resources ?? {});
  return [
    createTable('Where the time goes, in ms', ['Stage', 'Mean', 'Limit', 'p50', 'p99'], [...totals, ...stages]),
    createTable('Cores of each host', ['Host', 'Computing', 'System calls', 'Network interrupts', 'Disk wait', 'Idle', 'Steal'],
        (report.hosts ?? []).map((host) => [`${host.name} ${host.processes.slice(0, 3).join(' ')}`, host.computingCores,
          host.kernelCores, host.networkCores, host.diskWaitCores, host.idleCores, host.stealCores])),
    createTable('Cores of each role', ['Role', 'Computing', 'System calls', 'Waiting for a core', 'Waiting for the disk'],
        roles.map(([role, usage]) => [role, ...listTimes(usage.allThreads)])),
    createTable('The busiest thread of each role', ['Thread', 'Computing', 'System calls', 'Waiting for a core',
      'Waiting for the disk', 'Waiting for input'], roles.map(([, {busiestThread}]) => {
      const times = listTimes(busiestThread);
      return [busiestThread.name, ...times, Math.max(0, times.reduce((rest, time) => rest - time, 1))];
    })),
    createTable('The hosts that the slowest 1% and the aborts met', ['Host', 'Visits', 'Above the p99', 'Aborted'],
        report.lossesByHost.slice(0, MAX_LOSS_ROW_COUNT)
            .map((host) => [host.name, host.visits, formatPercent(host.slowRatio), formatPercent(host.abortRatio)])),
  ];
}

function createTables() {
  const {locks, audited} = report;
  const listReasons = (prefix, counts) => Object.entries(counts).map(([reason, count]) => [`${prefix}: ${reason}`, count]);
  const results = [['Committed', report.committed], ...listReasons('Aborted', report.abortsByReason),
    ...listReasons('Refused', report.refusalsByCode), ['Unknown', report.unknown]];
  const listPercentiles = ({p50, p99, p999, max}) => [p50, p99, p999, max];
  return createHtml('div', {class: 'columns'},
      createTable('Results', ['Result', 'Groups', 'Share'],
          results.map(([label, count]) => [label, count, formatPercent(count / Math.max(1, report.offered))])),
      createTable('Durations in ms', ['', 'Count', 'p50', 'p99', 'p99.9', 'Max'], [
        ['Commit latency', report.committed, ...listPercentiles(report.commitLatencyMs)],
        ...(report.streamDelayMs ? [['From reply to stream event', null, ...listPercentiles(report.streamDelayMs)]] : []),
        ['Lock held', locks.count - locks.open, ...listPercentiles(locks.heldMs)],
        ['Lock past TTL', locks.outlivedTtl, ...listPercentiles(locks.pastTtlMs)]]),
      createBreakdown('By leg count', 'Legs', report.byLegCount, (tally) => tally.legCount),
      createBreakdown('By size', 'Largest leg', report.bySize, (tally) => `${tally.minQuantity} to ${tally.maxQuantity}`),
      createTable('Venues', ['', 'Count'], [
        ['Executions after the TTL', locks.executedAfterTtl], ['Late locks excused by a fault', report.excusedLocks],
        ['Locks still open', locks.open], ['Duplicate reservations', report.duplicateReservations],
        ['Throttle rejects', report.throttleRejects]]),
      createTable('Audited input', ['', 'Count'], [
        ['Submissions', audited.submissions], ['Status reads', audited.statusReads], ['Stream events', audited.streamEvents],
        ['Requests sent without a quorum', audited.requestsWithoutQuorum], ['Ledger lines', audited.ledgerLines],
        ['Commits that no client learned', audited.unreportedCommits]]),
      createBreakdown('Splits', 'Groups', listPeriods([...(report.duringFaults ? [{...report, name: 'All'}] : []), ...report.splits]),
          (split) => split.name));
}

document.title = `${getVerdict()}: ${report.title}`;
document.querySelector('main').append(
    createHeader(), createPromises(), createViolations(), createKeyFigures(), createTimeline(),
    createTable('Faults', ['Fault', 'Start, s', 'Duration, ms', 'Every shard commits again after, ms'], faults.map((fault) => [
      fault.label, fault.atMs / 1000, fault.durationMs ?? 'permanent', formatFailover(fault)])),
    ...createTimeTables(), createTables());
