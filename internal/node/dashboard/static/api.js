const TOKEN_KEY = "nerova-token";
const REQUEST_TIMEOUT_MS = 8000;

export class AuthenticationError extends Error {}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);

export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

export async function fetchJSON(endpoint, parameters = {}) {
  const response = await fetch(`dashboard/api/${endpoint}?${new URLSearchParams(parameters)}`, {
    headers: getToken() ? { Authorization: `Bearer ${getToken()}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return response.json();
  const { message } = await response.json().catch(() => ({ message: `HTTP status ${response.status}` }));
  throw response.status === 401 ? new AuthenticationError(message) : new Error(message);
}
