// The confirmation dialog, and the progress of each action.

const MAX_REASON_BYTES = 200;
const SLOW_ACTION_MS = 1000;
// A refilled form needs no input, so the gesture that opened it must not confirm it.
const REFILL_CONFIRM_DELAY_MS = 1000;

// They are shown on every page, to the operator that issued them.
let actionStatuses = [];
// The title and values of the last action, if it was refused.
let refusedAction = null;
let confirmTimer;

const hasPendingAction = () => actionStatuses.some(({isPending}) => isPending);

function renderActionStatuses() {
  renderInto("action-result", ...actionStatuses.filter(({operatorName}) => caller && operatorName === caller.name).map(
    ({text, className}) => makeElement("p", {class: className}, text)));
}

// A confirmation would contradict a later change on the next visit of its page.
function clearConfirmations() {
  actionStatuses = actionStatuses.filter(({className}) => className !== "ok");
  renderActionStatuses();
}

// A request that has left the page can still apply, so its status stays for its operator's next sign-in.
function stopActions() {
  actionStatuses = actionStatuses.filter(({isPending, isStopped}) => isPending || isStopped);
  actionStatuses.forEach(({stopRetries}) => stopRetries());
  refusedAction = null;
  getElement("confirmation-fields").replaceChildren();
  getElement("confirmation-title").textContent = getElement("confirmation-text").textContent = "";
  getElement("confirm").textContent = getElement("confirmation-form").reason.value = "";
}

async function runAction({path, title, values}) {
  const controller = new AbortController();
  const status = {operatorName: caller.name};
  const setStatus = (text, className) => {
    if (!controller.signal.aborted) {
      const time = new Date().toISOString().slice(11, 19);
      const isPending = ["muted", "warning"].includes(className);
      Object.assign(status, {text: `${time} UTC ${title}: ${text}`, className, isPending,
        isUnseen: getElement("confirmation").open});
      renderActionStatuses();
    }
  };
  status.stopRetries = () => {
    setStatus("outcome unknown: its retries were stopped; see the audit record", "error");
    status.isStopped = true;
    controller.abort();
  };
  // An outcome that arrived behind this action's dialog stays.
  actionStatuses = [...actionStatuses.filter(
    ({isPending, isUnseen, operatorName}) => isPending || isUnseen || operatorName !== caller.name), status];
  refusedAction = null;
  setStatus("sent…", "muted");
  const slowTimer = setTimeout(() => setStatus("not yet confirmed…", "warning"), SLOW_ACTION_MS);
  let retryCount = 0;
  try {
    const {sequence, auction_price: price, auction_quantity: quantity} = await sendAction(path, values, controller.signal, (error) => {
      clearTimeout(slowTimer);
      setStatus(`not yet confirmed; retry ${++retryCount} (${error.message})`, "warning");
    });
    const auctionText = price ? `${formatCount(quantity)} shares at ${formatAmount(price)}, ` : "";
    setStatus(`${auctionText}confirmed at sequence ${sequence}`, "ok");
    invalidateFigures();
  } catch (error) {
    const outcome = error.code === "not_copied" ? "applied" : error.isOutcomeUnknown ? "outcome unknown" : "refused";
    setStatus(`${outcome}: ${error.message}`, "error");
    if (!controller.signal.aborted) {
      refusedAction = error instanceof RefusalError && outcome === "refused" ? {title, values} : null;
    }
  }
  clearTimeout(slowTimer);
}

function makeField({name, label, choices, placeholder = "", value = "", isOptional = false}) {
  const attributes = {name, placeholder, value, autocomplete: "off", ...(isOptional ? {} : {required: ""})};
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

// Accepts numbers as the page prints them. The amount "1,000" could be a decimal, so the node
// refuses it.
function removeGrouping(text, {name, isInteger}) {
  const pattern = isInteger ? /^\d{1,3}(,\d{3})+$/ : /^\d{1,3}((,\d{3})+\.\d+|(,\d{3}){2,})$/;
  return name !== "symbol" && pattern.test(text) ? text.replaceAll(",", "") : text;
}

// `action` has a path, title and description, fixed `values`, and the `fields` to ask for.
// `completeValues` maps the form's values to the request's.
function confirmAction({fields = [], completeValues = (values) => values, ...action}) {
  actionStatuses.forEach((status) => status.isUnseen = false);
  const dialog = getElement("confirmation");
  const form = getElement("confirmation-form");
  getElement("confirmation-title").textContent = `${action.title}?`;
  getElement("confirmation-text").textContent = action.description;
  getElement("confirmation-fields").replaceChildren(...fields.map(makeField));
  getElement("confirm").textContent = action.title;
  // The second click of a double click on the opening button can land on either button.
  const isSingleClick = ({detail: clickCount}) => clickCount < 2;
  getElement("confirm").onclick = isSingleClick;
  getElement("dismiss").onclick = (event) => isSingleClick(event) && dialog.close();
  HTMLFormElement.prototype.reset.call(form);  // A field named "reset" hides the method.
  clearTimeout(confirmTimer);
  getElement("confirm").disabled = refusedAction?.title === action.title;
  if (getElement("confirm").disabled) {
    for (const {name} of [...fields, {name: "reason"}]) {
      form.elements[name].value = refusedAction.values[name] ?? "";
    }
    confirmTimer = setTimeout(() => getElement("confirm").disabled = false, REFILL_CONFIRM_DELAY_MS);
  }
  validateReason(form.reason);
  form.reason.oninput = () => validateReason(form.reason);
  form.onkeydown = (event) => !(event.key === "Enter" && event.repeat);
  form.onsubmit = (event) => {
    event.preventDefault();
    dialog.close();
    const entries = fields.map(
      (field) => [field.name, removeGrouping(form.elements[field.name].value.trim(), field)]);
    const values = Object.fromEntries(entries.filter(([, value]) => value !== ""));
    values.reason = form.reason.value.trim();
    runAction({...action, values: {...action.values, ...completeValues(values)}});
  };
  dialog.showModal();
}

// The action is in an attribute, so that a refresh replaces the button whenever it changes.
const makeActionButton = (label, action) => canCall(action.path)
  ? makeElement("button", {class: "small", "data-action": JSON.stringify(action)}, label)
  : makeText("");

// The second click of a double click in the dialog must not reach the page behind it.
let isDialogGesture = false;
addEventListener("click", (event) => {
  const isInDialog = getElement("confirmation").contains(event.target);
  if (event.detail < 2) {
    isDialogGesture = isInDialog;
  } else if (isDialogGesture && !isInDialog) {
    event.preventDefault();
    event.stopImmediatePropagation();
  }
}, {capture: true});

addEventListener("click", ({target}) => {
  if (target.dataset?.action) {
    confirmAction(JSON.parse(target.dataset.action));
  }
});

// Retries end with the page.
addEventListener("beforeunload", (event) => {
  if (hasPendingAction()) {
    event.preventDefault();
  }
});
