// Calls the admin API, and fails over to the other admin nodes.

// A node gives up on an action after 8 s, and then says what is missing.
const ACTION_TIMEOUT_MS = 15000;
const QUERY_TIMEOUT_MS = 8000;
// After this long without an answer, the next node gets the request too.
const HEDGE_DELAY_MS = 2000;
const KILL_SWITCH_HEDGE_DELAY_MS = 400;
// A browser opens six connections to a host, which unconfirmed actions must not use up.
const MAX_OPEN_ACTION_COUNT = 2;
const MIN_OPEN_ACTION_MS = 2500;

// As in IssueTimeEstimate.
const MAX_ISSUE_TIME_ERROR_MS = 250;
const MAX_ISSUE_TIME_READING_COUNT = 3;

const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

// The first is the node that answered last.
let adminUrls = [location.origin];

// A response below 500, other than 200.
class RefusalError extends Error {
  // Whether another attempt of the request may have been applied.
  isOutcomeUnknown = false;

  constructor(status, body) {
    super(body.error);
    this.status = status;
    this.code = body.code;
    // A refusal without a code, such as that of the token, holds for one attempt only.
    this.isLocal = !body.code;
  }
}

const isTokenRefusal = (error) => [401, 429].includes(error?.status);

// A response of 500 or above: the request may be repeated at any node.
class ServerError extends Error {}

// Returns an integer that a double cannot hold, such as a sequence from generation 32 on, as a
// string. The pattern matches whole strings too, so that digits within them are left alone.
const parseExactJson = (text) => JSON.parse(text.replace(/"(?:[^"\\]|\\.)*"|-?\d[\d.eE+-]*/g,
  (token) => /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${token}"` : token));

async function callNode(url, target, options) {
  const response = await fetch(`${url}/api/v1/${target}`,
    {...options, headers: {Authorization: `Bearer ${sessionStorage.getItem("token")}`}});
  if (!response.headers.has("Kestrel-Admin-Node")) {
    throw new ServerError(`${url} answered with status ${response.status}, but is no admin node`);
  }
  const body = parseExactJson(await response.text());
  if (response.status >= 500) {
    throw new ServerError(body.error);
  }
  return {url, body, refusal: response.status === 200 ? null : new RefusalError(response.status, body)};
}

async function callApi(target, options, timeoutMs, hedgeDelayMs, controller = new AbortController()) {
  let unresolvedAttemptCount = 0;
  const sendAttempt = async (url) => {
    ++unresolvedAttemptCount;
    const result = await callNode(url, target,
      {...options, signal: AbortSignal.any([controller.signal, AbortSignal.timeout(timeoutMs)])});
    if (result.refusal?.isLocal && --unresolvedAttemptCount > 0) {
      throw Object.assign(result.refusal, {isOutcomeUnknown: true});
    }
    return result;
  };
  let previousTurn = Promise.resolve();
  const attempts = adminUrls.map((url) => {
    const turn = previousTurn;
    const attempt = turn.then(() => sendAttempt(url));
    const failure = new Promise((resolve) => attempt.catch(resolve));
    previousTurn = turn.then(() => Promise.race([failure, sleep(hedgeDelayMs)]));
    return attempt;
  });
  const {url, body, refusal} = await Promise.any(attempts).catch(({errors}) => {
    throw errors.find((error) => error instanceof ServerError) ??
      errors.find((error) => error instanceof RefusalError && !controller.signal.aborted) ??
      new Error(controller.signal.aborted ? "no answer yet" : "no admin node is responding");
  });
  controller.abort();
  adminUrls = [...new Set([url, ...adminUrls])];
  if (refusal) {
    throw refusal;
  }
  return body;
}

const fetchQuery = (path, values = {}) =>
  callApi(`${path}?${new URLSearchParams(values)}`, {}, QUERY_TIMEOUT_MS, HEDGE_DELAY_MS);

// The date lets the sequencer drop the id after 30 days.
function generateRequestId() {
  const date = new Date().toISOString().slice(0, 10).replaceAll("-", "");
  const words = crypto.getRandomValues(new BigUint64Array(2));
  return `auto-${date}-${Array.from(words, (word) => word.toString(16).padStart(16, "0")).join("")}`;
}

// The attempts in flight, oldest first.
let openActions = [];

// Makes room by aborting the oldest attempt, which its node completes nevertheless. A first attempt
// never waits for that.
async function callAction(path, body, isRetry, signal) {
  const isFull = () => openActions.length >= MAX_OPEN_ACTION_COUNT;
  while (isRetry && isFull() && performance.now() - openActions[0].startTime < MIN_OPEN_ACTION_MS) {
    await sleep(100 * Math.random());
  }
  signal.throwIfAborted();
  if (isFull()) {
    openActions.shift().controller.abort();
  }
  const action = {controller: new AbortController(), startTime: performance.now()};
  signal.addEventListener("abort", () => action.controller.abort(), {signal: action.controller.signal});
  openActions.push(action);
  const hedgeDelayMs = path.endsWith("/kill") ? KILL_SWITCH_HEDGE_DELAY_MS : HEDGE_DELAY_MS;
  return callApi(path, {method: "POST", body}, ACTION_TIMEOUT_MS, hedgeDelayMs, action.controller)
    .finally(() => {
      action.controller.abort();
      openActions = openActions.filter((other) => other !== action);
    });
}

const readClocks = () => ({monotonic: performance.now(), wall: Date.now()});

// The monotonic clock stands still while the computer is suspended, and the wall clock can step back.
const getElapsedMs = (start, end) =>
  Math.floor(Math.max(end.monotonic - start.monotonic, end.wall - start.wall));

// Returns the sequencer's time of `issueInstant`, which is a result of readClocks().
async function fetchIssueTime(issueInstant) {
  const NANOSECONDS_PER_MS = 1_000_000n;
  const findMinimum = (first, second) => first < second ? first : second;
  const findMaximum = (first, second) => first > second ? first : second;
  let earliestTime = 0n;
  let latestTime = Infinity;
  let firstGeneration;
  for (let readingCount = 1; ; ++readingCount) {
    const sendInstant = readClocks();
    const reply = await fetchQuery("action/time", {age_ms: getElapsedMs(issueInstant, sendInstant)});
    const roundTripMs = getElapsedMs(sendInstant, readClocks());
    const excessMs = Math.max(0, roundTripMs - Math.max(MAX_ISSUE_TIME_ERROR_MS, reply.duration_ms));
    const [generation, reading, uncertaintyMs] = reply.issue_time.split("-").map(BigInt);
    firstGeneration ??= generation;
    earliestTime = findMaximum(earliestTime, reading - BigInt(excessMs) * NANOSECONDS_PER_MS);
    latestTime = findMinimum(latestTime, reading + uncertaintyMs * NANOSECONDS_PER_MS);
    if (roundTripMs <= MAX_ISSUE_TIME_ERROR_MS || readingCount === MAX_ISSUE_TIME_READING_COUNT) {
      const time = findMinimum(earliestTime, latestTime);
      return `${firstGeneration}-${time}-${(latestTime - time) / NANOSECONDS_PER_MS}`;
    }
  }
}

// Repeats the action until it is applied or refused, or `signal` aborts, and calls `onRetry` with
// each failure. Every attempt has the same request id, so the action applies once, and the same
// issue time, so it undoes no later action.
async function sendAction(path, values, signal, onRetry) {
  const issueInstant = readClocks();
  const request = {...values, request_id: generateRequestId(), operator: "console"};
  const isOrdered = caller.ordered_commands.includes(path.replace("/", " "));
  let attemptCount = 0;
  while (true) {
    try {
      if (isOrdered) {
        request.issue_time ??= await fetchIssueTime(issueInstant);
      }
      return await callAction(path, JSON.stringify(request), attemptCount++ > 0, signal);
    } catch (error) {
      signal.throwIfAborted();
      if (error instanceof RefusalError) {
        error.isOutcomeUnknown ||= attemptCount > 1 && error.isLocal;
        throw error;
      }
      onRetry(error);
      await sleep(1000);
    }
  }
}
