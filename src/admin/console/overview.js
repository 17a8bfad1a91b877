// The overview page. Rates and percentiles are differences between two polls of each node.

const LATENCY_HISTOGRAM = "gateway_order_latency_microseconds";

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

function renderTotals(sample, gateways) {
  const getValues = (name) => gateways.map((node) => node.metrics?.[name] ?? 0);
  const gapCount = sumValues(getValues("gateway_stream_gap"));
  renderInto("totals",
    makeTile("Orders/s", formatCount(sample.orderRate), "committed, with cancels"),
    makeTile("Trade reports/s", formatCount(sample.reportRate), "sequenced"),
    makeTile("Rejects/s", formatCount(sample.rejectRate), "by gateway checks"),
    makeTile("Latency p99", formatLatency(sample.p99), `p50 ${formatLatency(sample.p50)}`),
    makeTile("Stream lag", formatCount(Math.max(...getValues("stream_lag_events"))),
      `gateways with a gap: ${gapCount}`, gapCount ? "error" : ""),
    makeTile("Active accounts", formatCount(sumValues(getValues("gateway_accounts"))),
      `sessions: ${formatCount(sumValues(getValues("gateway_sessions")))}`));
}

function makeStateBadge(node) {
  const healthyClassName = {leader: "info", backup: "muted"}[node.state] ?? "ok";
  const badge = makeBadge(node.state, node.healthy ? healthyClassName : "error");
  badge.title = node.name;
  return badge;
}

// Unhealthy nodes come first in both tables, so that they are visible without scrolling.
function renderGateways(gateways) {
  const rows = gateways.toSorted((left, right) => left.healthy - right.healthy).map((node) => [
    node.name,
    makeStateBadge(node),
    formatCount(node.metrics?.gateway_accounts),
    formatCount(computeRate(node, "gateway_orders_approved_total")),
    formatLatency(computePercentile([node], 0.99)),
    formatCount(node.metrics?.stream_lag_events),
    formatCount(node.metrics?.stream_gaps_total),
  ]);
  renderInto("gateways",
    makeTable(["Node", "State", ">Accounts", ">Approved/s", ">p99", ">Lag", ">Gaps"], rows));
}

function makeGroupRow([name, members]) {
  const leader = members.find((node) => node.state === "leader");
  const counter = name === "sequencer" ? "sequencer_trade_reports_total" : "engine_requests_total";
  return [
    name,
    makeText(members.flatMap((node) => [makeStateBadge(node), " "])),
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
  const healthyCount = nodes.filter((node) => node.healthy).length;
  renderInto("health", makeBadge(`${healthyCount} of ${nodes.length} nodes healthy`,
    healthyCount === nodes.length ? "ok" : "error"));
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

function renderTopAccounts({accounts, account_count: accountCount, killed_count: killedCount}) {
  renderInto("account-counts",
    makeText(`of ${formatCount(accountCount)}; ${formatCount(killedCount)} killed`));
  const [filled, reserved, balances] = ["filled", "reserved", "balance"].map(
    (name) => formatAmountColumn(accounts.map((account) => account[name])));
  const rows = accounts.map((account, index) => [
    makeAccountLink(account.account_id),
    account.killed ? makeBadge("killed", "error") : makeExposureBar(account),
    `${account.used_percent}%`,
    makeText(filled[index], "info"),
    makeText(reserved[index], "warning"),
    balances[index],
  ]);
  renderInto("top-accounts",
    makeTable(["Account", "", ">Used", ">Filled", ">Reserved", ">Balance"], rows, "No accounts"));
}

const OVERVIEW_POLLS = [
  {
    intervalMs: 3000,
    elementIds: ["top-accounts"],
    fetchData: () => fetchQuery("account/top", {limit: 10}),
    renderData: renderTopAccounts,
  },
  {
    intervalMs: 2000,
    elementIds: ["actions"],
    fetchData: () => fetchQuery("audit/list", {limit: 10}),
    renderData: ({records}) => renderInto("actions", makeAuditTable(records)),
  },
];
