import { PAGE_VERSION } from "./version.js";

const TOKEN_KEY = "nerova-token";
const RELOAD_TIME_KEY = "nerova-reload-time";
// Nodes of different releases behind one address must not cause a loop of reloads.
const MIN_RELOAD_INTERVAL_MS = 10_000;
const REQUEST_TIMEOUT_MS = 8000;

export class AuthenticationError extends Error {}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);

export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

export async function fetchJSON(endpoint, parameters = {}) {
  const response = await fetch(`dashboard/api/${endpoint}?${new URLSearchParams({ ...parameters, page: PAGE_VERSION })}`, {
    headers: getToken() ? { Authorization: `Bearer ${getToken()}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(throwConnectionError);
  if (response.ok) return response.json().catch(throwConnectionError);
  const { message } = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
  throw response.status === 401 ? new AuthenticationError(message) : new Error(message);
}

function throwConnectionError(cause) {
  throw new Error(cause.name === "TimeoutError" ? `no response from the node within ${REQUEST_TIMEOUT_MS / 1000} s` : "the connection to the node failed", { cause });
}

/** Reloads the page if the node serves other scripts, because these could misreport its data. */
export async function fetchCompatibleJSON(endpoint, parameters) {
  const body = await fetchJSON(endpoint, parameters);
  if (body.page_version === PAGE_VERSION) return body;
  if (Math.abs(Date.now() - sessionStorage.getItem(RELOAD_TIME_KEY)) > MIN_RELOAD_INTERVAL_MS) {
    sessionStorage.setItem(RELOAD_TIME_KEY, Date.now());
    location.reload();
  }
  throw new Error("the node now runs another release, so this page reloads");
}
