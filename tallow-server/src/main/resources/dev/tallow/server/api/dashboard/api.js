const TOKEN_KEY = 'tallow-token';
const READ_TIMEOUT_MILLIS = 30e3;
const CHANGE_TIMEOUT_MILLIS = 300e3;

export function hasToken() {
  return sessionStorage.getItem(TOKEN_KEY) != null;
}

export function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, encodeURIComponent(token.trim()));
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
}

async function sendRequest(path, options, timeoutMillis) {
  const response = await fetch(`v1/${path}`, {
    ...options,
    headers: { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`, 'Content-Type': 'application/json' },
    signal: AbortSignal.timeout(timeoutMillis),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), { status: response.status });
  return body;
}

export function fetchJson(path, query = {}) {
  return sendRequest(`${path}?${new URLSearchParams(query)}`, {}, READ_TIMEOUT_MILLIS);
}

/** As `fetchJson`, but resolves to null after a failure, for a part of the page that can be shown as unknown. */
export function fetchOptionalJson(path, query) {
  return fetchJson(path, query).catch(() => null);
}

export function postJson(path, body) {
  return sendRequest(path, { method: 'POST', body: JSON.stringify(body) }, CHANGE_TIMEOUT_MILLIS);
}

export function getTenantPath(tenant) {
  return `tenants/${encodeURIComponent(tenant.id ?? tenant.name)}`;
}
