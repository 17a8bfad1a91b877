// Routing by URL fragment, sign-in and polling.

// A figure is dimmed once its refresh is this much overdue.
const STALE_DELAY_MS = 1500;

const staleTimers = new Map();  // By element id. They continue while another page is shown.
let pageController = new AbortController();
let pagePolls = [];
const pollErrors = new Map();

// These run on every page, so the charts have no gap after a visit to an account.
const COMMON_POLLS = [
  CALLER_POLL,
  {
    intervalMs: 2000,
    elementIds: ["market"],
    fetchData: () => fetchQuery("day/show"),
    renderData: (day) => {
      renderInto("market", makeBadge(`Day ${day.day_number}: ${day.phase}${day.halted ? ", halted" : ""}`,
        day.halted ? "error" : day.phase === "open" ? "ok" : "warning"));
      renderDayControl(day);
    },
  },
  {
    intervalMs: 1000,
    elementIds: ["health", "totals", "latency-chart", "rate-chart", "gateways", "groups"],
    requiredPath: "node/list",
    fetchData: async () => (await fetchQuery("node/list", {metrics: true})).nodes,
    renderData: makeMetricsRenderer(),
    renderError: () => renderInto("health", makeBadge("nodes' health unknown", "warning")),
  },
];

function renderPollErrors() {
  const banner = getElement("connection-error");
  banner.hidden = pollErrors.size === 0;
  banner.textContent = `Cannot update: ${[...new Set(pollErrors.values())].join("; ")}`;
}

function setFreshness({elementIds, intervalMs}, isFresh) {
  for (const id of elementIds) {
    const {classList} = getElement(id);
    classList.toggle("stale", !isFresh);
    clearTimeout(staleTimers.get(id));
    staleTimers.set(id, setTimeout(() => classList.add("stale"), intervalMs + STALE_DELAY_MS));
  }
}

async function refreshPoll(poll, signal) {
  const {data, error} = await poll.fetchData().then((data) => ({data}), (error) => ({error}));
  if (signal.aborted) {
    return;
  }
  if (isTokenRefusal(error)) {
    setToken(null);
    getElement("login-error").textContent = "The token was not accepted.";
    showPage();
    return;
  }
  setFreshness(poll, false);  // It stays so if renderData throws.
  pollErrors.delete(poll);
  if (!error) {
    poll.renderData(data);
    setFreshness(poll, true);
  } else if (["unknown_account", "unknown_firm", "invalid_argument"].includes(error.code)) {
    poll.renderUnknownId?.(error);  // The cause is an argument in the page's address.
    setFreshness(poll, Boolean(poll.renderUnknownId));
  } else {
    poll.renderError?.();
    pollErrors.set(poll, error.message);
  }
  renderPollErrors();
}

async function runPoll(poll, signal) {
  while (!signal.aborted) {
    await refreshPoll(poll, signal).catch(console.error);
    await new Promise((resolve) => setTimeout(resolve, poll.intervalMs));
  }
}

function restartPolls() {
  pageController.abort();
  pageController = new AbortController();
  pagePolls.forEach((poll) => runPoll(poll, pageController.signal));
}

// The figures shown, and the answers in flight, precede an action that was just confirmed.
function invalidateFigures() {
  pagePolls.forEach((poll) => setFreshness(poll, false));
  restartPolls();
}

function selectPage(pageId, polls) {
  clearConfirmations();
  pollErrors.clear();
  renderPollErrors();
  getElement("confirmation").close();
  getElement("navigation").hidden = pageId === "login";
  document.querySelectorAll("main").forEach((page) => page.hidden = page.id !== pageId);
  pagePolls = polls.filter(({requiredPath}) => !requiredPath || canCall(requiredPath));
  restartPolls();
}

function showPage() {
  const fragment = new URLSearchParams(location.hash.slice(1));
  if (fragment.has("token")) {
    setToken(fragment.get("token"));
    fragment.delete("token");
    history.replaceState(null, "", `#${fragment}`);
  }
  if (!sessionStorage.getItem("token")) {
    selectPage("login", []);
  } else if (caller === null) {
    selectPage(null, [CALLER_POLL]);
  } else if (fragment.has("account")) {
    const accountId = fragment.get("account");
    resetAccountPage(accountId);
    selectPage("account", [...COMMON_POLLS, ...makeAccountPolls(accountId)]);
  } else if (fragment.has("market")) {
    renderBreakControl();
    selectPage("market-page", [...COMMON_POLLS, ...MARKET_POLLS, ...PRICE_POLLS]);
  } else if (fragment.has("accounts")) {
    selectPage("accounts-page", [...COMMON_POLLS, ...openAccountList(fragment)]);
  } else if (fragment.get("search")) {
    selectPage("search-page", [...COMMON_POLLS, ...openSearch(fragment.get("search"))]);
  } else if (fragment.has("firms")) {
    selectPage("firms-page", [...COMMON_POLLS, ...FIRM_POLLS]);
  } else {
    selectPage("overview", [...COMMON_POLLS, ...OVERVIEW_POLLS]);
  }
}

getElement("login-form").onsubmit = (event) => {
  event.preventDefault();
  setToken(event.target.token.value.trim());
  event.target.reset();
  showPage();
};
getElement("search").onsubmit = (event) => {
  event.preventDefault();
  const text = event.target.text.value.trim();
  location.hash = new URLSearchParams({[/^\d+$/.test(text) ? "account" : "search"]: text});
  event.target.reset();
};
// A reload would fail if the node that served the page is down.
getElement("sign-out").onclick = () => {
  if (hasPendingAction() && !confirm("An action is not yet confirmed. Sign out and stop its retries? " +
      "An attempt that has reached the cluster can still apply.")) {
    return;
  }
  setToken(null);
  getElement("login-error").textContent = "";
  showPage();
};
addEventListener("hashchange", showPage);
// Each admin node's page has its own storage, which a sign-out at another node cannot clear. So a
// token outlives its page only through a reload.
addEventListener("pageshow", ({persisted}) => {
  if (persisted) {
    setToken(null);
    showPage();
  }
});
if (performance.getEntriesByType("navigation")[0].type !== "reload") {
  sessionStorage.removeItem("token");
}
showPage();
