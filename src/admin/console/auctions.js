// The controls for halts, auctions and price rules, of the market or of one instrument.

const CANCEL_ORDERS_FIELD = {name: "cancel_orders", label: "Cancel open orders", ...OPTIONAL_FLAG};
const CALL_FIELDS = [
  {name: "auction", label: "Auction", choices: ["opening", "closing", "reopening"],
    placeholder: "opening until the first trade", isOptional: true},
  {name: "duration_ms", label: "Duration in ms", placeholder: "until an uncross", isOptional: true,
    isInteger: true},
];
const RULE_FIELDS = [
  ...[
    ["market_collar_bps", "Collar of market orders, in basis points"],
    ["volatility_bps", "Volatility band, in basis points; 0 for none"],
    ["volatility_call_ms", "Volatility call, in ms"],
    ["closing_band_bps", "Band around the close, in basis points"],
  ].map(([name, label]) => ({name, label, placeholder: "unchanged", isOptional: true, isInteger: true})),
  {name: "reset", label: "Unset the others", ...OPTIONAL_FLAG},
];

let tradingStatuses = new Map();  // By symbol.
let isMarketHalted = false;

// An instrument's halt and the market's are independent.
const describeMarketHalt = (symbol) =>
  symbol && isMarketHalted ? " The market is halted, so orders are rejected until it resumes." : "";

// Without a `symbol`, the button acts on the market.
function makeTradingButton(label, symbol, verb, title, description, fields = []) {
  return makeActionButton(label, {
    path: `${symbol ? "instrument" : "market"}/${verb}`,
    title: `${title} ${symbol ?? "the market"}`,
    values: symbol ? {symbol} : {},
    description,
    fields,
  });
}

const makeHaltButton = (symbol, isHalted) => isHalted
  ? makeTradingButton("Resume", symbol, "resume", "Resume",
    symbol ? `Ends its own halt.${describeMarketHalt(symbol)}` : "Orders are accepted again, except in halted symbols.")
  : makeTradingButton("Halt", symbol, "halt", "Halt", "New orders are rejected.", [CANCEL_ORDERS_FIELD]);

const makeAuctionButtons = (symbol, isInCall) => [
  makeTradingButton("Call", symbol, "call", "Start a call in",
    `Orders wait for an auction. This also ends its halt.${describeMarketHalt(symbol)}`, CALL_FIELDS), " ",
  ...(isInCall ? [makeTradingButton("Uncross", symbol, "uncross", "Uncross",
    "The auction executes now."), " "] : []),
  makeTradingButton("Rules", symbol, "set-rules", "Change the price rules of",
    "An instrument's rules override the market's.", RULE_FIELDS),
];

const isInCall = (symbol) => tradingStatuses.get(symbol)?.phase === "call";

// Returns null for continuous trading.
function makeStatusBadge(symbol) {
  const status = tradingStatuses.get(symbol);
  if (status?.halted) {
    return makeBadge("halted", "error");
  }
  if (status?.phase === "closed") {
    return makeBadge(status.closing_price ? `closed at ${formatAmount(status.closing_price)}` : "closed", "muted");
  }
  return status?.auction
    ? makeBadge(`${status.volatility_call ? "volatility" : status.auction} ${status.phase}`, "warning")
    : null;
}

const TRADING_STATUS_POLL = {
  intervalMs: 1000,
  elementIds: ["market-control"],
  fetchData: () => fetchQuery("market/status"),
  renderData: ({halted, instruments: statuses}) => {
    isMarketHalted = halted;
    tradingStatuses = new Map(statuses.map((status) => [status.symbol, status]));
    renderInto("market-control", makeText([makeHaltButton(null, halted), " ",
      ...makeAuctionButtons(null, statuses.some(({symbol}) => isInCall(symbol)))]));
    renderInstruments();
  },
};
