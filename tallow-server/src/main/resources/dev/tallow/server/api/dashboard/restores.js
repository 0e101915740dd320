import { postJson } from './api.js';
import { createBadge, createProgress } from './components.js';
import { addButtonListener, createButton, createElement, getElement, renderTable, requestRefresh, setChildren } from './dom.js';
import { addTimeZone, formatCut, formatLabel } from './format.js';

const form = getElement('restore-form');
let tenantId;
/** The server selects the history of a name by the restore point, and restores an id as it is. */
let selectedTenant;

/** The server's messages name options of the command line, which the form has under another name or lacks. */
function adaptMessage(message) {
  return message.replace('add --allow-suspect', 'select "Accept a suspect cut"')
    .replace(', or pass --allow-other-tenant', '').replace('; --keep-ttl keeps it', '');
}

// A job with a clone has no row count.
function describeTables(job) {
  const clones = (job.paths ?? []).filter((path) => path.method === 'clone').map((path) => path.table);
  return clones.length > 0 ? `${job.tables.join(', ')}; cloned from the standby: ${clones.join(', ')}`
    : `${job.row_count.toLocaleString('en')} rows in ${job.tables.join(', ') || 'no table'}`;
}

function describeOutcome(job) {
  const outcome = job.state === 'running' ? createProgress(job.progress, job)
    : job.state === 'complete' ? [describeTables(job)] : [];
  return [...outcome, ...[job.error, ...job.warnings].filter((text) => text).map((text) => createElement('div', 'cause', adaptMessage(text)))];
}

function createJobButton(job) {
  if (job.state === 'running') return createButton('Cancel', 'cancel', job.id);
  return job.state === 'failed' ? createButton('Resume', 'resume', job.id) : '';
}

export function canRestore(session) {
  return session.role !== 'viewer';
}

/** Renders the form and the `jobs` of `tenant`, which `nameOrId` selected. */
export function renderRestores(tenant, nameOrId, jobs, timeline, session) {
  selectedTenant = nameOrId;
  if (tenantId !== (tenant.id ?? tenant.name)) {
    tenantId = tenant.id ?? tenant.name;
    form.reset();
    selectPoint('latest', '');
    setChildren('restore-error');
  }
  form.hidden = !canRestore(session);
  getElement('restore-site').hidden = session.role !== 'operator';
  getElement('restore-suspect').hidden = !timeline?.gaps.some((gap) => gap.label === 'suspect');
  renderTable('restores', [
    ['Id', 'code', (job) => job.id],
    ['State', '', (job) => createBadge(job.state)],
    ['Cut', 'code cut', (job) => formatCut(job.cut)],
    ['Site', '', (job) => job.site && formatLabel(job.site)],
    ['Namespace', '', (job) => job.namespace],
    ['Result', '', describeOutcome],
    ['', 'action', (job) => canRestore(session) && createJobButton(job)],
  ], jobs && [...jobs].reverse(), 'No restores.');
}

function selectPoint(point, value) {
  form.elements.point.value = point;
  form.elements.value.value = value;
  form.elements.value.disabled = point === 'latest';
  form.elements.value.placeholder = point === 'time' ? '2026-03-01T12:00:00Z or -15m' : '';
  getElement('restore-value-label').hidden = point === 'latest';
  setChildren('restore-value-name', point === 'time' ? 'Time' : 'Backup id');
}

async function sendChange(path, body, onSuccess) {
  const senderId = tenantId;
  setChildren('restore-error');
  try {
    await postJson(path, body);
    if (tenantId === senderId) onSuccess?.();
  } catch (error) {
    const message = error.status ? adaptMessage(error.message) : 'The server did not answer. Check the list below before you try again.';
    if (tenantId === senderId) setChildren('restore-error', message);
  }
  requestRefresh();
}

form.elements.point.addEventListener('change', () => selectPoint(form.elements.point.value, ''));
form.addEventListener('submit', async (event) => {
  event.preventDefault();
  const { point, value, namespace, table, site, suspect } = form.elements;
  getElement('start-restore').disabled = true;
  await sendChange('restores', {
    tenant: selectedTenant,
    [point.value]: point.value === 'latest' || addTimeZone(value.value.trim()),
    to_namespace: namespace.value.trim(),
    table: table.value.trim() || null,
    site: site.value,
    allow_suspect: suspect.checked,
  }, () => {
    namespace.value = ''; // The field is required, so a repeated click starts no second job.
    site.value = 'remote';
  });
  getElement('start-restore').disabled = false;
});
for (const point of ['backup', 'time']) {
  addButtonListener(point, (value) => {
    selectPoint(point, value);
    form.elements.namespace.focus();
  });
}
for (const action of ['cancel', 'resume']) {
  addButtonListener(action, (id) => sendChange(`restores/${encodeURIComponent(id)}/${action}`, {}));
}
