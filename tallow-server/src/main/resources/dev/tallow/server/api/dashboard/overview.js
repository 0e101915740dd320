import { fetchOptionalJson, getTenantPath } from './api.js';
import { TRAFFIC_CLASSES, createAxis, createBar, createLinkChart, createTimeline, findRange } from './charts.js';
import { createBadge, createTenantLink, getStandbyLagSeconds, missesTarget } from './components.js';
import { createElement, getElement, renderTable, requestRefresh, setChildren } from './dom.js';
import { UNKNOWN, formatDuration, formatLabel, formatRate, formatSize, formatTime } from './format.js';

const PAGE_SIZE = 20;
const INCREMENTAL_MARK_COUNT = 80;
const MAX_SAMPLE_AGE_MILLIS = 10e3;
const TYPING_PAUSE_MILLIS = 300;

/** Worst first. */
const STATES = ['needs_rebaseline', 'stalled', 'catching_up', 'baselining', 'paused', 'healthy'];

let pageIndex = 0;
let ranks = new Map();

/** Within a state, the used tenths of the target decide, so that the ordinary lag moves no row. */
function getRank(tenant) {
  const usedTenths = Math.floor(10 * (tenant.recovery_point_age_seconds ?? Infinity) / tenant.target_seconds);
  return (tenant.departed ? 2 : missesTarget(tenant) ? 0 : 1) * STATES.length + STATES.indexOf(tenant.state)
    + 1 / (2 + Math.max(0, usedTenths));
}

/** A row moves only when its rank changes, and not while the table has the focus or a selection. */
function sortTenants(tenants) {
  const table = getElement('tenants');
  const selection = getSelection();
  const isInUse = table.matches(':focus-within') || (!selection.isCollapsed && table.contains(selection.anchorNode));
  getElement('frozen-order').hidden = !isInUse;
  ranks = new Map(tenants.map((tenant) => [tenant.name, isInUse ? ranks.get(tenant.name) ?? Number.MAX_VALUE : getRank(tenant)]));
  return [...tenants].sort((first, second) => ranks.get(first.name) - ranks.get(second.name) || first.name.localeCompare(second.name));
}

function createLegendItem(className, label, value) {
  return createElement('li', '', createElement('i', className), label, createElement('b', '', value));
}

function renderTargets(status) {
  const tenants = status.tenants.filter((tenant) => !tenant.departed);
  const insideCount = tenants.filter((tenant) => tenant.restorable_to && !missesTarget(tenant)).length;
  setChildren('in-target', status.remote_reachable ? `${insideCount}` : 'Unknown', createElement('small', '', ` of ${tenants.length}`));
  const counts = STATES.map((state) => [state, tenants.filter((tenant) => tenant.state === state).length])
    .filter(([, count]) => count > 0).reverse();
  let offset = 0;
  setChildren('state-bar', ...counts.map(([state, count]) => createBar(state, offset / tenants.length, (offset += count) / tenants.length)));
  setChildren('state-counts', ...counts.map(([state, count]) => createLegendItem(state, formatLabel(state), `${count}`)));
}

function renderCap(status) {
  const isKnown = status.retained_bytes != null;
  const used = status.retained_bytes / status.cap_bytes || 0;
  setChildren('retained', isKnown ? formatSize(status.retained_bytes) : 'Unknown',
    createElement('small', '', ` of ${formatSize(status.cap_bytes)}`));
  setChildren('cap-bar', isKnown ? createBar(used > 0.7 ? 'stalled' : 'baselining', 0, used) : '');
  const forecast = status.seconds_until_cap == null ? 'No backlog is growing.'
    : `First eviction in ${formatDuration(status.seconds_until_cap)} at the current growth.`;
  setChildren('cap-note', isKnown ? `${(used * 100).toFixed(1)}% of the cap. ${forecast}` : 'The source is unreachable.');
}

function renderLink(samples, status) {
  getElement('link-card').hidden = !samples?.length;
  if (!samples?.length) return;
  const latest = samples.at(-1);
  const isCurrent = status.remote_reachable && Date.parse(status.time) - Date.parse(latest.time) <= MAX_SAMPLE_AGE_MILLIS;
  const rate = Object.values(latest.rates).reduce((sum, value) => sum + value, 0);
  const limit = status.link.limited ? '. The link is the limit: it carries no more' : '';
  setChildren('link-rate', !isCurrent ? `Unknown since ${formatTime(latest.time)} UTC`
    : latest.up ? `${formatRate(rate)} of ${formatRate(latest.bandwidth)}${limit}` : 'Link down');
  setChildren('link-chart', createLinkChart(samples));
  setChildren('link-legend', ...TRAFFIC_CLASSES.map((name) =>
    createLegendItem(`class-${name}`, formatLabel(name), isCurrent ? formatRate(latest.rates[name] ?? 0) : '')),
  createLegendItem('outage', 'Link down', ''));
}

function createAgeGauge(tenant) {
  const age = tenant.recovery_point_age_seconds;
  if (age == null || tenant.departed) return formatDuration(age);
  const used = age / tenant.target_seconds;
  return createElement('div', 'gauge',
    createElement('div', 'meter', createBar(used > 1 ? 'needs_rebaseline' : used > 0.5 ? 'catching_up' : 'healthy', 0, used)),
    createElement('span', used > 1 ? 'missed' : '', formatDuration(age), createElement('small', '', ` / ${formatDuration(tenant.target_seconds)}`)));
}

function renderTenants(status, tenants, timelines, range) {
  renderTable('tenants', [
    ['Tenant', 'name', (tenant) => createTenantLink(tenant.name)],
    ['State', 'state', (tenant) => [createBadge(tenant.state), createElement('span', 'cause', tenant.cause ?? '')]],
    ['Primary', 'primary', (tenant) => tenant.primary_site ?? UNKNOWN],
    ['Recovery point age / target', 'age', createAgeGauge],
    ['Standby lag', 'number', (tenant) => formatDuration(getStandbyLagSeconds(tenant, status))],
    ['Retained', 'number', (tenant) => formatSize(tenant.retained_bytes)],
    ['Stored', 'number', (tenant) => formatSize(tenant.stored_bytes)],
    [createAxis(range), 'chain', (tenant) => {
      const timeline = timelines[tenants.indexOf(tenant)];
      return timeline && createTimeline(timeline, range);
    }],
  ], tenants, 'No tenants.');
}

function renderPager(matchCount) {
  const offset = pageIndex * PAGE_SIZE;
  setChildren('page', matchCount ? `${offset + 1}–${Math.min(matchCount, offset + PAGE_SIZE)} of ${matchCount}` : '');
  getElement('previous').disabled = pageIndex === 0;
  getElement('next').disabled = offset + PAGE_SIZE >= matchCount;
}

/**
 * Resolves to a function that renders the overview. It fetches timelines for one page only, so the cost does not grow
 * with the number of tenants.
 */
export async function loadOverview(status, session) {
  const filter = getElement('filter').value.trim().toLowerCase();
  const matches = sortTenants(status.tenants).filter((tenant) => tenant.name.toLowerCase().includes(filter));
  pageIndex = Math.max(0, Math.min(pageIndex, Math.ceil(matches.length / PAGE_SIZE) - 1));
  const tenants = matches.slice(pageIndex * PAGE_SIZE, (pageIndex + 1) * PAGE_SIZE);
  const to = Date.parse(status.time);
  const rangeSeconds = getElement('range').value;
  const from = rangeSeconds ? to - rangeSeconds * 1000 : 0;
  const query = { max_incrementals: INCREMENTAL_MARK_COUNT, ...(from ? { from } : {}) };
  const [samples, ...timelines] = await Promise.all([
    session.role === 'tenant' ? null : fetchOptionalJson('link'),
    ...tenants.map((tenant) => (status.remote_reachable ? fetchOptionalJson(`${getTenantPath(tenant)}/timeline`, query) : null)),
  ]);
  return () => {
    renderTargets(status);
    renderCap(status);
    renderLink(samples, status);
    renderTenants(status, tenants, timelines, findRange(timelines, from, to));
    renderPager(matches.length);
  };
}

function addPageListener(id, type, getPageIndex, delayMillis = 0) {
  let timer;
  getElement(id).addEventListener(type, () => {
    pageIndex = getPageIndex();
    clearTimeout(timer);
    timer = setTimeout(requestRefresh, delayMillis);
  });
}

addPageListener('filter', 'input', () => 0, TYPING_PAUSE_MILLIS);
addPageListener('range', 'change', () => pageIndex);
addPageListener('previous', 'click', () => pageIndex - 1);
addPageListener('next', 'click', () => pageIndex + 1);
