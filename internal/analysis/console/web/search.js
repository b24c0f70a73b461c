import { fetchJson } from "./api.js";
import { createBadge, createElement, createHeading, createLagNotice, createNotice } from "./dom.js";
import { createFilterForm } from "./filters.js";
import { formatDuration, formatTime, removePort } from "./format.js";

/** @param {Summary} summary */
function createRow(summary) {
  const cells = [
    createElement("a", { href: `#/sessions/${summary.id}` }, formatTime(summary.start_time)),
    summary.end_time ? formatDuration(summary) : createBadge("open"),
    summary.protocol,
    removePort(summary.source),
    summary.target,
    summary.user ?? "",
    summary.handoff === "none" ? "" : createBadge(summary.handoff),
    String(summary.command_count ?? ""),
    createElement("code", {}, summary.first_command ?? ""),
  ];
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/** @param {Route} route */
export async function showSearch({ root, query, signal }) {
  root.append(createHeading("Sessions", createElement("a", { href: `#/top?${query}` }, "Top values →")), createFilterForm("sessions", query));
  /** @type {SearchResult} */
  const { sessions, has_more, freshness } = await fetchJson(`sessions?${query}`, signal);
  root.append(createNotice(freshness.failure), createLagNotice(freshness));
  const last = sessions.at(-1);
  if (!last) {
    root.append(createElement("p", { class: "card empty" }, "No session matches."));
    return;
  }
  const headers = ["Start", "Duration", "Protocol", "Source", "Target", "User", "Handoff", "Commands", "First command"];
  root.append(createElement("div", { class: "card results" }, createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...headers.map((header) => createElement("th", {}, header)))),
    createElement("tbody", {}, ...sessions.map(createRow)))));
  if (has_more) {
    query.set("after", last.id);
    root.append(createElement("a", { href: `#/sessions?${query}` }, "Older sessions →"));
  }
}
