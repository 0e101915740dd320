import { createElement, setAttributes } from './dom.js';
import { formatCut, formatLabel, formatRate, formatTime } from './format.js';

/** In the order in which the link chart stacks them. */
export const TRAFFIC_CLASSES = ['control', 'live_log', 'backlog', 'baseline', 'backfill', 'full'];

const TICK_SECONDS = [10, 30, 60, 120, 300, 600, 1800, 3600, 14400, 43200, 86400, 172800, 604800, 2592000, 7776000, 31536000];
const MAX_TICK_COUNT = 6;

/** Creates a bar over the fractions `start` to `end` of its parent's width. */
export function createBar(className, start, end, title = '') {
  const clamp = (fraction) => Math.min(1, Math.max(0, fraction)) * 100;
  const bar = createElement('i', className);
  bar.style.left = `min(${clamp(start)}%, 100% - 4px)`;
  bar.style.width = `${clamp(end) - clamp(start)}%`;
  bar.title = title;
  return bar;
}

function toFraction(time, range) {
  return (new Date(time) - range.from) / Math.max(1, range.to - range.from);
}

export function createAxis(range) {
  const seconds = (range.to - range.from) / 1000;
  const step = 1000 * (TICK_SECONDS.find((candidate) => seconds / candidate <= MAX_TICK_COUNT) ?? seconds / 4);
  const [start, end] = step < 60e3 ? [11, 19] : step < 86400e3 ? [11, 16] : step < 7776000e3 ? [5, 10] : [0, 7];
  const axis = createElement('div', 'axis');
  for (let time = Math.ceil(range.from / step) * step; time < range.to; time += step) {
    const fraction = toFraction(time, range);
    if (fraction > 0.06 && fraction < 0.94) {
      const tick = createElement('span', '', formatTime(time).slice(start, end));
      tick.style.left = `${fraction * 100}%`;
      axis.append(tick);
    }
  }
  return axis;
}

/** Returns the range that ends at `to` and starts at `from`, or else with the oldest of `timelines`. */
export function findRange(timelines, from, to) {
  const starts = timelines.flatMap((timeline) => (timeline ? [...timeline.restorable, ...timeline.fulls] : []))
    .filter((span) => ['restorable', 'running', 'complete', 'suspect'].includes(span.label))
    .map((span) => Date.parse(span.from));
  return { from: from || Math.min(to - 60e3, ...starts), to };
}

export function createTimeline(timeline, range) {
  const track = createElement('div', 'timeline');
  const addSpan = (className, from, to, label) => {
    if (toFraction(to, range) >= 0) {
      const title = `${label}: ${formatCut(from)}${from === to ? '' : ` to ${formatCut(to)}`}`;
      track.append(createBar(className, toFraction(from, range), toFraction(to, range), title));
    }
  };
  timeline.restorable.forEach((span) => addSpan('restorable', span.from, span.to, 'Restorable'));
  timeline.incrementals.forEach((cut) => addSpan('incremental', cut, cut, 'Incremental'));
  timeline.gaps.forEach((span) => addSpan('gap', span.from, span.to ?? range.to, `Gap (${formatLabel(span.label)})`));
  timeline.fulls.forEach((span) => addSpan(`full ${span.label}`, span.from, span.to ?? range.to, `Full (${span.label})`));
  return track;
}

function createShape(tag, attributes) {
  return setAttributes(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes);
}

/** Stacks the classes' rates under the configured bandwidth, and shades outages. */
export function createLinkChart(samples) {
  const range = { from: Date.parse(samples[0].time), to: Date.parse(samples.at(-1).time) };
  const sumRates = (sample, count) =>
    TRAFFIC_CLASSES.slice(0, count).reduce((sum, name) => sum + (sample.rates[name] ?? 0), 0);
  const maxRate = Math.max(1, ...samples.map((sample) => sample.bandwidth));
  const svg = createShape('svg', { viewBox: '0 0 1 1', preserveAspectRatio: 'none', role: 'img', 'aria-label': 'Link use' });
  for (let count = TRAFFIC_CLASSES.length; count > 0; count--) {
    const points = samples.map((sample) => `${toFraction(sample.time, range)},${1 - sumRates(sample, count) / maxRate}`);
    svg.append(createShape('polygon', { class: `class-${TRAFFIC_CLASSES[count - 1]}`, points: `0,1 ${points.join(' ')} 1,1` }));
  }
  const plot = createElement('div', 'plot', svg, createElement('span', 'limit', formatRate(maxRate)));
  let outageStart = null;
  samples.forEach((sample, index) => {
    if (!sample.up) outageStart ??= sample.time;
    if (outageStart && (sample.up || index === samples.length - 1)) {
      plot.append(createBar('outage', toFraction(outageStart, range), toFraction(sample.time, range), 'Link down'));
      outageStart = null;
    }
  });
  return createElement('div', '', plot, createAxis(range));
}
