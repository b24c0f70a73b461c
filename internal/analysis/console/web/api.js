import { createElement } from "./dom.js";

export class UnauthorizedError extends Error {}

/** A mistake in the parameters of a call, which another attempt would repeat. */
class RequestError extends Error {}

const refreshIntervalMs = 2000;
const maxRefreshIntervalMs = 30_000;
// A refresh can read a whole session, so the pause is this multiple of its duration.
const refreshCostFactor = 5;

export function hasToken() {
  return localStorage.getItem("token") !== null;
}

/**
 * Stores token for all tabs, unless the console refuses it and they have another.
 * @param {string} token
 */
export async function signIn(token) {
  if (hasToken()) await callApi("aborts", undefined, "GET", token);
  localStorage.setItem("token", token);
}

/** @param {string} path @param {AbortSignal | undefined} signal @param {string | null} body */
export async function callApi(path, signal, method = "GET", token = localStorage.getItem("token"), body = null) {
  const response = await fetch(`api/v1/${path}`, { method, body, signal: signal ?? null, headers: { Authorization: `Bearer ${token}` } });
  if (response.status === 401) throw new UnauthorizedError(await response.text());
  if (response.status === 400) throw new RequestError(await response.text());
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

/**
 * Passes each JSON line of the answer to visit as it arrives.
 * @template T
 * @param {string} path @param {string} body @param {AbortSignal} signal @param {(line: T) => void} visit
 */
export async function postForLines(path, body, signal, visit) {
  const reader = (await callApi(path, signal, "POST", undefined, body)).body?.pipeThrough(new TextDecoderStream()).getReader();
  let pending = "";
  for (let part = await reader?.read(); part && !part.done; part = await reader?.read()) {
    const lines = (pending + part.value).split("\n");
    pending = lines.pop() ?? "";
    for (const line of lines) visit(JSON.parse(line));
  }
}

/**
 * Calls refresh until it returns true or signal aborts. After a failure it reports the error and tries again.
 * @param {AbortSignal} signal
 * @param {() => Promise<boolean>} refresh
 * @param {(error: unknown) => void} reportError
 */
export async function refreshUntilFinal(signal, refresh, reportError) {
  while (!signal.aborted) {
    let pauseMs = refreshIntervalMs;
    try {
      const startTime = performance.now();
      const isFinal = await refresh();
      if (isFinal) return;
      pauseMs = Math.max(pauseMs, Math.min(refreshCostFactor * (performance.now() - startTime), maxRefreshIntervalMs));
    } catch (error) {
      if (error instanceof UnauthorizedError || error instanceof RequestError) throw error;
      reportError(error instanceof TypeError ? "The console does not answer. Retrying…" : error);
    }
    await new Promise((resolve) => setTimeout(resolve, pauseMs));
  }
}

/** @param {Freshness} freshness */
export function isCurrent({ failure, warning }) {
  return !failure && !warning;
}

/** @param {string} path @param {string} fileName @param {AbortSignal} signal */
export async function downloadFile(path, fileName, signal) {
  const href = URL.createObjectURL(await (await callApi(path, signal)).blob());
  createElement("a", { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}
