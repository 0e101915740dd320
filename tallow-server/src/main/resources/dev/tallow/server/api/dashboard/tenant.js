import { fetchJson, fetchOptionalJson, getTenantPath } from './api.js';
import { createAxis, createTimeline, findRange } from './charts.js';
import { NewestItemsTable, createBadge, createProgress, createTenantLink, getStandbyLagSeconds, missesTarget } from './components.js';
import { createButton, createElement, renderTable, setChildren } from './dom.js';
import { UNKNOWN, formatCut, formatDuration, formatLabel, formatSize, formatTime } from './format.js';
import { renderHistory } from './history.js';
import { canRestore, renderRestores } from './restores.js';

const INCREMENTAL_MARK_COUNT = 120;
const EMPTY_TIMELINE = { restorable: [], gaps: [], fulls: [], incrementals: [] };

let showsRestoreButtons = false;

function createRestoreButton(point, value) {
  return showsRestoreButtons && createButton('Restore', point, value);
}

const BACKUP_COLUMNS = [
  ['Id', 'code', (backup) => backup.id],
  ['State', '', (backup) => [createBadge(backup.state), backup.type === 'table' && 'Some tables']],
  ['Cut', 'code cut', (backup) => formatCut(backup.cut)],
  ['Started (UTC)', 'time', (backup) => formatTime(backup.started)],
  ['Stored', 'number', (backup) => formatSize(backup.stored_bytes)],
  ['Sent', 'number', (backup) => formatSize(backup.link_bytes)],
  ['', 'action', (backup) => ['complete', 'suspect'].includes(backup.state) && createRestoreButton('backup', backup.id)],
];
const fullTable = new NewestItemsTable('fulls', BACKUP_COLUMNS);
const incrementalTable = new NewestItemsTable('incrementals', BACKUP_COLUMNS);

function renderSummary(tenant, status, ids) {
  const otherLinks = (ids ?? []).filter((id) => id !== tenant.id).flatMap((id) => [' ', createTenantLink(id)]);
  setChildren('other-ids', ...(otherLinks.length ? ['Other tenants of this name:', ...otherLinks] : []));
  setChildren('tenant-name', tenant.name);
  setChildren('tenant-state', createBadge(tenant.state), tenant.cause ?? '',
    createElement('span', 'note', tenant.next_step ? `. Next step: ${tenant.next_step}` : ''));
  setChildren('tenant-figures', ...[
    ['Recovery point age', missesTarget(tenant) && !tenant.departed
      ? createElement('span', 'missed', `${formatDuration(tenant.recovery_point_age_seconds)}, over the target`)
      : formatDuration(tenant.recovery_point_age_seconds)],
    ['Target', formatDuration(tenant.target_seconds)],
    ['Standby lag', formatDuration(getStandbyLagSeconds(tenant, status))],
    ['Retained at the source', formatSize(tenant.retained_bytes)],
    ['Stored in the repository', formatSize(tenant.stored_bytes)],
    ['Primary site', tenant.primary_site ?? UNKNOWN],
    ['Id', tenant.id ?? UNKNOWN],
  ].map(([label, value]) => createElement('div', '', createElement('dt', '', label), createElement('dd', '', value))));
}

function describeProgress(progress, isLinkUp) {
  if (progress?.phase === 'awaiting_log') return ['its data is stored, and it waits for the log to reach its cut'];
  if (progress?.phase !== 'transferring' || !progress.total_bytes) return ['it waits for its turn and its snapshots'];
  return [...createProgress(progress.done_bytes / progress.total_bytes, isLinkUp ? progress : null),
    ` (${formatSize(progress.done_bytes)} of ${formatSize(progress.total_bytes)})`];
}

function renderRunningFull(fulls, status) {
  const full = fulls?.find((backup) => backup.state === 'running');
  setChildren('running-full', ...(full ? ['Full ', createElement('code', '', full.id), ' is running: ',
    ...describeProgress(full.progress, status.link.up)] : []));
}

/** The source reports a loss at once, and the timeline only when the log after it has arrived. */
function listUnrecordedGaps(timeline, events) {
  const logEnd = Math.max(0, ...[...timeline.restorable, ...timeline.gaps].map((span) => (span.to ? Date.parse(span.to) : 0)));
  return (events ?? []).filter((event) => event.consumer === 'backup' && Date.parse(event.gap_to) > logEnd)
    .map((event) => ({ label: event.type, from: event.gap_from, to: event.gap_to, id: event.gap_id, message: event.message }));
}

function renderTimeline(timeline, tenant, status, events) {
  const range = findRange([timeline], 0, Date.parse(status.time));
  setChildren('tenant-timeline', ...(timeline ? [createTimeline(timeline, range), createAxis(range)] : []));
  renderTable('windows', [
    ['From', 'code cut', (span) => formatCut(span.from)],
    ['To', 'code cut', (span) => formatCut(span.to)],
    ['Length', 'number', (span) => formatDuration((Date.parse(span.to) - Date.parse(span.from)) / 1000)],
    ['', 'action', (span) => createRestoreButton('time', formatCut(span.to))],
  ], timeline && [...timeline.restorable].reverse(), 'No time is restorable yet.');
  const pending = (tenant.backfill?.pending ?? []).map((span) => ({ ...span, label: 'pending', message: 'the backfill has not arrived yet' }));
  renderTable('gaps', [
    ['Cause', 'type', (gap) => formatLabel(gap.label)],
    ['From', 'code cut', (gap) => formatCut(gap.from)],
    ['To', 'code cut', (gap) => (gap.to ? formatCut(gap.to) : gap.label === 'promotion' ? 'the failback' : 'the next full')],
    ['Id', 'code cut', (gap) => gap.id],
    ['Message', '', (gap) => gap.message],
  ], timeline && [...timeline.gaps, ...pending, ...listUnrecordedGaps(timeline, events)].reverse(), 'No gaps.');
}

/** Resolves to a function that renders the page of the one tenant in `status`, which `nameOrId` selected. */
export async function loadTenant(status, session, nameOrId) {
  const [tenant] = status.tenants;
  // The remote site does not know a tenant until its first log arrives.
  const fetchPart = (route, query, emptyValue, owner = tenant) => (status.remote_reachable
    ? fetchJson(`${getTenantPath(owner)}/${route}`, query).catch((error) => (error.status === 404 ? emptyValue : null)) : null);
  const [timeline, fulls, incrementals, jobs, ids] = await Promise.all([
    fetchPart('timeline', { max_incrementals: INCREMENTAL_MARK_COUNT }, EMPTY_TIMELINE, tenant.promoted ? { name: nameOrId } : tenant),
    fetchPart('backups', { type: 'full', limit: fullTable.limit }, []),
    fetchPart('backups', { type: 'incremental', limit: incrementalTable.limit }, []),
    status.remote_reachable ? fetchOptionalJson('restores', { tenant: nameOrId }) : null,
    status.remote_reachable && session.role !== 'tenant' ? fetchOptionalJson(`${getTenantPath({ name: tenant.name })}/ids`) : null,
  ]);
  return (events) => {
    showsRestoreButtons = canRestore(session);
    renderSummary(tenant, status, ids);
    renderRunningFull(fulls, status);
    renderTimeline(timeline, tenant, status, events);
    renderRestores(tenant, nameOrId, jobs, timeline, session);
    renderHistory(tenant, session);
    fullTable.renderItems(fulls);
    incrementalTable.renderItems(incrementals);
  };
}
