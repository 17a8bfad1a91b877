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
      const hasFocus = node === document.activeElement;
      node.replaceWith(newNode);
      if (hasFocus) {
        newNode.focus?.();
      }
    }
  });
  [...parent.childNodes].slice(newNodes.length).forEach((node) => node.remove());
}

const renderedIds = new Set();

// Rows can change their order, so the focus follows its button's subject and not its position.
function renderInto(id, ...nodes) {
  const element = getElement(id);
  const readAction = (button) => button?.dataset.action && JSON.parse(button.dataset.action);
  const getSubject = ({values}) => JSON.stringify(Object.values(values ?? {}).filter((value) => typeof value === "string"));
  const focusedAction = element.contains(document.activeElement) && readAction(document.activeElement);
  renderedIds.add(id);
  patchChildren(element, nodes);
  const newAction = focusedAction && readAction(document.activeElement);
  if (focusedAction && (!newAction || getSubject(newAction) !== getSubject(focusedAction))) {
    const buttons = [...element.querySelectorAll("[data-action]")]
      .filter((button) => getSubject(readAction(button)) === getSubject(focusedAction));
    document.activeElement.blur();
    (buttons.find((button) => readAction(button).path === focusedAction.path) ?? buttons[0])?.focus();
  }
}

const makeText = (text, className = "") => makeElement("span", {class: className}, text);
const makeBadge = (text, className) => makeText(text, `badge ${className}`);
const makeAccountLink = (id) => id === null ? "" : makeElement("a", {href: `#account=${id}`}, id);

const makeFirmLink = (name) => makeElement("a", {href: `#accounts&firm=${name}`}, name);
const makeLoginBadge = (isEnabled) => isEnabled ? makeBadge("enabled", "ok") : makeBadge("disabled", "error");

const pageIndexes = new Map();  // By the table's id.

// Returns the current page of the `rows` of the table `id`, and renders the buttons that change it.
function selectPageRows(id, rows, pageSize, renderTable) {
  const pageCount = Math.max(1, Math.ceil(rows.length / pageSize));
  const index = Math.min(pageIndexes.get(id) ?? 0, pageCount - 1);
  const makeButton = (label, newIndex) => makeElement("button",
    {class: "small", name: label.toLowerCase(), value: newIndex,
      ...(newIndex < 0 || newIndex === pageCount ? {disabled: ""} : {})}, label);
  renderInto(`${id}-pager`, ...(pageCount === 1 ? [] : [
    makeText(`Page ${index + 1} of ${pageCount}`, "muted"), makeButton("Previous", index - 1), makeButton("Next", index + 1)]));
  getElement(`${id}-pager`).onclick = ({target}) => {
    if (target.value) {
      pageIndexes.set(id, Number(target.value));
      renderTable();
    }
  };
  return rows.slice(index * pageSize, (index + 1) * pageSize);
}

const formatFirmState = (state) => state === "kill_pending" ? "kill not yet confirmed" : state;

// Returns null for an account that can trade.
function makeKillBadge({killed, kill_pending: isPending, closed, firm_state: firmState = "active"}) {
  if (closed) {
    return makeBadge("closed", "muted");
  }
  if (isPending) {
    return makeBadge("kill not yet confirmed", "warning");
  }
  if (killed) {
    return makeBadge("killed", "error");
  }
  return firmState === "active" ? null : makeBadge(`firm ${formatFirmState(firmState)}`, "error");
}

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
  const labels = headings.map((heading) => heading.replace(">", ""));
  const makeRow = (tag, cells) => makeElement("tr", {}, cells.map((cell, index) =>
    makeElement(tag,
      {class: headings[index].startsWith(">") ? "number" : "", "data-label": labels[index]},
      cell ?? NO_VALUE)));
  return makeElement("table", {class: headings.length > 2 ? "wide" : ""},
    labels.some(Boolean) ? makeRow("th", labels) : [], rows.map((cells) => makeRow("td", cells)));
}

function makeExposureBar({balance, filled, reserved, mode, available}) {
  const makeSegment = (amount, className) => makeElement("span",
    {class: className, style: `width: ${100 * Math.min(1, Number(amount ?? 0) / (Number(balance) || 1))}%`});
  if (mode === "net") {
    return makeElement("div", {class: "bar", title: "Net exposure"},
      makeSegment(available === null ? 0 : balance - available, "warning"));
  }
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

const AUDIT_FETCH_COUNTS = [200, 2000];
const AUDIT_ROW_COUNT = 12;
const OUTCOME_RANKS = {applied: 3, duplicate: 2, refused: 1};

// Retries of one request become one row, which has its most conclusive outcome and its first time.
// It takes the position of the first attempt with that outcome, since a late repeat changes nothing.
// `records` are oldest first, and the result newest first.
function mergeAttempts(records) {
  const getKey = (record) => record.request_key === null ? record :
    JSON.stringify([record.request_key, record.action, record.account_id, record.arguments]);
  const getRank = ({outcome}) => OUTCOME_RANKS[outcome] ?? 0;
  const indexedRecords = records.map((record, index) => ({...record, index}));
  return [...Map.groupBy(indexedRecords, getKey).values()].map((attempts) => {
    const maxRank = Math.max(...attempts.map(getRank));
    const conclusiveAttempts = attempts.filter((attempt) => getRank(attempt) === maxRank);
    return {
      ...conclusiveAttempts.at(-1),
      index: conclusiveAttempts[0].index,
      time: attempts.map(({time}) => time).sort()[0],
      attemptCount: attempts.length,
    };
  }).sort((left, right) => right.index - left.index);
}

// Fetches more records if retries fill the first ones, or a repeat's original is not among them.
async function fetchAuditRows(filter = {}) {
  let rows;
  for (const limit of AUDIT_FETCH_COUNTS) {
    const {records} = await fetchQuery("audit/list", {...filter, limit});
    const mergedRows = mergeAttempts(records);
    rows = mergedRows.slice(0, AUDIT_ROW_COUNT);
    if (records.length < limit ||
        (mergedRows.length > rows.length && rows.every(({outcome}) => outcome !== "duplicate"))) {
      break;
    }
  }
  return rows;
}

// The record of a refused request has whatever JSON its sender chose.
const formatArgument = (value) => typeof value === "string" ? value : JSON.stringify(value);

function formatAuditDetails({arguments: values, error, attemptCount}) {
  const parts = Object.entries(values).filter(([name]) => name !== "sha256").map(([name, value]) =>
    name === "reason" ? `“${formatArgument(value)}”` : `${name.replaceAll("_", " ")} ${formatArgument(value)}`);
  const text = [...parts, ...(attemptCount > 1 ? [`${attemptCount} attempts`] : [])].join(", ");
  return makeText([text, error ? makeText(` ${error}`, "error") : ""], "wrap");
}

function makeAuditTable(records) {
  const classNames = {applied: "ok", duplicate: "ok", unknown: "warning"};
  const rows = records.map((record) => [
    makeElement("time", {title: record.time}, record.time.slice(0, 19).replace("T", " ")),
    record.action,
    makeAccountLink(record.account_id),
    makeBadge(record.outcome === "duplicate" ? "applied" : record.outcome,
      classNames[record.outcome] ?? "error"),
    makeText(record.operator ?? NO_VALUE, "wrap"),
    formatAuditDetails(record),
  ]);
  return makeTable(["UTC", "Action", "Account", "Outcome", "Operator", "Details"], rows,
    "No actions yet");
}
