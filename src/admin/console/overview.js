// The overview page. Rates and percentiles are differences between two polls of each node.

const LATENCY_HISTOGRAM = "gateway_order_latency_microseconds";
const INITIAL_KILLED_ROW_LIMIT = 20;
const MAX_NAMED_NODES = 3;

const LATENCY_CHART = {
  description: "Order latency percentiles",
  series: [
    {key: "p50", label: "p50", className: "ok"},
    {key: "p99", label: "p99", className: "warning"},
    {key: "p999", label: "p99.9", className: "error"},
  ],
  makeScale: makeLogarithmicScale,
  formatValue: formatLatency,
};
const RATE_CHART = {
  description: "Orders, trade reports and rejects per second",
  series: [
    {key: "orderRate", label: "orders", className: "info"},
    {key: "reportRate", label: "reports", className: "ok"},
    {key: "rejectRate", label: "rejects", className: "error"},
  ],
  makeScale: makeLinearScale,
  formatValue: formatCompact,
};

// Returns null if the node is unreachable or has restarted since the previous poll.
function computeRate(node, name) {
  if (!node.previous) {
    return null;
  }
  const seconds = (node.monotonic_us - node.previous.monotonic_us) / 1e6;
  return (node.metrics[name] - node.previous.metrics[name]) / seconds;
}

function sumRates(nodes, name) {
  const rates = nodes.map((node) => computeRate(node, name));
  return rates.some((rate) => rate !== null) ? sumValues(rates) : null;
}

// Interpolates within a bucket. Returns null if no order was accepted since the previous poll.
function computePercentile(gateways, fraction) {
  const pairs = gateways.filter((node) => node.previous).map(
    (node) => [node, node.previous].map((status) => status.histograms[LATENCY_HISTOGRAM]));
  const bounds = pairs[0]?.[0].upper_bounds ?? [];
  const counts = bounds.map((_, index) =>
    sumValues(pairs.map(([current, previous]) => current.counts[index] - previous.counts[index])));
  let rank = fraction * sumValues(counts);
  for (const [index, count] of counts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerBound = bounds[index - 1] ?? 0;
      return 1 + lowerBound + (bounds[index] - lowerBound) * rank / count;
    }
    rank -= count;
  }
  return null;
}

function makeSample(nodes, gateways) {
  const getLeaders = (role) => nodes.filter((node) => node.role === role && node.state === "leader");
  return {
    time: performance.now() / 1000,
    orderRate: sumRates(getLeaders("engine"), "engine_requests_total"),
    reportRate: sumRates(getLeaders("sequencer"), "sequencer_trade_reports_total"),
    rejectRate: sumRates(gateways, "gateway_orders_rejected_total"),
    p50: computePercentile(gateways, 0.5),
    p99: computePercentile(gateways, 0.99),
    p999: computePercentile(gateways, 0.999),
  };
}

// A figure is unknown, and not 0, while no gateway answers.
function renderTotals(sample, gateways) {
  const answering = gateways.filter((node) => node.metrics);
  const aggregate = (name, combine) =>
    formatCount(answering.length ? combine(answering.map((node) => node.metrics[name] ?? 0)) : null);
  const coverage = answering.length < gateways.length ?
    `; ${answering.length} of ${gateways.length} gateways answer` : "";
  const hasGap = answering.some((node) => node.metrics.gateway_stream_gap);
  renderInto("totals",
    makeTile("Orders/s", formatCount(sample.orderRate), "committed, with cancels"),
    makeTile("Trade reports/s", formatCount(sample.reportRate), "sequenced"),
    makeTile("Rejects/s", formatCount(sample.rejectRate), `by gateway checks${coverage}`),
    makeTile("Latency p99", formatLatency(sample.p99), `p50 ${formatLatency(sample.p50)}`),
    makeTile("Stream lag", aggregate("stream_lag_events", (values) => Math.max(...values)),
      `gateways with a gap: ${aggregate("gateway_stream_gap", sumValues)}${coverage}`,
      hasGap ? "error" : ""),
    makeTile("Active accounts", aggregate("gateway_accounts", sumValues),
      `sessions: ${aggregate("gateway_sessions", sumValues)}${coverage}`));
}

function makeStateBadge(node, text = node.state) {
  const healthyClassName = {leader: "info", backup: "muted"}[node.state] ?? "ok";
  const badge = makeBadge(text, node.healthy ? healthyClassName : "error");
  badge.title = node.name;
  return badge;
}

const makeMemberBadge = (node) =>
  makeStateBadge(node, node.healthy ? node.state : `${node.name} ${node.state}`);

// Unhealthy nodes come first in both tables, so that they are visible without scrolling.
function renderGateways(gateways) {
  const rows = gateways.toSorted((left, right) => left.healthy - right.healthy).map((node) => [
    node.name,
    makeStateBadge(node),
    formatCount(node.metrics?.gateway_accounts),
    formatCount(computeRate(node, "gateway_orders_approved_total")),
    formatCount(computeRate(node, "gateway_orders_rejected_total")),
    formatLatency(computePercentile([node], 0.99)),
    formatCount(node.metrics?.stream_lag_events),
    formatCount(node.metrics?.stream_gaps_total),
  ]);
  renderInto("gateways", makeTable(
    ["Node", "State", ">Accounts", ">Approved/s", ">Rejects/s", ">p99", ">Lag", ">Gaps"], rows));
}

function makeGroupRow([name, members]) {
  const leader = members.find((node) => node.state === "leader");
  const counter = name === "sequencer" ? "sequencer_trade_reports_total" : "engine_requests_total";
  return [
    name,
    makeText(members.map(makeMemberBadge), "badges"),
    leader?.metrics.replication_view ?? "",
    leader ? formatCount(computeRate(leader, counter)) : "",
  ];
}

function renderGroups(nodes) {
  const groups = [...Map.groupBy(nodes, (node) => node.name.replace(/-\d+$/, ""))];
  const isHealthy = ([, members]) => members.every((node) => node.healthy);
  groups.sort((left, right) => isHealthy(left) - isHealthy(right));
  renderInto("groups",
    makeTable(["Group", "Members", ">View", ">Messages/s"], groups.map(makeGroupRow)));
}

function renderHealth(nodes) {
  const names = nodes.filter((node) => !node.healthy).map((node) => node.name);
  const omission = names.length > MAX_NAMED_NODES ? ` and ${names.length - MAX_NAMED_NODES} more` : "";
  const suffix = names.length > 0 ? `; not ${names.slice(0, MAX_NAMED_NODES).join(", ")}${omission}` : "";
  renderInto("health", makeBadge(
    `${nodes.length - names.length} of ${nodes.length} nodes healthy${suffix}`,
    names.length === 0 ? "ok" : "error"));
}

function makeMetricsRenderer() {
  let previousNodes = [];
  let samples = [];
  return (statuses) => {
    const nodes = statuses.map((node) => ({...node, previous: previousNodes.find(
      (previous) => previous.name === node.name && node.pid && previous.pid === node.pid)}));
    previousNodes = statuses;
    const gateways = nodes.filter((node) => node.role === "gateway");
    const sample = makeSample(nodes, gateways);
    samples = [...samples.filter(({time}) => sample.time - time <= CHART_SECONDS), sample];
    renderHealth(nodes);
    renderTotals(sample, gateways);
    renderChart("latency-chart", samples, LATENCY_CHART);
    renderChart("rate-chart", samples, RATE_CHART);
    renderGateways(gateways);
    renderGroups(nodes.filter((node) => node.role !== "gateway"));
  };
}

function renderTopAccounts({accounts, account_count: accountCount}) {
  renderInto("account-counts",
    makeText(`of ${formatCount(accountCount)}`));
  const [filled, reserved, balances] = ["filled", "reserved", "balance"].map(
    (name) => formatAmountColumn(accounts.map((account) => account[name])));
  const rows = accounts.map((account, index) => [
    makeAccountLink(account.account_id),
    makeKillBadge(account) ?? makeExposureBar(account),
    account.used_percent === null ? "unknown" :
      makeText(`${account.used_percent}%`, account.warning ? "error" : ""),
    makeText(filled[index], "info"),
    makeText(reserved[index], "warning"),
    balances[index],
  ]);
  renderInto("top-accounts",
    makeTable(["Account", "", ">Used", ">Filled", ">Reserved", ">Balance"], rows, "No accounts"));
}

let killedRowLimit = INITIAL_KILLED_ROW_LIMIT;

async function fetchKilledAccounts() {
  const fetchList = (filter) => fetchQuery("account/list", {...filter, limit: killedRowLimit});
  const killed = await fetchList({killed: true});
  const pending = killed.kill_pending_count ? await fetchList({kill_pending: true}) : {accounts: []};
  const accounts = [...pending.accounts, ...killed.accounts];
  return {accounts, totalCount: killed.killed_count + killed.kill_pending_count};
}

function renderKilledAccounts({accounts, totalCount}) {
  renderInto("killed-count", makeText(accounts.length < totalCount ?
    `${accounts.length} of ${formatCount(totalCount)}` : ""));
  getElement("more-killed").hidden = accounts.length >= totalCount;
  const rows = accounts.map((account) => [makeAccountLink(account.account_id),
    makeKillBadge(account), formatAmount(account.filled), formatAmount(account.balance)]);
  renderInto("killed-accounts",
    makeTable(["Account", "State", ">Filled", ">Balance"], rows, "No account is killed"));
}

getElement("more-killed").onclick = () => {
  killedRowLimit *= 5;
  refreshPoll(KILLED_ACCOUNTS_POLL, pageController.signal);
};

const KILLED_ACCOUNTS_POLL = {
  intervalMs: 3000,
  elementIds: ["killed-accounts"],
  fetchData: fetchKilledAccounts,
  renderData: renderKilledAccounts,
};

const OVERVIEW_POLLS = [
  KILLED_ACCOUNTS_POLL,
  {
    intervalMs: 3000,
    elementIds: ["top-accounts"],
    fetchData: () => fetchQuery("account/top", {limit: 10}),
    renderData: renderTopAccounts,
  },
  {
    intervalMs: 2000,
    elementIds: ["actions"],
    fetchData: fetchAuditRows,
    renderData: (records) => renderInto("actions", makeAuditTable(records)),
  },
];
