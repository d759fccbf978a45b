// Text for numbers, and DOM construction. Strings become text nodes, never markup.

const NO_VALUE = '\u2013';
const THREE_DIGITS = new Intl.NumberFormat('en', {maximumSignificantDigits: 3});
const INTEGER = new Intl.NumberFormat('en', {maximumFractionDigits: 0});

export function formatNumber(value) {
  if (value === null) return NO_VALUE;
  return (Math.abs(value) < 10 ? THREE_DIGITS : INTEGER).format(value);
}

export function formatPercentage(fraction) {
  return `${(100 * fraction).toFixed(fraction > 0 && fraction < 0.1 ? 1 : 0)}%`;
}

export function formatSeconds(seconds) {
  if (seconds === null) return NO_VALUE;
  if (seconds < 1) return `${THREE_DIGITS.format(1000 * seconds)} ms`;
  if (seconds < 120) return `${THREE_DIGITS.format(seconds)} s`;
  return seconds < 7200 ? `${Math.round(seconds / 60)} min` : `${(seconds / 3600).toFixed(1)} h`;
}

export function formatBytes(byteCount) {
  if (byteCount === null) return NO_VALUE;
  const index = Math.min(5, Math.floor(Math.log10(Math.max(byteCount, 1)) / 3));
  return `${THREE_DIGITS.format(byteCount / 1000 ** index)} ${['B', 'kB', 'MB', 'GB', 'TB', 'PB'][index]}`;
}

// `properties` are DOM properties, and `properties.style` CSS properties.
export function createElement(tag, {style, ...properties}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  Object.assign(element.style, style);
  element.append(...children);
  return element;
}

// Like `parent.replaceChildren`, but keeps the unchanged descendants, so that tooltips and selections survive an update.
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const previous = parent.childNodes[index];
    if (!previous) {
      parent.append(child);
    } else if (child.nodeType === Node.ELEMENT_NODE && previous.cloneNode().isEqualNode(child.cloneNode())) {
      updateChildren(previous, [...child.childNodes]);
    } else if (!previous.isEqualNode(child)) {
      previous.replaceWith(child);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}
