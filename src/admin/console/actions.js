// The confirmation dialog, and the progress of each action.

const MAX_REASON_BYTES = 200;
const SLOW_ACTION_MS = 1000;

// Each has the `pageKey` of the page that started it, and is shown only there.
let actionStatuses = [];
let currentPageKey = "";

function renderActionStatuses() {
  const statuses = actionStatuses.filter(({pageKey}) => pageKey === currentPageKey);
  renderInto("action-result",
    ...statuses.map(({text, className}) => makeElement("p", {class: className}, text)));
}

async function runAction({path, title, values}) {
  const status = {pageKey: currentPageKey, isPending: true};
  const setStatus = (text, className) => {
    Object.assign(status, {text: `${title}: ${text}`, className});
    renderActionStatuses();
  };
  actionStatuses = actionStatuses.filter((other) => other.isPending || other.pageKey !== status.pageKey);
  actionStatuses.push(status);
  setStatus("sent…", "muted");
  const slowTimer = setTimeout(() => setStatus("not yet confirmed…", "warning"), SLOW_ACTION_MS);
  let retryCount = 0;
  try {
    const {sequence} = await sendAction(path, values, (error) => {
      clearTimeout(slowTimer);
      setStatus(`not yet confirmed; retry ${++retryCount} (${error.message})`, "warning");
    });
    setStatus(`confirmed at sequence ${sequence}`, "ok");
  } catch (error) {
    // Without the token, a retry says nothing about the attempts before it.
    const isUnknown = retryCount > 0 && isTokenRefusal(error);
    setStatus(`${isUnknown ? "outcome unknown" : "refused"}: ${error.message}`, "error");
  }
  clearTimeout(slowTimer);
  status.isPending = false;
}

function makeField({name, label, choices, placeholder = "", isOptional = false}) {
  const attributes = {name, placeholder, autocomplete: "off", ...(isOptional ? {} : {required: ""})};
  const control = choices
    ? makeElement("select", attributes, makeElement("option", {value: ""}, placeholder),
      choices.map((choice) => makeElement("option", {}, choice)))
    : makeElement("input", attributes);
  return makeElement("label", {}, label, control);
}

function validateReason(input) {
  const byteCount = new TextEncoder().encode(input.value.trim()).length;
  const message = byteCount === 0 ? "Give a reason." :
    `The reason has ${byteCount} bytes; the limit is ${MAX_REASON_BYTES}.`;
  input.setCustomValidity(byteCount > 0 && byteCount <= MAX_REASON_BYTES ? "" : message);
}

// `action` has a path, title and description, fixed `values`, and the `fields` to ask for.
function confirmAction({fields = [], ...action}) {
  const dialog = getElement("confirmation");
  const form = getElement("confirmation-form");
  getElement("confirmation-title").textContent = `${action.title}?`;
  getElement("confirmation-text").textContent = action.description;
  getElement("confirmation-fields").replaceChildren(...fields.map(makeField));
  getElement("confirm").textContent = action.title;
  getElement("dismiss").onclick = () => dialog.close();
  form.reset();
  validateReason(form.reason);
  form.reason.oninput = () => validateReason(form.reason);
  form.onkeydown = (event) => !(event.key === "Enter" && event.repeat);
  form.onsubmit = (event) => {
    event.preventDefault();
    dialog.close();
    const entries = [...new FormData(form)].map(([name, value]) => [name, value.trim()]);
    const values = Object.fromEntries(entries.filter(([, value]) => value !== ""));
    runAction({...action, values: {...action.values, ...values}});
  };
  dialog.showModal();
}

// The action is in an attribute, so that a refresh replaces the button whenever it changes.
const makeActionButton = (label, action) =>
  makeElement("button", {class: "small", "data-action": JSON.stringify(action)}, label);

addEventListener("click", ({target}) => {
  if (target.dataset?.action) {
    confirmAction(JSON.parse(target.dataset.action));
  }
});

// Retries end with the page.
addEventListener("beforeunload", (event) => {
  if (actionStatuses.some(({isPending}) => isPending)) {
    event.preventDefault();
  }
});
