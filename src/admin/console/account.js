// The account page and its actions.

// The keys are both button ids and endpoint names.
const ACCOUNT_ACTIONS = {
  "kill": {
    title: "Kill",
    description: "Every engine cancels the account's orders and rejects new ones until it is " +
      "reinstated. This works even if its gateway does not respond.",
    result: "killed",
  },
  "reinstate": {
    title: "Reinstate",
    description: "The account can enter orders again.",
    result: "reinstated",
  },
  "cancel-orders": {
    title: "Cancel all orders of",
    description: "Every engine cancels the account's open orders. It can still enter new ones.",
    result: "orders canceled",
  },
};

const OWNER_STATES = {
  active: ["active", "ok"],
  inactive: ["not logged in", "muted"],
  stream_gap: ["stream gap", "warning"],
  unresponsive: ["gateway unresponsive", "warning"],
};

function renderLimits({limits, restricted_symbols: symbols}) {
  const formatLimit = (value, formatValue) => Number(value) ? formatValue(value) : "none";
  renderInto("account-limits", makeTable(["", ">"], [
    ["Order notional", formatLimit(limits.max_order_notional, formatAmount)],
    ["Order quantity", formatLimit(limits.max_order_quantity, formatCount)],
    ["Open orders", formatLimit(limits.max_open_orders, formatCount)],
    ["Messages per second", formatLimit(limits.max_messages_per_second, formatCount)],
    ["Self-trade prevention", limits.self_trade_prevention.replace("_", " ")],
    ["Restricted symbols", makeText(symbols.join(", ") || "none", "wrap")],
  ]));
}

function renderAccount(account) {
  const {owner} = account;
  // All amounts come from one source, so that they reflect one sequence.
  const amounts = owner.balance === undefined ? account : owner;
  const killState = account.kill_pending ? "kill not yet confirmed" : account.killed && "killed";
  const [state, className] = killState ? [killState, "error"] : OWNER_STATES[owner.state];
  renderInto("account-state", makeBadge(state, className));
  getElement("kill").hidden = account.killed;
  getElement("reinstate").hidden = !account.killed;
  renderInto("account-totals",
    makeTile("Balance", formatAmount(amounts.balance), "credit limit for the day"),
    makeTile("Filled", formatAmount(amounts.filled), "buys and sells today", "info"),
    makeTile("Reserved", formatAmount(amounts.reserved),
      amounts === owner ? "by open orders" : "known only at an active gateway", "warning"),
    makeTile("Available", formatAmount(amounts.available), "for orders and withdrawals"));
  renderInto("account-exposure", makeExposureBar(amounts), makeTable(["", ">"], [
    ["Gateway", owner.gateway],
    ["Open orders", formatCount(owner.open_order_count)],
    ["Epoch", amounts.epoch],
    ["As of sequence", amounts.sequence],
  ]));
  renderLimits(account);
}

function formatEventDetails({type, details}) {
  if (type === "trade_report") {
    const {side, quantity, symbol, price, time} = details;
    return `${time.slice(11, 23)} ${side} ${formatCount(quantity)} ${symbol} at ${formatAmount(price)}`;
  }
  return Object.entries(details).filter(([name, value]) => value !== null && name !== "request_key")
    .map(([name, value]) => `${name.replaceAll("_", " ")} ${value}`).join(", ");
}

function renderAccountEvents({events}) {
  const rows = events.map(
    (event) => [event.sequence, event.type.replaceAll("_", " "), formatEventDetails(event)]);
  renderInto("account-events", makeTable(["Sequence", "Event", "Details"], rows, "No events"));
}

async function runAccountAction(name, accountId, reason) {
  const renderResult = (text, className) =>
    renderInto("action-result", makeText(`Account ${accountId}: ${text}`, className));
  renderResult("waiting for the engines…", "muted");
  try {
    const {sequence} = await sendAction(`account/${name}`, {account_id: accountId, reason});
    renderResult(`${ACCOUNT_ACTIONS[name].result} at sequence ${sequence}`, "ok");
  } catch (error) {
    const outcome = error instanceof RefusalError ? "refused" : "outcome unknown";
    renderResult(`${outcome}: ${error.message}`, "error");
  }
}

function confirmAccountAction(name, accountId) {
  const dialog = getElement("confirmation");
  const form = getElement("confirmation-form");
  const title = `${ACCOUNT_ACTIONS[name].title} account ${accountId}`;
  getElement("confirmation-title").textContent = `${title}?`;
  getElement("confirmation-text").textContent = ACCOUNT_ACTIONS[name].description;
  getElement("confirm").textContent = title;
  getElement("dismiss").onclick = () => dialog.close();
  form.reset();
  form.onsubmit = (event) => {
    event.preventDefault();
    dialog.close();
    runAccountAction(name, accountId, form.reason.value || undefined);
  };
  dialog.showModal();
}

// The kill switch is usable at once: it must not depend on any query.
function resetAccountPage(accountId) {
  document.querySelectorAll("[data-account]").forEach((element) => element.replaceChildren());
  getElement("account-title").textContent = `Account ${accountId}`;
  for (const name of Object.keys(ACCOUNT_ACTIONS)) {
    getElement(name).hidden = name === "reinstate";
    getElement(name).onclick = () => confirmAccountAction(name, accountId);
  }
}

const makeAccountPolls = (accountId) => [
  {
    intervalMs: 500,
    elementIds: ["account-state", "account-totals", "account-exposure", "account-limits"],
    fetchData: () => fetchQuery("account/show", {account_id: accountId}),
    renderData: renderAccount,
  },
  {
    intervalMs: 1000,
    elementIds: ["account-events"],
    fetchData: () => fetchQuery("account/history", {account_id: accountId}),
    renderData: renderAccountEvents,
  },
  {
    intervalMs: 2000,
    elementIds: ["account-actions"],
    fetchData: () => fetchQuery("audit/list", {account_id: accountId, limit: 20}),
    renderData: ({records}) => renderInto("account-actions", makeAuditTable(records)),
  },
];
