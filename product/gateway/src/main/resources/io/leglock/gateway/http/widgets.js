// DOM builders. Strings become text nodes and are never parsed as HTML.

export const CHART_WINDOW_MS = 120_000;

export function formatNumber(value, digitCount = 0, unit = "") {
  const digits = {minimumFractionDigits: digitCount, maximumFractionDigits: digitCount};
  return Number.isFinite(value) ? value.toLocaleString("en-US", digits) + unit : "–";
}

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export const createBadge = (level, text) => createElement("span", `badge ${level}`, text);

export function createBar(level, fraction) {
  const fill = createElement("div", level);
  fill.style.width = `${Math.min(100, 100 * fraction)}%`;
  return createElement("div", "bar", fill);
}

/** Each column is [title, function from row to cell content, optional class name]. */
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createElement("p", "muted", emptyText);
  const createRow = (tag, getContent) => createElement("tr", "", ...columns.map((column) => {
    const cell = createElement(tag, column[2] ?? "", getContent(column));
    cell.dataset.title = column[0];
    return cell;
  }));
  return createElement("table", "",
    createElement("thead", "", createRow("th", ([title]) => title)),
    createElement("tbody", "", ...rows.map((row) => createRow("td", ([, getCell]) => getCell(row)))));
}

function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

function chooseAxisStep(minStep) {
  const magnitude = 10 ** Math.floor(Math.log10(minStep));
  return magnitude * [1, 2, 3, 5, 10].find((factor) => factor * magnitude >= minStep);
}

/** Plots each key of levelsByKey over the points' timeMs. A missing value leaves a gap. */
export function drawChart(container, points, levelsByKey) {
  const [width, height, left, top, bottom, stepCount] = [container.clientWidth, 190, 56, 12, 168, 4];
  const series = Object.entries(levelsByKey);
  const maxValue = Math.max(stepCount, ...points.flatMap((point) => series.map(([key]) => point[key] ?? 0)));
  const step = chooseAxisStep(maxValue / stepCount);
  const toX = (ageMs) => width - 2 - ((width - 2 - left) * ageMs) / CHART_WINDOW_MS;
  const toY = (value) => bottom - ((bottom - top) * value) / (step * stepCount);
  const label = `${Object.keys(levelsByKey).join(", ")} over time`;
  const svg = createSvgElement("svg", {viewBox: `0 0 ${width} ${height}`, role: "img", "aria-label": label});
  const createLabel = (x, y, text) => createSvgElement("text", {x, y, "text-anchor": "end"}, text);
  for (let index = 0; index <= stepCount; index++) {
    const y = toY(index * step);
    const ageMs = (index * CHART_WINDOW_MS) / stepCount;
    svg.append(
      createSvgElement("line", {x1: left, x2: width, y1: y, y2: y}),
      createLabel(left - 8, y + 4, formatNumber(index * step)),
      createLabel(toX(ageMs) + (ageMs ? 16 : 0), height - 4, ageMs ? `−${ageMs / 1000} s` : "now"));
  }
  for (const [key, level] of series.toReversed()) {
    const commands = points.map((point, index) => {
      if (!Number.isFinite(point[key])) return "";
      const position = `${toX(points.at(-1).timeMs - point.timeMs)} ${toY(point[key])}`;
      return Number.isFinite(points[index - 1]?.[key]) ? `L${position}` : `M${position}h0`;
    });
    svg.append(createSvgElement("path", {class: level, d: commands.join("")}));
  }
  const legend = createElement("div", "legend", ...series.map(([key, level]) => createBadge(level, key)));
  container.replaceChildren(legend, svg);
}
