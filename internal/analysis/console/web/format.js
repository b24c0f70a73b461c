const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number | undefined} value */
export function formatNumber(value, unit = "") {
  return value === undefined ? "–" : compactFormat.format(value) + unit;
}

/** @param {number | undefined} milliseconds */
export function formatMilliseconds(milliseconds) {
  return milliseconds === undefined || milliseconds < 999.5 ? formatNumber(milliseconds, " ms") : `${(milliseconds / 1000).toFixed(1)} s`;
}

/** @param {Summary} summary */
export function formatUser({ user, rejected_user }) {
  return user ?? (rejected_user === undefined ? "" : `${rejected_user} (rejected)`);
}

/** @param {string | number} time An ISO time or Unix milliseconds. */
export function formatTime(time) {
  return new Date(time).toISOString().slice(0, 19).replace("T", " ");
}

/** @param {Summary} summary */
export function formatDuration({ start_time, end_time, proxy_lost }) {
  if (!end_time) return "open";
  if (proxy_lost) return "proxy lost";
  const seconds = (Date.parse(end_time) - Date.parse(start_time)) / 1000;
  return seconds < 120 ? `${seconds.toFixed(1)} s` : `${Math.round(seconds / 60)} min`;
}

/** @param {string} endpoint An address and a port. */
export function removePort(endpoint) {
  return endpoint.replace(/^\[|\]?:\d+$/g, "");
}

/** @param {number} count @param {string} noun */
export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} byteCount */
export function formatSize(byteCount) {
  if (byteCount < 1024) return `${byteCount} B`;
  return byteCount < 2 ** 20 ? `${(byteCount / 1024).toFixed(1)} KiB` : `${(byteCount / 2 ** 20).toFixed(1)} MiB`;
}
