export class UnauthorizedError extends Error {}

export const refreshIntervalMs = 2000;

/** @param {number} durationMs */
export function sleep(durationMs) {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** @param {string} token */
export function saveToken(token) {
  localStorage.setItem("token", token);
}

/** @param {string} path @param {AbortSignal} signal */
export async function callApi(path, signal, method = "GET") {
  const response = await fetch(`api/v1/${path}`, { method, signal, headers: { Authorization: `Bearer ${localStorage.getItem("token")}` } });
  if (response.status === 401) throw new UnauthorizedError(await response.text());
  if (!response.ok) throw new Error(await response.text());
  return response;
}

/**
 * @template T
 * @param {string} path
 * @param {AbortSignal} signal
 * @returns {Promise<T>}
 */
export async function fetchJson(path, signal) {
  return (await callApi(path, signal)).json();
}
