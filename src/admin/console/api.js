// Calls the admin API, and fails over to the other admin nodes.

const REQUEST_TIMEOUT_MS = 5000;

// The first is the node that answered last.
let adminUrls = [location.origin];

// A response below 500: another node would give the same answer.
class RefusalError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

async function callApi(target, options = {}) {
  let lastError;
  for (const url of adminUrls) {
    let response;
    let body;
    try {
      response = await fetch(`${url}/api/v1/${target}`, {
        ...options,
        headers: {Authorization: `Bearer ${sessionStorage.getItem("token")}`},
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
      });
      body = await response.json();
    } catch {
      lastError ??= new Error("no admin node is responding");
      continue;
    }
    if (response.ok) {
      adminUrls = [...new Set([url, ...adminUrls])];
      return body;
    }
    if (response.status < 500) {
      throw new RefusalError(response.status, body.error);
    }
    lastError = new Error(body.error);
  }
  throw lastError;
}

const fetchQuery = (path, values = {}) => callApi(`${path}?${new URLSearchParams(values)}`);

// The date lets the sequencer drop the id after 30 days.
function generateRequestId() {
  const date = new Date().toISOString().slice(0, 10).replaceAll("-", "");
  const words = crypto.getRandomValues(new BigUint64Array(2));
  return `auto-${date}-${Array.from(words, (word) => word.toString(16).padStart(16, "0")).join("")}`;
}

// Every attempt has the same request id, so the action applies once.
function sendAction(path, values) {
  const body = JSON.stringify({...values, request_id: generateRequestId(), operator: "console"});
  return callApi(path, {method: "POST", body});
}

async function fetchNodes() {
  const {nodes} = await fetchQuery("node/list", {metrics: true});
  const urls = nodes.filter((node) => node.role === "admin").map((node) => node.url);
  adminUrls = [...new Set([...adminUrls, ...urls])];
  return nodes;
}
