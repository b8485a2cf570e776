'use strict';

// Green and grey are reserved for committed and offered groups.
const SERIES_COLORS = ['#2f7de1', '#e0533d', '#8f5bd9', '#a0622d', '#d6a100', '#d9549b', '#17a5bf', '#f08c2e'];
const CHART = {height: 180, left: 56, right: 14, top: 20, bottom: 22};

/** Strings in `children` become text nodes, so no value of the report is ever parsed as markup. */
function fillElement(element, attributes, children) {
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

function createSvg(tag, attributes, ...children) {
  return fillElement(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

function formatNumber(value, unit = '', maximumFractionDigits = 1) {
  return value == null ? '–' : value.toLocaleString('en-US', {maximumFractionDigits}) + unit;
}

/** Returns 1, 2 or 5 times a power of ten, such that `range` has at most `tickCount` steps. */
function computeTickStep(range, tickCount) {
  const power = 10 ** Math.floor(Math.log10(range / tickCount));
  return [1, 2, 5, 10].map((factor) => factor * power).find((step) => step * tickCount >= range);
}

function createLinearAxis(values) {
  const maxValue = values.reduce((max, value) => Math.max(max, value), 1);
  const step = computeTickStep(maxValue, 5);
  const ticks = Array.from({length: Math.ceil(maxValue / step) + 1}, (unused, index) => index * step);
  return {ticks, toFraction: (value) => value / ticks.at(-1)};
}

/** Keeps normal values readable beside the spike of a fault. */
function createLogarithmicAxis(values) {
  const exponents = values.map((value) => Math.log10(Math.max(1, value)));
  const high = Math.ceil(exponents.reduce((max, exponent) => Math.max(max, exponent), 1));
  const low = Math.floor(exponents.reduce((min, exponent) => Math.min(min, exponent), high - 1));
  const factors = high - low > 2 ? [1] : [1, 2, 5];
  const ticks = Array.from({length: high - low}, (unused, index) => factors.map((factor) => factor * 10 ** (low + index)));
  return {
    ticks: [...ticks.flat(), 10 ** high],
    toFraction: (value) => (Math.log10(Math.max(1, value)) - low) / (high - low),
  };
}

function createScales(rows, {series, createAxis = createLinearAxis}, width) {
  const startMs = rows[0].atMs;
  const endMs = Math.max(rows.at(-1).atMs, startMs + 100);
  const {ticks, toFraction} = createAxis(series.flatMap((line) => rows.map(line.getValue)).filter((value) => value != null));
  const plotWidth = width - CHART.left - CHART.right;
  const plotHeight = CHART.height - CHART.top - CHART.bottom;
  return {
    startMs, endMs, ticks, plotWidth, plotHeight,
    toX: (atMs) => CHART.left + plotWidth * Math.min(1, Math.max(0, (atMs - startMs) / (endMs - startMs))),
    toY: (value) => CHART.top + plotHeight * (1 - toFraction(value)),
  };
}

function drawAxes(svg, {startMs, endMs, ticks, plotWidth, toX, toY}) {
  for (const value of ticks) {
    const label = value.toLocaleString('en-US', {notation: 'compact'});
    svg.append(
        createSvg('line', {x1: CHART.left, x2: toX(endMs), y1: toY(value), y2: toY(value)}),
        createSvg('text', {x: CHART.left - 8, y: toY(value) + 4, 'text-anchor': 'end'}, label));
  }
  const stepMs = Math.max(100, computeTickStep(endMs - startMs, Math.max(2, plotWidth / 70)));
  for (let atMs = Math.ceil(startMs / stepMs) * stepMs || 0; atMs <= endMs; atMs += stepMs) {
    svg.append(createSvg('text', {x: toX(atMs), y: CHART.height - 5, 'text-anchor': 'middle'},
        formatNumber(atMs / 1000, ' s')));
  }
}

function computeFaultSpan(fault, {endMs, toX}) {
  const x = toX(fault.atMs);
  return {x, width: Math.max(1, toX(fault.durationMs == null ? endMs : fault.atMs + fault.durationMs) - x)};
}

function drawFaults(svg, faults, scales) {
  svg.append(...faults.filter((fault) => fault.atMs <= scales.endMs).map((fault) =>
    createSvg('rect', {class: 'fault', ...computeFaultSpan(fault, scales), y: CHART.top, height: scales.plotHeight},
        createSvg('title', {}, fault.label))));
}

/** Draws each fault as a numbered bar. Faults that overlap get separate rows. */
function createFaultChart(rows, faults, width) {
  const {endMs, toX} = createScales(rows, {series: []}, width);
  const rowHeight = 17;
  const rowEnds = [];
  const bars = faults.flatMap((fault, index) => {
    if (fault.atMs > endMs) return [];
    const {x, width: barWidth} = computeFaultSpan(fault, {endMs, toX});
    const freeRow = rowEnds.findIndex((endX) => endX + 24 < x);
    const row = freeRow < 0 ? rowEnds.length : freeRow;
    rowEnds[row] = x + barWidth;
    const y = row * rowHeight;
    return [
      createSvg('rect', {class: 'fault', x, width: barWidth, y: y + 2, height: 12}, createSvg('title', {}, fault.label)),
      createSvg('text', {class: 'fault-label', x: x - 3, y: y + 12, 'text-anchor': 'end'}, index + 1)];
  });
  return bars.length === 0 ? '' : createHtml('figure', {}, createHtml('figcaption', {}, createHtml('b', {}, 'Faults')),
      createSvg('svg', {width, height: rowEnds.length * rowHeight, role: 'img', 'aria-label': 'Faults'}, ...bars));
}

/** A null value breaks the line, and a value between two nulls is drawn as a dot. */
function formatPath(rows, getValue, {toX, toY}) {
  return rows.map((row, index) => {
    if (getValue(row) == null) return '';
    const point = `${toX(row.atMs).toFixed(1)},${toY(getValue(row)).toFixed(1)}`;
    return index > 0 && getValue(rows[index - 1]) != null ? `L${point}` : `M${point}h1`;
  }).join('');
}

/** Plots `chart.series` ({name, getValue, color}) over `rows`. The legend shows the values at the pointer. */
function createChart(chart, rows, faults, width) {
  const {title, series} = chart;
  const scales = createScales(rows, chart, width);
  const svg = createSvg('svg', {width, height: CHART.height, role: 'img', 'aria-label': title});
  drawAxes(svg, scales);
  drawFaults(svg, faults, scales);
  const getColor = (index) => series[index].color ?? SERIES_COLORS[index % SERIES_COLORS.length];
  const cursor = createSvg('line', {class: 'cursor', y1: CHART.top, y2: CHART.height - CHART.bottom});
  svg.append(cursor, ...series.map((line, index) =>
    createSvg('path', {class: 'series', stroke: getColor(index), d: formatPath(rows, line.getValue, scales)})));

  const caption = createHtml('figcaption', {});
  const showRow = (row) => {
    const x = row ? scales.toX(row.atMs) : -1;
    fillElement(cursor, {x1: x, x2: x}, []);
    caption.replaceChildren(
        createHtml('b', {}, title, row ? ` at ${formatNumber(row.atMs / 1000, ' s')}` : ''),
        ...series.map((line, index) => createHtml('span', {},
            createHtml('i', {style: `background:${getColor(index)}`}),
            line.name, row ? ` ${formatNumber(line.getValue(row))}` : '')));
  };
  svg.onpointermove = (event) => showRow(rows.find((row) => scales.toX(row.atMs) >= event.offsetX));
  svg.onpointerleave = () => showRow(null);
  showRow(null);
  return createHtml('figure', {}, caption, svg);
}
