// The account page and its actions.

const KILL_SWITCH_DELAY_MS = 500;
const AMOUNT_FIELD = {name: "amount", label: "Amount", placeholder: "Such as 2500.50"};
const SYMBOL_FIELD = {name: "symbol", label: "Symbol"};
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

let killSwitchTimer;

function showAccountActions(names) {
  clearTimeout(killSwitchTimer);
  const focusedId = document.activeElement.id;
  Object.keys(ACCOUNT_ACTIONS).forEach((name) => getElement(name).hidden = !names.includes(name));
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
    (name) => name !== (account.killed ? "kill" : "reinstate")));
  renderInto("account-totals",
    makeTile("Balance", formatAmount(account.balance), "credit limit for the day"),
    makeTile("Filled", formatAmount(account.filled), "buys and sells today", "info"),
    makeTile("Reserved", formatAmount(account.reserved),
      account.reserved === null ? "an engine is not answering" : "by open orders", "warning"),
    makeTile("Available", formatAmount(account.available), "for orders and withdrawals"));
  renderInto("account-exposure", makeExposureBar(account), makeTable(["", ">"], [
    ["Gateway", owner.gateway],
    ["Open orders", formatCount(account.open_order_count)],
    ["Epoch", account.epoch],
    ["As of sequence", account.sequence],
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
    (event) => [event.sequence, event.type.replaceAll("_", " "), makeText(formatEventDetails(event), "wrap")]);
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
    const badge = enabled ? makeBadge("enabled", "ok") : makeBadge("disabled", "error");
    return [username, badge, formatCount(accountIds.length), button];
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
  getElement("account-title").textContent = `Account ${accountId}`;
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
