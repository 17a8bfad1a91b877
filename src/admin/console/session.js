// The signed-in operator, and what the page shows to its role.

// The reply of operator/show. It is null until that has arrived.
let caller = null;

// `path` is an endpoint, such as "account/kill". The server checks each request too.
const canCall = (path) => caller?.commands.includes(path.replace("/", " ")) ?? false;

function setCaller(newCaller) {
  caller = newCaller;
  for (const element of document.querySelectorAll("[data-path]")) {
    element.classList.toggle("forbidden", !canCall(element.dataset.path));
  }
  const {name, role, firm} = caller ?? {};
  renderInto("caller", caller ? makeText(`${name ?? "admin token"}: ${role}${firm ? ` of ${firm}` : ""}`) : makeText(""));
  renderActionStatuses();
}

// Every change of the token passes here; null signs out. Request ids belong to a firm, so a retry
// under another operator's token could apply twice. Removes all that the previous operator has seen.
function setToken(token) {
  if (token === sessionStorage.getItem("token")) {
    return;
  }
  stopActions();
  if (token === null) {
    sessionStorage.removeItem("token");
    history.replaceState(null, "", "#");
  } else {
    sessionStorage.setItem("token", token);
  }
  instruments = [];
  prices = [];
  firms = [];
  depthSymbol = null;
  getElement("instrument-filter").value = getElement("account-title").textContent = "";
  getElement("search").reset();
  pageIndexes.clear();
  renderedIds.forEach((id) => renderInto(id));
  setCaller(null);
}

const CALLER_POLL = {
  intervalMs: 2000,
  elementIds: [],
  fetchData: () => fetchQuery("operator/show"),
  renderData: (reply) => {
    const isFirstReply = caller === null;
    adminUrls = [...new Set([...adminUrls, ...reply.admin_urls])];
    setCaller(reply);
    if (isFirstReply) {
      showPage();
    }
  },
};
