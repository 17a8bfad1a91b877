// Line charts of the last minute. A missing value leaves a gap in its line.

const CHART_SECONDS = 60;
const CHART_HEIGHT = 190;
const CHART_MARGIN = {left: 54, right: 14, top: 8, bottom: 20};

// A scale has its tick values, and maps a value to a fraction of the height.
function makeLogarithmicScale(values) {
  const exponents = (values.length ? values : [10, 1000]).map(Math.log10);
  const low = Math.floor(Math.min(...exponents));
  const high = Math.max(low + 1, Math.ceil(Math.max(...exponents)));
  const factors = high - low > 2 ? [1] : [1, 2, 5];
  const powers = Array.from({length: high - low}, (_, index) => 10 ** (low + index));
  return {
    ticks: [...powers.flatMap((power) => factors.map((factor) => factor * power)), 10 ** high],
    getFraction: (value) => (Math.log10(value) - low) / (high - low),
  };
}

function makeLinearScale(values) {
  const minStep = 1.05 * Math.max(3, ...values) / 4;
  const power = 10 ** Math.floor(Math.log10(minStep));
  const step = power * [1, 1.5, 2, 3, 4, 5, 6, 8, 10].find((factor) => factor * power >= minStep);
  return {
    ticks: [0, 1, 2, 3, 4].map((index) => index * step),
    getFraction: (value) => value / (4 * step),
  };
}

function makeSeriesPath(samples, {key, className}, getX, getY) {
  const commands = samples.map((sample, index) => {
    const command = samples[index - 1]?.[key] == null ? "M" : "L";
    return sample[key] == null ? "" : `${command}${getX(sample.time)},${getY(sample[key])}h0`;
  });
  return makeElement("path", {class: className, d: commands.join("")});
}

// Each of `series` has a label, a className and the key of its value in a sample.
function renderChart(id, samples, {description, series, makeScale, formatValue}) {
  const {left, right, top, bottom} = CHART_MARGIN;
  const width = getElement(id).clientWidth;
  if (width === 0) {
    return;  // The page is hidden.
  }
  const latest = samples.at(-1);
  const values = series.flatMap(({key}) => samples.map((sample) => sample[key]));
  const scale = makeScale(values.filter((value) => value != null));
  const getX = (time) => width - right - (latest.time - time) / CHART_SECONDS * (width - left - right);
  const getY = (value) => top + (1 - scale.getFraction(value)) * (CHART_HEIGHT - top - bottom);

  const valueAxis = scale.ticks.flatMap((tick) => [
    makeElement("line", {x1: left, x2: width - right, y1: getY(tick), y2: getY(tick)}),
    makeElement("text", {x: left - 8, y: getY(tick) + 4, "text-anchor": "end"}, formatValue(tick)),
  ]);
  const timeAxis = [60, 45, 30, 15, 0].map((age) => makeElement("text",
    {x: getX(latest.time - age), y: CHART_HEIGHT - 3, "text-anchor": "middle"},
    age ? `−${age} s` : "now"));
  const legend = series.map(({key, label, className}) =>
    makeText(`${label} ${formatValue(latest[key])}`, className));
  renderInto(id,
    makeElement("div", {class: "legend"}, legend),
    makeElement("svg", {width, height: CHART_HEIGHT, role: "img", "aria-label": description},
      valueAxis, timeAxis, series.map((line) => makeSeriesPath(samples, line, getX, getY))));
}
