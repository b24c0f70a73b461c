import { fetchJson, isCurrent, refreshUntilFinal } from "./api.js";
import { createBadge, createElement, createFreshnessNotices, createHeading, createNotice, createTable, createTimestamp, updateChildren } from "./dom.js";
import { copyCriteria, createFilterForm } from "./filters.js";
import { formatDuration, formatTime, formatUser, removePort } from "./format.js";

/** @param {Summary} summary */
function createCells(summary) {
  return [
    createElement("a", { href: `#/sessions/${summary.id}` }, formatTime(summary.start_time)),
    summary.end_time ? formatDuration(summary) : createBadge("open"),
    summary.protocol,
    removePort(summary.source),
    summary.target,
    formatUser(summary),
    summary.handoff === "none" ? "" : createElement("a", { href: `#/sessions/${summary.id}?show=handoff_begin` }, createBadge(summary.handoff)),
    createElement("span", {}, `${summary.command_count ?? ""}`, ...summary.typed ? [" ", createBadge("typed")] : []),
    createElement("code", {}, summary.first_command ?? ""),
  ];
}

/** @param {Summary[]} sessions */
export function createSessionTable(sessions) {
  return createTable(["Start", "Duration", "Protocol", "Source", "Target", "User", "Handoff", "Commands", "First command"], sessions.map(createCells));
}

/** @param {URLSearchParams} criteria @param {SearchResult} result */
function createPager(criteria, { sessions, has_more, total_count, newer_count }) {
  const older = new URLSearchParams([...criteria, ["after", sessions.at(-1)?.id ?? ""]]);
  const [first, last, total] = [newer_count + 1, newer_count + sessions.length, total_count].map((count) => count.toLocaleString("en"));
  return createElement("div", { class: "pager" },
    createElement("span", {}, `${first} to ${last} of ${total} ${total_count === 1 ? "session" : "sessions"}`),
    newer_count ? createElement("a", { href: `#/sessions?${criteria}` }, "← Newest sessions") : "",
    has_more ? createElement("a", { href: `#/sessions?${older}`, rel: "next" }, "Older sessions →") : "");
}

/** @param {URLSearchParams} criteria @param {SearchResult} result */
function createResults(criteria, result) {
  if (!result.sessions.length) return isCurrent(result.freshness) ? [createElement("p", { class: "card empty" }, "No session matches.")] : [];
  return [createPager(criteria, result), createSessionTable(result.sessions), result.has_more ? createPager(criteria, result) : ""];
}

/** @param {Route} route */
export async function showSearch({ root, query, signal }) {
  const criteria = copyCriteria(query);
  const [notices, content] = [createElement("div"), createElement("div", { class: "stack" })];
  const links = Object.entries({ campaigns: "Campaigns →", payloads: "Payloads →", top: "Top values →" }).map(([view, label]) => createElement("a", { href: `#/${view}?${criteria}` }, label));
  root.append(createHeading("Sessions", createElement("div", { class: "pager" }, ...links)), createFilterForm("sessions", criteria), notices, content);
  await refreshUntilFinal(signal, async () => {
    /** @type {SearchResult} */
    const result = await fetchJson(`sessions?${query}`, signal);
    updateChildren(notices, ...createFreshnessNotices(result.freshness));
    updateChildren(content, ...createResults(criteria, result));
    return isCurrent(result.freshness) && query.get("state") !== "open" && result.sessions.every(({ end_time }) => end_time);
  }, (error) => updateChildren(notices, createNotice(error)));
  root.append(createTimestamp());
}
