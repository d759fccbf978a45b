// Time series of the leader's history, as SVG.

const MARGIN = {left: 56, right: 4, top: 8, bottom: 20};

function createShape(tag, attributes, text = '') {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

// An axis has ascending `ticks`, and `getFraction` maps the first to 0 and the last to 1.
export function makeLinearAxis(maximum) {
  const magnitude = 10 ** Math.floor(Math.log10(maximum / 5));
  const step = magnitude * [1, 2, 5, 10].find((factor) => 5 * factor * magnitude >= maximum);
  const stepCount = Math.ceil(maximum / step);
  return {
    ticks: Array.from({length: stepCount + 1}, (_, index) => index * step),
    getFraction: (value) => value / (stepCount * step),
  };
}

// Logarithmic if the values span more than a decade, as when one tier has a tenant at its limit.
export function makeLatencyAxis(values) {
  const exponents = values.filter((value) => value > 0).map(Math.log10);
  if (Math.max(...exponents) - Math.min(...exponents) <= 1) return makeLinearAxis(Math.max(0.001, ...values));
  const low = Math.floor(Math.min(...exponents));
  const high = Math.ceil(Math.max(...exponents));
  return {
    ticks: Array.from({length: high - low + 1}, (_, index) => 10 ** (low + index)),
    getFraction: (value) => (Math.log10(value) - low) / (high - low),
  };
}

// Each of `series` has a `color` and `values`, one for each of `ages`. Lines skip null values; `isStacked` draws areas.
export function drawChart(container, {ages, series, axis, formatValue, isStacked}) {
  const right = container.clientWidth - MARGIN.right;
  const bottom = container.clientHeight - MARGIN.bottom;
  const spanSeconds = Math.max(ages[0], 60);
  const getX = (age) => right - age / spanSeconds * (right - MARGIN.left);
  const getY = (value) => bottom - axis.getFraction(value) * (bottom - MARGIN.top);
  const getPoint = (value, index) => `${getX(ages[index]).toFixed(1)} ${getY(value).toFixed(1)}`;

  const svg = createShape('svg', {'role': 'img', 'aria-label': container.parentNode.querySelector('h2').textContent});
  for (const tick of axis.ticks) {
    const y = getY(tick);
    svg.append(createShape('line', {x1: MARGIN.left, x2: right, y1: y, y2: y}),
               createShape('text', {'x': MARGIN.left - 6, 'y': y + 4, 'text-anchor': 'end'}, formatValue(tick)));
  }
  for (let age = 0; age <= spanSeconds; age += spanSeconds > 120 ? 60 : 30) {
    const label = age === 0 ? 'now' : `\u2212${age % 60 === 0 ? `${age / 60} min` : `${age} s`}`;
    svg.append(createShape('text', {'x': getX(age), 'y': bottom + 16, 'text-anchor': age ? 'middle' : 'end'}, label));
  }
  let lower = ages.map(() => 0);
  for (const {color, values} of series) {
    if (isStacked) {
      const upper = lower.map((value, index) => value + values[index]);
      const outline = [...upper.map(getPoint), ...lower.map(getPoint).reverse()];
      svg.append(createShape('path', {d: `M${outline.join('L')}Z`, fill: color}));
      lower = upper;
    } else {
      // The round cap of "h0" shows a value that has no neighbours.
      const steps = values.map((value, index) => value ? `${values[index - 1] ? 'L' : 'M'}${getPoint(value, index)}h0` : '');
      svg.append(createShape('path', {
        'd': steps.join(''), 'fill': 'none', 'stroke': color, 'stroke-width': 1.75, 'stroke-linecap': 'round',
        'stroke-linejoin': 'round',
      }));
    }
  }
  container.replaceChildren(svg);
}
