// The market page: the trading day and the instruments.

const INSTRUMENT_PAGE_SIZE = 100;

let instruments = [];
let marketPhase = null;
let unavailableEngines = [];

function renderDayControl({day_number: dayNumber, phase}) {
  marketPhase = phase;
  const action = phase === "open"
    ? {path: "day/end", title: `End day ${dayNumber}`, description: "Every open order expires.",
      values: {day_number: dayNumber}}
    : {path: "day/start", title: `Start day ${dayNumber + 1}`,
      description: "Filled amounts restart at 0.", values: {day_number: dayNumber + 1}};
  renderInto("day-control", makeActionButton(action.title, action));
}

const makePhaseBadge = () =>
  marketPhase === "open" ? makeBadge("trading", "ok") : makeBadge(marketPhase ?? NO_VALUE, "muted");

// The sequencer accepts these only between days.
function makeListingButtons(symbol) {
  const tickAction = {
    path: "instrument/set-tick",
    title: `Change the tick size of ${symbol}`,
    description: "The band must contain a multiple of it.",
    fields: [{name: "tick_size", label: "Tick size"}],
  };
  const delistAction = {
    path: "instrument/delist",
    title: `Delist ${symbol}`,
    description: "Its trades stay on record. Adding the symbol again creates a new instrument.",
  };
  return [
    makeActionButton("Tick", {...tickAction, values: {symbol}}), " ",
    makeActionButton("Delist", {...delistAction, values: {symbol}}), " ",
  ];
}

function makeInstrumentRow({symbol, halted, engine, ...limits}, prices) {
  const bandAction = {
    path: "instrument/set-bands",
    title: `Change the band of ${symbol}`,
    description: "Nothing trades outside the band. Open orders that could are canceled.",
    fields: [{name: "lower_band", label: "Lowest price"}, {name: "upper_band", label: "Highest price"}],
  };
  const limitAction = {
    path: "instrument/set-limits",
    title: `Change the order limits of ${symbol}`,
    description: `They are now ${limits.max_order_quantity} shares and ` +
      `${formatAmount(limits.max_order_notional)}; 0 disables one.`,
    fields: LIMIT_FIELDS.slice(0, 2),
  };
  return [
    symbol,
    unavailableEngines.includes(engine) ? makeBadge("engine not answering", "error") :
      halted ? makeBadge("halted", "error") : makeStatusBadge(symbol) ?? makePhaseBadge(),
    engine,
    ...prices,
    makeText([
      makeHaltButton(symbol, halted), " ",
      makeActionButton("Band", {...bandAction, values: {symbol}}), " ",
      makeActionButton("Limits", {...limitAction, values: {symbol}}), " ",
      ...(marketPhase === "closed" ? makeListingButtons(symbol) : []),
      ...makeAuctionButtons(symbol, isInCall(symbol)),
    ]),
  ];
}

const matchesFilter = ({symbol}) =>
  symbol.toUpperCase().includes(getElement("instrument-filter").value.trim().toUpperCase());

// Halted instruments come first.
function renderInstruments() {
  const matches = instruments.filter(matchesFilter).sort((left, right) => right.halted - left.halted);
  const shown = selectPageRows("instruments", matches, INSTRUMENT_PAGE_SIZE, renderInstruments);
  renderInto("instrument-count", makeText(`${shown.length} of ${formatCount(instruments.length)}`));
  const columns = ["tick_size", "lower_band", "upper_band"].map(
    (name) => formatAmountColumn(shown.map((instrument) => instrument[name])));
  const rows = shown.map(
    (instrument, index) => makeInstrumentRow(instrument, columns.map((column) => column[index])));
  renderInto("instruments", makeTable(["Symbol", "State", ">Engine", ">Tick", ">Low", ">High", ">"],
    rows, "No instruments"));
}

getElement("instrument-filter").oninput = () => {
  ["instruments", "prices"].forEach((id) => pageIndexes.delete(id));
  renderInstruments();
  renderPrices();
};

const MARKET_POLLS = [
  TRADING_STATUS_POLL,
  {
    intervalMs: 1000,
    elementIds: ["instruments"],
    fetchData: () => fetchQuery("instrument/list"),
    renderData: (reply) => {
      instruments = reply.instruments;
      renderInstruments();
    },
  },
];
