// The market page's prices, and the depth and recent trades of one instrument.

const PRICE_PAGE_SIZE = 18;
const DEPTH_LEVEL_COUNT = 8;
const TRADE_ROW_COUNT = 8;

let prices = [];
let depthSymbol = null;

function makeSymbolButton(symbol) {
  return makeElement("button",
    {class: "small", "data-symbol": symbol, "aria-pressed": symbol === depthSymbol}, symbol);
}

function renderPrices() {
  const shown = selectPageRows("prices", prices.filter(matchesFilter), PRICE_PAGE_SIZE, renderPrices);
  renderInto("price-count", makeText(`${shown.length} of ${formatCount(prices.length)}`));
  const [bids, offers, lasts] = ["bid", "offer", "last"].map(
    (name) => formatAmountColumn(shown.map((row) => row[name])));
  const rows = shown.map((row, index) => [makeSymbolButton(row.symbol), formatCount(row.bid_quantity),
    bids[index], offers[index], formatCount(row.offer_quantity), lasts[index]]);
  renderInto("prices", makeTable(["Symbol", ">Bid size", ">Bid", ">Offer", ">Offer size", ">Last"], rows,
    "No instruments"));
}

function renderDepth({symbol, state, bids, offers, trades}) {
  renderInto("depth-symbol", makeText(`${symbol}, ${state}`));
  const [bidPrices, offerPrices, tradePrices] = [bids, offers, trades].map(
    (rows) => formatAmountColumn(rows.map(({price}) => price)));
  const levelRows = Array.from({length: Math.max(bids.length, offers.length)}, (_, index) => [
    formatCount(bids[index]?.order_count), formatCount(bids[index]?.quantity),
    makeText(bidPrices[index] ?? NO_VALUE, "ok"), makeText(offerPrices[index] ?? NO_VALUE, "error"),
    formatCount(offers[index]?.quantity), formatCount(offers[index]?.order_count)]);
  renderInto("depth", makeTable([">Bid orders", ">Bid size", ">Bid", ">Offer", ">Offer size", ">Offer orders"],
    levelRows, "No open orders"));
  const tradeRows = trades.slice(0, TRADE_ROW_COUNT).map((trade, index) =>
    [trade.time.slice(0, 12), tradePrices[index], formatCount(trade.quantity),
      "broken_quantity" in trade ? makeText(`${trade.match_number}, partly broken`, "warning wrap") : trade.match_number]);
  renderInto("recent-trades", makeTable(["UTC", ">Price", ">Size", ">Match"], tradeRows, "No recent trades"));
}

function selectDepthSymbol(symbol) {
  depthSymbol = symbol;
  renderInto("depth-symbol", makeText(symbol));
  ["depth", "recent-trades"].forEach((id) => renderInto(id));
  renderPrices();
  refreshPoll(DEPTH_POLL, pageController.signal);
}

const DEPTH_POLL = {
  intervalMs: 1000,
  elementIds: ["depth", "recent-trades"],
  fetchData: async () => depthSymbol && fetchQuery("market/depth", {symbol: depthSymbol, levels: DEPTH_LEVEL_COUNT}),
  renderData: (depth) => depth?.symbol === depthSymbol && renderDepth(depth),
};

const PRICE_POLLS = [
  {
    intervalMs: 1000,
    elementIds: ["prices"],
    fetchData: () => fetchQuery("market/prices", {partial: true}),
    renderData: (reply) => {
      prices = reply.prices;
      unavailableEngines = reply.unavailable_engines ?? [];
      renderInto("price-gaps", makeText(
        reply.unavailable_engines ? `no answer from engine ${reply.unavailable_engines.join(", ")}` : "", "error"));
      const listedSymbols = new Set(instruments.map(({symbol}) => symbol));
      const firstSymbol = prices.find(({symbol}) => listedSymbols.has(symbol))?.symbol;
      !listedSymbols.has(depthSymbol) && firstSymbol ? selectDepthSymbol(firstSymbol) : renderPrices();
    },
    renderUnknownId: () => renderInto("prices", makeTable([], [], "The feed is disabled")),
  },
  DEPTH_POLL,
];

getElement("prices").onclick = ({target}) => target.dataset.symbol && selectDepthSymbol(target.dataset.symbol);
const renderBreakControl = () => renderInto("break-control", makeActionButton("Break a trade", {
  path: "trades/break",
  title: "Break the trade",
  description: "Both executions of today's match become void. No order is reinstated.",
  fields: [{name: "match_number", label: "Match number"}],
}));
