// The list of accounts, and the search by name.

const ACCOUNT_PAGE_SIZE = 50;
const MAX_SEARCH_ROWS = 50;
const MAX_LINKED_ACCOUNTS = 8;

function renderAccountList({accounts, account_count: accountCount}, filter) {
  const shown = accounts.slice(0, ACCOUNT_PAGE_SIZE);
  renderInto("account-list-count", makeText(`${shown.length} of ${formatCount(accountCount)}` +
    (shown.length > 0 && shown.length < accountCount ? `, from id ${shown[0].account_id}` : "")));
  const [available, balances] = ["available", "balance"].map(
    (name) => formatAmountColumn(shown.map((account) => account[name])));
  const rows = shown.map((account, index) => [
    makeAccountLink(account.account_id),
    makeFirmLink(account.firm),
    account.mode,
    makeKillBadge(account) ?? makeExposureBar(account),
    available[index],
    balances[index],
  ]);
  renderInto("account-list",
    makeTable(["Account", "Firm", "Mode", "", ">Available", ">Balance"], rows, "No accounts"));
  const {after, ...firstFilter} = filter;
  const makeLink = (label, values) => makeElement("a", {href: `#accounts&${new URLSearchParams(values)}`}, label);
  renderInto("account-list-pager",
    ...(after === undefined ? [] : [makeLink("First", firstFilter)]),
    ...(accounts.length > shown.length ? [makeLink("Next", {...filter, after: shown.at(-1).account_id})] : []));
}

// The address has the position, so the browser's history leads to the previous page.
function openAccountList(fragment) {
  const filter = Object.fromEntries([...fragment].filter(([name]) => ["firm", "after"].includes(name)));
  renderInto("account-list-title", makeText(filter.firm ? `Accounts of ${filter.firm}` : "Accounts"));
  ["account-list", "account-list-count", "account-list-pager"].forEach((id) => renderInto(id));
  return [{
    intervalMs: 3000,
    elementIds: ["account-list"],
    fetchData: () => fetchQuery("account/list", {...filter, limit: ACCOUNT_PAGE_SIZE + 1}),
    renderData: (reply) => renderAccountList(reply, filter),
    renderUnknownId: (error) => renderInto("account-list", makeTable([], [], error.message)),
  }];
}

function makeLoginRow({username, enabled, account_ids: accountIds}) {
  const links = accountIds.slice(0, MAX_LINKED_ACCOUNTS).flatMap((id) => [makeAccountLink(id), " "]);
  const omittedCount = accountIds.length - MAX_LINKED_ACCOUNTS;
  return [username, makeLoginBadge(enabled), makeText([...links, omittedCount > 0 ? `and ${omittedCount} more` : ""], "wrap")];
}

function openSearch(text) {
  renderInto("search-title", makeText(`Names with “${text}”`));
  const makePoll = (id, headings, fetchRows, makeRow) => {
    renderInto(id);
    return {
      intervalMs: 10_000,
      elementIds: [id],
      fetchData: fetchRows,
      renderData: (rows) => renderInto(id, makeTable(headings, rows.slice(0, MAX_SEARCH_ROWS).map(makeRow), "None"),
        makeText(rows.length > MAX_SEARCH_ROWS ? `The first ${MAX_SEARCH_ROWS}; type more of the name` : "", "muted")),
    };
  };
  const hasText = (name) => name.toUpperCase().includes(text.toUpperCase());
  return [
    makePoll("found-firms", ["Firm", "State", ">Accounts"],
      async () => (await fetchQuery("firm/list")).firms.filter(({name}) => hasText(name)),
      (firm) => [makeFirmLink(firm.name), makeFirmBadge(firm), formatCount(firm.account_count)]),
    makePoll("found-logins", ["Login", "State", "Accounts"],
      async () => (await fetchQuery("login/list", {contains: text, limit: MAX_SEARCH_ROWS + 1})).logins,
      makeLoginRow),
  ];
}

getElement("create-account").onclick = () => confirmAction({
  path: "account/create",
  title: "Create an account",
  description: "It can trade once it has a login.",
  fields: [
    {name: "account_id", label: "Account id"},
    {name: "balance", label: "Balance", placeholder: "0", isOptional: true},
    {name: "firm", label: "Firm", placeholder: "default", isOptional: true,
      value: new URLSearchParams(location.hash.slice(1)).get("firm") ?? ""},
  ],
});
