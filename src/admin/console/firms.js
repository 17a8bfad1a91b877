// The firms page and its actions.

const FIRM_PAGE_SIZE = 50;
const FIRM_STATE_CLASSES = {active: "ok", suspended: "warning", kill_pending: "warning", killed: "error"};

// The keys are endpoint names.
const FIRM_ACTIONS = {
  "set-limit": {
    label: "Limit",
    title: "Set the limit of",
    description: "Caps the credit of all its accounts. 0 disables it.",
    fields: [{name: "limit", label: "Limit"}],
  },
  "set-warning": {
    label: "Warning",
    title: "Set the warning threshold of",
    description: "A share of each account's balance, and of the firm's limit.",
    fields: [{name: "percent", label: "Percent", isInteger: true}],
  },
  "suspend": {label: "Suspend", title: "Suspend", description: "New orders are rejected. Open ones stay."},
  "kill": {
    label: "Kill",
    title: "Kill",
    description: "Every engine cancels the orders of all its accounts, and rejects new ones.",
  },
  "reinstate": {label: "Reinstate", title: "Reinstate", description: "Its accounts can trade again."},
};

let firms = [];

const makeFirmBadge = ({state}) => makeBadge(formatFirmState(state), FIRM_STATE_CLASSES[state]);

function makeFirmButtons({name, state}) {
  const hiddenName = state === "active" ? "reinstate" : "suspend";
  return makeText(Object.entries(FIRM_ACTIONS).filter(([path]) => path !== hiddenName).flatMap(
    ([path, {label, title, ...action}]) => [" ", makeActionButton(label,
      {...action, path: `firm/${path}`, title: `${title} firm ${name}`, values: {name}})]), "wrap");
}

function makeFirmWarning({warning, warning_percent: percent, account_warning_count: accountCount}) {
  const text = warning ? "firm" : `${formatCount(accountCount)} account${accountCount === 1 ? "" : "s"}`;
  return warning || accountCount > 0 ? makeBadge(`${text} at ${percent}%`, "warning") : "";
}

// Firms that are blocked or have a warning come first.
function renderFirms() {
  const getRank = (firm) => 2 * (firm.state !== "active") + (firm.warning || firm.account_warning_count > 0);
  const shown = selectPageRows("firms", firms.toSorted((left, right) => getRank(right) - getRank(left)),
    FIRM_PAGE_SIZE, renderFirms);
  renderInto("firm-count", makeText(`${shown.length} of ${formatCount(firms.length)}`));
  const rows = shown.map((firm) => [
    makeFirmLink(firm.name),
    makeFirmBadge(firm),
    makeFirmWarning(firm),
    formatCount(firm.account_count),
    ...[firm.used, firm.credit].map(formatAmount),
    Number(firm.limit) ? formatAmount(firm.limit) : "none",
    makeFirmButtons(firm),
  ]);
  renderInto("firms",
    makeTable(["Firm", "State", "Warning", ">Accounts", ">Used", ">Credit", ">Limit", ">"], rows));
}

getElement("create-firm").onclick = () => confirmAction({
  path: "firm/create",
  title: "Create a firm",
  description: "Accounts join it on their own pages.",
  fields: [{name: "name", label: "Name"}, {name: "limit", label: "Limit", placeholder: "None", isOptional: true}],
});

getElement("move-credit").onclick = () => confirmAction({
  path: "firm/move-credit",
  title: "Move credit",
  description: "Withdraws an available amount, and deposits it into another account of the same firm.",
  fields: [{name: "account_id", label: "From account"}, {name: "to_account_id", label: "To account"}, AMOUNT_FIELD],
});

const FIRM_POLLS = [
  {
    intervalMs: 3000,
    elementIds: ["firms"],
    fetchData: () => fetchQuery("firm/list"),
    renderData: (reply) => {
      firms = reply.firms;
      renderFirms();
    },
  },
];
