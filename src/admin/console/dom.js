// Element construction and number formats. Data enters the page only as text nodes.

const SVG_TAGS = new Set(["svg", "line", "path", "text"]);
const NO_VALUE = "–";

const getElement = (id) => document.getElementById(id);
const sumValues = (values) => values.reduce((total, value) => total + (value ?? 0), 0);

function makeElement(tag, attributes, ...children) {
  const element = SVG_TAGS.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

// Keeps the nodes that have not changed, so that a refresh breaks no click, focus or selection.
function patchChildren(parent, newNodes) {
  newNodes.forEach((newNode, index) => {
    const node = parent.childNodes[index];
    if (!node) {
      parent.append(newNode);
    } else if (node.cloneNode().isEqualNode(newNode.cloneNode())) {
      patchChildren(node, [...newNode.childNodes]);
    } else {
      node.replaceWith(newNode);
    }
  });
  [...parent.childNodes].slice(newNodes.length).forEach((node) => node.remove());
}

const renderInto = (id, ...nodes) => patchChildren(getElement(id), nodes);
const makeText = (text, className = "") => makeElement("span", {class: className}, text);
const makeBadge = (text, className) => makeText(text, `badge ${className}`);
const makeAccountLink = (id) => id === null ? "" : makeElement("a", {href: `#account=${id}`}, id);

function makeTile(label, value, detail, className = "") {
  return makeElement("div", {class: "tile"},
    makeElement("small", {}, label),
    makeElement("strong", {class: className}, value),
    makeElement("small", {}, detail));
}

// A heading that starts with ">" right-aligns its column.
function makeTable(headings, rows, emptyText) {
  if (rows.length === 0) {
    return makeElement("p", {class: "empty"}, emptyText);
  }
  const makeRow = (tag, cells) => makeElement("tr", {}, cells.map((cell, index) =>
    makeElement(tag, {class: headings[index].startsWith(">") ? "number" : ""}, cell ?? NO_VALUE)));
  const labels = headings.map((heading) => heading.replace(">", ""));
  return makeElement("table", {},
    labels.some(Boolean) ? makeRow("th", labels) : [], rows.map((cells) => makeRow("td", cells)));
}

function makeExposureBar({balance, filled, reserved}) {
  const makeSegment = (amount, className) => makeElement("span",
    {class: className, style: `width: ${100 * Number(amount ?? 0) / (Number(balance) || 1)}%`});
  return makeElement("div", {class: "bar", title: "Filled, then reserved"},
    makeSegment(filled, "info"), makeSegment(reserved, "warning"));
}

const formatCount = (value) => value == null ? NO_VALUE : Math.round(value).toLocaleString("en-US");
const formatCompact = (value) => value == null ? NO_VALUE :
  value.toLocaleString("en-US", {notation: "compact", maximumSignificantDigits: 3});

// Works on the decimal string, because a double cannot hold every balance.
const groupDigits = (text) => text.replace(/\B(?=(\d{3})+\.)/g, ",");
const formatAmount = (text) => text == null ? NO_VALUE : groupDigits(text).replace(/00$/, "");

// Gives a column two decimal places, or four if any amount needs them, so that its digits align.
function formatAmountColumn(texts) {
  const isWholeCents = texts.every((text) => text == null || text.endsWith("00"));
  return texts.map((text) => isWholeCents || text == null ? formatAmount(text) : groupDigits(text));
}

function formatLatency(microseconds) {
  if (microseconds == null) {
    return NO_VALUE;
  }
  const [divisor, unit] = [[1e6, "s"], [1e3, "ms"]].find(([size]) => microseconds >= size) ?? [1, "µs"];
  return `${Number((microseconds / divisor).toPrecision(3))} ${unit}`;
}

function makeAuditTable(records) {
  const classNames = {applied: "ok", duplicate: "muted", unknown: "warning"};
  const rows = records.toReversed().map((record) => [
    makeElement("time", {title: record.time}, record.time.slice(11, 19)),
    record.action,
    makeAccountLink(record.account_id),
    makeBadge(record.outcome, classNames[record.outcome] ?? "error"),
    record.operator,
    makeText(Object.entries(record.arguments).filter(([name]) => name !== "sha256").map(
      ([name, value]) => name === "reason" ? `“${value}”` : `${name} ${value}`).join(", "), "wrap"),
  ]);
  return makeTable(["UTC", "Action", "Account", "Outcome", "Operator", "Details"], rows,
    "No actions yet");
}
