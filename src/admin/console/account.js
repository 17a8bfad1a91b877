// The account page and its actions.

const KILL_SWITCH_DELAY_MS = 500;
const ORDER_PAGE_SIZE = 15;
const MAX_ORDER_COUNT = 1500;
const AMOUNT_FIELD = {name: "amount", label: "Amount", placeholder: "Such as 2500.50"};
const SYMBOL_FIELD = {name: "symbol", label: "Symbol"};
const OPTIONAL_FLAG = {choices: ["true"], placeholder: "false", isOptional: true};
const OPTIONAL_QUANTITY = {placeholder: "Unchanged; none for no limit", isInteger: true, isOptional: true};
const LIMIT_FIELDS = [
  {name: "max_order_notional", label: "Order notional"},
  {name: "max_order_quantity", label: "Order quantity", isInteger: true},
  {name: "max_open_orders", label: "Open orders", isInteger: true},
  {name: "max_messages_per_second", label: "Messages per second", isInteger: true},
  {
    name: "self_trade_prevention",
    label: "Self-trade prevention",
    choices: ["off", "cancel_newest", "cancel_oldest"],
  },
].map((field) => ({...field, placeholder: "Unchanged", isOptional: true}));

// The keys are both button ids and endpoint names.
const ACCOUNT_ACTIONS = {
  "kill": {
    title: "Kill",
    description: "Every engine cancels the account's orders and rejects new ones until it is " +
      "reinstated. This works even if its gateway does not respond.",
  },
  "reinstate": {title: "Reinstate", description: "The account can enter orders again."},
  "cancel-orders": {
    title: "Cancel all orders of",
    description: "Every engine cancels the account's open orders. It can still enter new ones.",
  },
  "deposit": {title: "Deposit into", description: "Raises the balance.", fields: [AMOUNT_FIELD]},
  "withdraw": {
    title: "Withdraw from",
    description: "Lowers the balance, if the amount is available.",
    fields: [AMOUNT_FIELD],
  },
  "set-balance": {
    title: "Set the balance of",
    description: "Below its use, open orders stay, and only orders that add no exposure pass.",
    fields: [AMOUNT_FIELD, {name: "next_day", label: "From the next day", ...OPTIONAL_FLAG}],
  },
  "set-mode": {
    title: "Set the mode of",
    description: "Gross counts buys and sells. Net counts each side less the other side's fills.",
    fields: [{name: "mode", label: "Mode", choices: ["gross", "net"]}],
  },
  "set-position-limit": {
    title: "Limit the positions of",
    description: "Bounds the day's position plus open orders. Open orders stay.",
    fields: [
      {...SYMBOL_FIELD, placeholder: "Each symbol", isOptional: true},
      {name: "max_long", label: "Shares long", ...OPTIONAL_QUANTITY},
      {name: "max_short", label: "Shares short", ...OPTIONAL_QUANTITY},
      {name: "remove", label: "Remove the limit", ...OPTIONAL_FLAG},
    ],
    completeValues: completePositionLimit,
  },
  "set-firm": {
    title: "Change the firm of",
    description: "The accounts that share a login with it move too.",
    fields: [{name: "firm", label: "Firm"}],
  },
  "set-limits": {
    title: "Change the limits of",
    description: "0 disables a limit. Open orders stay.",
    fields: LIMIT_FIELDS,
  },
  "restrict": {
    title: "Restrict a symbol for",
    description: "The account's new orders in the symbol are rejected.",
    fields: [SYMBOL_FIELD],
  },
  "unrestrict": {
    title: "Unrestrict a symbol for",
    description: "The account can trade the symbol again.",
    fields: [SYMBOL_FIELD],
  },
};

const OWNER_STATES = {
  active: ["active", "ok"],
  inactive: ["not logged in", "muted"],
  stream_gap: ["stream gap", "warning"],
  lagging: ["gateway lagging", "warning"],
  unresponsive: ["gateway unresponsive", "warning"],
};

// Those of the account whose page is shown.
let shownPositionLimits = [];

// The API takes an omitted side for unlimited, so an empty field gets the limit that applies now.
function completePositionLimit(values) {
  if (values.remove) {
    return values;
  }
  const findLimit = (name) => shownPositionLimits.find(({symbol}) => symbol?.toUpperCase() === name?.toUpperCase());
  const limit = findLimit(values.symbol) ?? findLimit(undefined) ?? {};
  const entries = Object.entries({max_long: limit.max_long, max_short: limit.max_short, ...values});
  return Object.fromEntries(entries.filter(
    ([name, value]) => !name.startsWith("max_") || (value != null && value !== "none")));
}

function formatPositionLimit({symbol, max_long: maxLong, max_short: maxShort}) {
  const formatSideLimit = (count) => count === null ? "unlimited" : formatCount(count);
  return `${symbol ?? "each"}: ${formatSideLimit(maxLong)} long, ${formatSideLimit(maxShort)} short`;
}

function renderLimits({limits, restricted_symbols: symbols, position_limits: positionLimits,
                       engines, next_engines: nextEngines}) {
  shownPositionLimits = positionLimits;
  const formatLimit = (value, formatValue) => Number(value) ? formatValue(value) : "none";
  renderInto("account-limits", makeTable(["", ">"], [
    ["Order notional", formatLimit(limits.max_order_notional, formatAmount)],
    ["Order quantity", formatLimit(limits.max_order_quantity, formatCount)],
    ["Open orders", formatLimit(limits.max_open_orders, formatCount)],
    ["Messages per second", formatLimit(limits.max_messages_per_second, formatCount)],
    ["Self-trade prevention", limits.self_trade_prevention.replace("_", " ")],
    ["Restricted symbols", makeText(symbols.join(", ") || "none", "wrap")],
    ["Positions", makeText(positionLimits.map(formatPositionLimit).join("; ") || "none", "wrap")],
    ["Engines", makeText(nextEngines ? `${engines}; next day: ${nextEngines}` : engines, "wrap")],
  ]));
}

let killSwitchTimer;

function showAccountActions(names) {
  clearTimeout(killSwitchTimer);
  const focusedId = document.activeElement.id;
  Object.keys(ACCOUNT_ACTIONS).forEach(
    (name) => getElement(name).hidden = !names.includes(name) || !canCall(`account/${name}`));
  // Each of the two buttons takes the other's position, and its focus.
  const otherId = {kill: "reinstate", reinstate: "kill"}[focusedId];
  if (names.includes(otherId) && !names.includes(focusedId)) {
    getElement(otherId).focus();
  }
}

function renderAccount(account) {
  const {owner} = account;
  getElement("account").classList.remove("unknown");
  renderInto("account-state", makeKillBadge(account) ?? makeBadge(...OWNER_STATES[owner.state]));
  showAccountActions(Object.keys(ACCOUNT_ACTIONS).filter(
    (name) => !account.closed && name !== (account.killed ? "kill" : "reinstate")));
  renderInto("account-totals",
    makeTile("Balance", formatAmount(account.balance), "credit limit for the day"),
    makeTile("Filled", formatAmount(account.filled), "buys and sells today", "info"),
    makeTile("Reserved", formatAmount(account.reserved),
      account.reserved === null ? "an engine is not answering" : "by open orders", "warning"),
    makeTile("Available", formatAmount(account.available), "for orders and withdrawals"));
  const netRows = [
    ["Buy exposure", formatAmount(account.buy_exposure)],
    ["Sell exposure", formatAmount(account.sell_exposure)],
  ];
  renderInto("account-exposure", makeExposureBar(account), makeTable(["", ">"], [
    ["Mode", account.mode],
    ...(account.mode === "net" ? netRows : []),
    ...(account.next_balance === null ? [] : [["Next day's balance", formatAmount(account.next_balance)]]),
    ["Firm", makeFirmLink(account.firm)],
    ["Gateway", owner.gateway],
    ["Open orders", formatCount(account.open_order_count)],
    ["Epoch", account.epoch],
    ["As of sequence", account.sequence],
  ]));
  renderLimits(account);
}

function renderPositions({positions}) {
  const rows = positions.map(({symbol, position, bought, sold}) =>
    [symbol, ...[position, bought, sold].map(formatCount)]);
  renderInto("account-positions",
    makeTable(["Symbol", ">Position", ">Bought", ">Sold"], rows, "No trades today"));
}

const formatSide = (side) => side?.replaceAll("_", " ");

function renderOpenOrders(reply) {
  const {orders, open_order_count: count} = reply;
  renderInto("account-order-count",
    makeText(count > orders.length ? `the newest ${formatCount(orders.length)} of ${formatCount(count)}` : formatCount(count)));
  const shown = selectPageRows("account-orders", orders.toReversed(), ORDER_PAGE_SIZE, () => renderOpenOrders(reply));
  const limitPrices = formatAmountColumn(shown.map(({price}) => price));
  const rows = shown.map((order, index) => [order.order_id, order.client_order_id, order.symbol,
    formatSide(order.side), limitPrices[index], formatCount(order.open_quantity), formatCount(order.executed_quantity)]);
  renderInto("account-orders",
    makeTable(["Order", "Client id", "Symbol", "Side", ">Price", ">Open", ">Executed"], rows, "No open orders"));
}

function renderRejects({rejects, unavailable_gateways: gatewayNames}) {
  renderInto("account-reject-gaps", makeText(gatewayNames.length ? `without ${gatewayNames.join(", ")}` : ""));
  const rows = rejects.toReversed().map((reject) => [
    makeElement("time", {title: reject.time}, reject.time.slice(11, 23)),
    reject.order_id,
    reject.symbol,
    formatSide(reject.side),
    formatCount(reject.quantity),
    formatAmount(reject.price),
    makeText(reject.reason.replaceAll("_", " "), "error wrap"),
  ]);
  renderInto("account-rejects",
    makeTable(["UTC", "Order", "Symbol", "Side", ">Quantity", ">Price", "Reason"], rows, "No recent rejects"));
}

function formatEventDetails({type, details}, brokenMatches) {
  if (type === "trade_report" || type === "trade_broken") {
    const {side, quantity, symbol, price, time, match_number: matchNumber} = details;
    const mark = type === "trade_report" && brokenMatches.has(matchNumber) ? ", broken" : "";
    return `${time.slice(11, 23)} ${side} ${formatCount(quantity)} ${symbol} at ${formatAmount(price)}, ` +
      `match ${matchNumber}${mark}`;
  }
  return Object.entries(details).filter(([name, value]) => value !== null && name !== "request_key")
    .map(([name, value]) => `${name.replaceAll("_", " ")} ${value}`).join(", ");
}

function renderAccountEvents({events}) {
  const brokenMatches = new Set(
    events.filter(({type}) => type === "trade_broken").map(({details}) => details.match_number));
  const rows = events.map((event) =>
    [event.sequence, event.type.replaceAll("_", " "), makeText(formatEventDetails(event, brokenMatches), "wrap")]);
  renderInto("account-events", makeTable(["Sequence", "Event", "Details"], rows, "No events"));
}

function renderLogins({logins}) {
  const rows = logins.map(({username, enabled, account_ids: accountIds}) => {
    const verb = enabled ? "Disable" : "Enable";
    const button = makeActionButton(verb, {
      path: "login/update",
      title: `${verb} login ${username}`,
      description: `Accounts of this login: ${accountIds.length}. Disabling ends its sessions.`,
      values: {username, enabled: !enabled},
    });
    return [username, makeLoginBadge(enabled), formatCount(accountIds.length), button];
  });
  renderInto("account-logins", makeTable(["Login", "State", ">Accounts", ">"], rows, "No logins"));
}

function renderUnknownAccount() {
  showAccountActions([]);
  renderInto("account-state", makeBadge("unknown account", "error"));
  getElement("account").classList.add("unknown");
}

function resetAccountPage(accountId) {
  document.querySelectorAll("[data-account]").forEach((element) => element.replaceChildren());
  getElement("account").classList.remove("unknown");
  pageIndexes.delete("account-orders");
  getElement("account-title").textContent = `Account ${accountId}`;
  renderInto("account-search",
    makeElement("a", {href: `#${new URLSearchParams({search: accountId})}`}, "Firms and logins with this number"));
  for (const [name, action] of Object.entries(ACCOUNT_ACTIONS)) {
    getElement(name).onclick = () => confirmAction({
      ...action,
      path: `account/${name}`,
      title: `${action.title} account ${accountId}`,
      values: {account_id: accountId},
    });
  }
  // The kill switch must not depend on a query, so it waits only briefly for "unknown account".
  showAccountActions([]);
  killSwitchTimer = setTimeout(() => showAccountActions(["kill"]), KILL_SWITCH_DELAY_MS);
}

const makeAccountPolls = (accountId) => [
  {
    intervalMs: 500,
    elementIds: ["account-state", "account-totals", "account-exposure", "account-limits"],
    fetchData: () => fetchQuery("account/show", {account_id: accountId}),
    renderData: renderAccount,
    renderUnknownId: renderUnknownAccount,
  },
  {
    intervalMs: 10_000,  // It reads all of the day's trades.
    elementIds: ["account-positions"],
    fetchData: () => fetchQuery("account/positions", {account_id: accountId}),
    renderData: renderPositions,
  },
  {
    intervalMs: 5000,  // Each engine replays its log for it.
    elementIds: ["account-orders"],
    fetchData: () => fetchQuery("orders/list", {account_id: accountId, limit: MAX_ORDER_COUNT}),
    renderData: renderOpenOrders,
  },
  {
    intervalMs: 2000,
    elementIds: ["account-rejects"],
    fetchData: () => fetchQuery("orders/rejects", {account_id: accountId, limit: ORDER_PAGE_SIZE}),
    renderData: renderRejects,
  },
  {
    intervalMs: 2000,
    elementIds: ["account-logins"],
    fetchData: () => fetchQuery("login/list", {account_id: accountId}),
    renderData: renderLogins,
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
    fetchData: () => fetchAuditRows({account_id: accountId}),
    renderData: (records) => renderInto("account-actions", makeAuditTable(records)),
  },
];
