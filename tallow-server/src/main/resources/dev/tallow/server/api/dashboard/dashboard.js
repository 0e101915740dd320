import { TRAFFIC_CLASSES, createAxis, createBar, createLinkChart, createTimeline } from './charts.js';
import { createElement, formatDuration, formatLabel, formatRate, formatSize, formatTime } from './format.js';

const REFRESH_MILLIS = 3000;
const REQUEST_TIMEOUT_MILLIS = 30000;
const PAGE_SIZE = 20;
const EVENT_COUNT = 6;
const STATES = ['healthy', 'baselining', 'catching_up', 'paused', 'stalled', 'needs_rebaseline'];
const TOKEN_KEY = 'tallow-token';

let pageIndex = 0;
let refreshCount = 0;
let refreshTimer;
let tokenWithoutLinkAccess;

const getElement = (id) => document.getElementById(id);
const setChildren = (id, ...children) => getElement(id).replaceChildren(...children);

/** Fetches a route; resolves to null for the HTTP statuses in `absentStatuses`. */
async function fetchJson(path, ...absentStatuses) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` },
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  if (absentStatuses.includes(response.status)) return null;
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), { status: response.status });
  return body;
}

/** A tenant's token is refused once only, because each denial is an audit entry. */
async function fetchLinkSamples() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const samples = token === tokenWithoutLinkAccess ? null : await fetchJson('link', 403);
  if (!samples) tokenWithoutLinkAccess = token;
  return samples;
}

function isInsideTarget(tenant) {
  return tenant.recovery_point_age_seconds != null && tenant.recovery_point_age_seconds <= tenant.target_seconds;
}

function createLegendItem(className, label, value) {
  return createElement('li', '', createElement('i', className), label, createElement('b', '', value));
}

function renderProblems(problems) {
  setChildren('problems', ...problems.map((problem) => createElement('li', '', problem)));
}

function renderSummary(status) {
  const createSite = (label, isUp) =>
    createElement('span', 'site', createElement('i', isUp ? 'healthy' : 'needs_rebaseline'), `${label} ${isUp ? 'up' : 'down'}`);
  setChildren('sites', createSite('Source', status.source_reachable), createSite('Link', status.link.up),
    createSite('Remote', status.remote_reachable));
  setChildren('updated', `${formatTime(status.time)} UTC`);

  const total = status.tenants.length;
  setChildren('in-target', `${status.tenants.filter(isInsideTarget).length}`, createElement('small', '', ` of ${total}`));
  const counts = STATES.map((state) => [state, status.tenants.filter((tenant) => tenant.state === state).length])
    .filter(([, count]) => count > 0);
  let offset = 0;
  setChildren('state-bar', ...counts.map(([state, count]) => createBar(state, offset / total, (offset += count) / total)));
  setChildren('state-counts', ...counts.map(([state, count]) => createLegendItem(state, formatLabel(state), `${count}`)));

  const used = status.retained_bytes / status.cap_bytes || 0;
  setChildren('retained', formatSize(status.retained_bytes), createElement('small', '', ` of ${formatSize(status.cap_bytes)}`));
  setChildren('cap-bar', createBar(used > 0.7 ? 'stalled' : 'baselining', 0, used));
  const forecast = status.seconds_until_cap == null ? 'No backlog is growing.'
    : `First eviction in ${formatDuration(status.seconds_until_cap)} at the current growth.`;
  setChildren('cap-note', status.retained_bytes == null ? 'The source is unreachable.'
    : `${(used * 100).toFixed(1)}% of the cap. ${forecast}`);
}

function renderLink(samples) {
  getElement('link-card').hidden = !samples?.length;
  if (!samples?.length) return;
  const latest = samples.at(-1);
  const rate = Object.values(latest.rates).reduce((sum, value) => sum + value, 0);
  setChildren('link-rate', latest.up ? `${formatRate(rate)} of ${formatRate(latest.bandwidth)}` : 'Link down');
  setChildren('link-chart', createLinkChart(samples));
  setChildren('link-legend', ...TRAFFIC_CLASSES.map((name) =>
    createLegendItem(`class-${name}`, formatLabel(name), formatRate(latest.rates[name] ?? 0))),
  createLegendItem('outage', 'Link down', ''));
}

function createTenantRow(tenant, timeline, range) {
  const age = tenant.recovery_point_age_seconds;
  const used = age == null ? 0 : age / tenant.target_seconds;
  const meter = createElement('div', 'meter', createBar(used > 1 ? 'needs_rebaseline' : used > 0.5 ? 'catching_up' : 'healthy', 0, used));
  const ageText = createElement('span', used > 1 ? 'missed' : '', formatDuration(age),
    createElement('small', '', ` / ${formatDuration(tenant.target_seconds)}`));
  const state = createElement('td', '', createElement('span', `badge ${tenant.state}`, formatLabel(tenant.state)),
    createElement('span', 'cause', tenant.cause ?? ''));
  state.title = tenant.cause ? `${tenant.cause}\nNext step: ${tenant.next_step}` : '';
  const standbyLag = tenant.sync_point && Math.max(0, range.to - Date.parse(tenant.sync_point)) / 1000;
  return createElement('tr', '',
    createElement('td', 'name', tenant.name),
    state,
    createElement('td', '', createElement('div', 'gauge', meter, ageText)),
    createElement('td', 'number', formatDuration(standbyLag)),
    createElement('td', 'number', formatSize(tenant.retained_bytes)),
    createElement('td', 'chain', timeline ? createTimeline(timeline, range) : ''));
}

function renderTenants({ tenants, timelines, matchCount, from, to }) {
  const starts = timelines.flatMap((timeline) => (timeline ? [...timeline.restorable, ...timeline.fulls] : []))
    .map((span) => Date.parse(span.from));
  const range = { from: from || Math.min(to - 60e3, ...starts), to };
  setChildren('axis', createAxis(range));
  setChildren('tenant-rows', ...tenants.map((tenant, index) => createTenantRow(tenant, timelines[index], range)));
  const offset = pageIndex * PAGE_SIZE;
  setChildren('page', matchCount ? `${offset + 1}–${offset + tenants.length} of ${matchCount}` : 'No tenants');
  getElement('previous').disabled = pageIndex === 0;
  getElement('next').disabled = offset + PAGE_SIZE >= matchCount;
}

function renderEvents(events) {
  setChildren('event-rows', ...events.reverse().map((event) => createElement('tr', '',
    createElement('td', 'time', formatTime(event.time)),
    createElement('td', event.gap_from ? 'type missed' : 'type', formatLabel(event.type)),
    createElement('td', 'name', event.tenant ?? ''),
    createElement('td', 'message', event.message))));
}

/** Fetches timelines for one page only, so the cost does not grow with the number of tenants. */
async function fetchPage(status) {
  const filter = getElement('filter').value.trim().toLowerCase();
  const matches = status.tenants.filter((tenant) => tenant.name.toLowerCase().includes(filter));
  pageIndex = Math.max(0, Math.min(pageIndex, Math.ceil(matches.length / PAGE_SIZE) - 1));
  const tenants = matches.slice(pageIndex * PAGE_SIZE, (pageIndex + 1) * PAGE_SIZE);
  const to = Date.parse(status.time);
  const rangeSeconds = getElement('range').value;
  const from = rangeSeconds ? to - rangeSeconds * 1000 : 0;
  const query = from ? `?from=${from}` : '';
  const timelines = await Promise.all(tenants.map((tenant) =>
    fetchJson(`tenants/${encodeURIComponent(tenant.id ?? tenant.name)}/timeline${query}`, 404, 503)));
  return { tenants, timelines, matchCount: matches.length, from, to };
}

function showSignIn(isShown) {
  getElement('sign-in').hidden = !isShown;
  getElement('sign-out').hidden = isShown;
  getElement('content').hidden = isShown;
}

async function refresh() {
  clearTimeout(refreshTimer);
  const sequence = ++refreshCount;
  if (!sessionStorage.getItem(TOKEN_KEY)) {
    showSignIn(true);
    return;
  }
  try {
    const [status, samples, events] =
      await Promise.all([fetchJson('status'), fetchLinkSamples(), fetchJson(`events?limit=${EVENT_COUNT}`)]);
    const page = await fetchPage(status);
    if (sequence !== refreshCount) return;
    renderProblems(status.problems);
    renderSummary(status);
    renderLink(samples);
    renderTenants(page);
    renderEvents(events);
    showSignIn(false);
    document.body.classList.remove('stale');
  } catch (error) {
    if (sequence !== refreshCount) return;
    renderProblems([`Cannot refresh: ${error.message}`]);
    document.body.classList.add('stale');
    if (error.status === 401) sessionStorage.removeItem(TOKEN_KEY);
  }
  refreshTimer = setTimeout(refresh, sessionStorage.getItem(TOKEN_KEY) ? REFRESH_MILLIS : 0);
}

function addAction(id, type, action) {
  getElement(id).addEventListener(type, (event) => {
    event.preventDefault();
    action();
    refresh();
  });
}

addAction('sign-in', 'submit', () => {
  sessionStorage.setItem(TOKEN_KEY, encodeURIComponent(getElement('token').value.trim()));
  getElement('token').value = '';
});
addAction('sign-out', 'click', () => sessionStorage.removeItem(TOKEN_KEY));
addAction('filter', 'input', () => (pageIndex = 0));
addAction('previous', 'click', () => pageIndex--);
addAction('next', 'click', () => pageIndex++);
getElement('range').addEventListener('change', refresh);

// A browser never sends the fragment to a server.
const fragmentToken = new URLSearchParams(location.hash.slice(1)).get('token');
if (fragmentToken) {
  sessionStorage.setItem(TOKEN_KEY, encodeURIComponent(fragmentToken));
  history.replaceState(null, '', location.pathname);
}
refresh();
