import { createElement, getElement, renderTable, requestRefresh, setAttributes } from './dom.js';
import { formatDuration, formatLabel, formatSize } from './format.js';

const FIRST_PAGE_SIZE = 10;

export function createBadge(state) {
  return createElement('span', `badge ${state}`, formatLabel(state));
}

export function createTenantLink(name) {
  return setAttributes(createElement('a', '', ...name.split(/(?<=_)/).flatMap((part) => [part, createElement('wbr')])),
    { href: `#${new URLSearchParams({ tenant: name })}` });
}

/** Describes a job that has done `fraction` of its work; `job` has a rate and an ETA, or is null if they are unknown. */
export function createProgress(fraction, job) {
  const remaining = job?.eta_seconds == null ? 'time left unknown' : `${formatDuration(job.eta_seconds)} left`;
  return [setAttributes(createElement('progress', ''), { value: fraction, 'aria-label': 'Progress' }),
    `${Math.floor(fraction * 100)}%, ${job?.bytes_per_second ? `${formatSize(job.bytes_per_second)}/s, ` : ''}${remaining}`];
}

export function missesTarget(tenant) {
  return tenant.recovery_point_age_seconds > tenant.target_seconds;
}

export function getStandbyLagSeconds(tenant, status) {
  // A promoted tenant's sync point is that of its promotion, and it has no standby.
  if (tenant.promoted) return null;
  return tenant.sync_point && Math.max(0, Date.parse(status.time) - Date.parse(tenant.sync_point)) / 1000;
}

/** A table of the newest items of a list, with a button that shows more of them. */
export class NewestItemsTable {
  constructor(id, columns) {
    this.id = id;
    this.columns = columns;
    this.limit = FIRST_PAGE_SIZE;
    getElement(`more-${id}`).addEventListener('click', () => {
      this.limit *= 5;
      requestRefresh();
    });
    window.addEventListener('hashchange', () => (this.limit = FIRST_PAGE_SIZE));
  }

  /** Renders `items`, which are oldest first. */
  renderItems(items) {
    renderTable(this.id, this.columns, items && [...items].reverse(), `No ${this.id}.`);
    getElement(`more-${this.id}`).hidden = !items || items.length < this.limit;
  }
}
