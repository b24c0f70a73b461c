import { fetchJson, refreshIntervalMs, sleep, UnauthorizedError } from "./api.js";
import { createChart } from "./chart.js";
import { createBadge, createElement, createHeading, createLagNotice, createNotice, createPeriodLinks } from "./dom.js";
import { formatNumber } from "./format.js";

/** @type {Chart[]} */
const charts = [
  { title: "Live sessions", style: "gauge", series: [{ key: "live_sessions", label: "on all proxies", color: "blue" }] },
  { title: "Load", style: "rate", series: [
    { key: "sessions", label: "connections", color: "blue" },
    { key: "logins", label: "login attempts", color: "amber" },
    { key: "commands", label: "commands", color: "violet" }] },
  { title: "Nodes", style: "gauge", series: [
    { key: "nodes_up", label: "up", color: "green" },
    { key: "nodes_down", label: "not up", color: "red" }] },
  { title: "Handoffs", style: "count", series: [
    { key: "handoffs_committed", label: "committed", color: "green" },
    { key: "handoffs_aborted", label: "aborted", color: "red" }] },
  { title: "Handoff stall (ms)", style: "gauge", series: [
    { key: "stall_p99_ms", label: "p99", color: "amber" },
    { key: "stall_p50_ms", label: "median", color: "blue" }] },
  { title: "Votes", style: "count", series: [
    { key: "votes_clean", label: "clean", color: "violet" },
    { key: "votes_giveaway", label: "giveaway caught", color: "amber" },
    { key: "votes_fallback", label: "fallback", color: "red" }] },
  { title: "Egress attempts", style: "count", series: [
    { key: "egress_blocked", label: "blocked", color: "red" },
    { key: "egress_sinkholed", label: "sinkholed", color: "blue" }] },
];

/** @param {string} label @param {string} value @param {string} detail */
function createFigure(label, value, detail) {
  return createElement("section", { class: "card figure" },
    createElement("h2", {}, label), createElement("strong", {}, value), createElement("span", { class: "muted" }, detail));
}

/** @param {Record<string, number>} totals @param {ClusterNode[]} nodes */
function createFigures(totals, nodes) {
  const { sessions = 0, handoffs_committed = 0, handoffs_aborted = 0, egress_blocked = 0, egress_sinkholed = 0 } = totals;
  const { votes_clean = 0, votes_giveaway = 0, votes_fallback = 0 } = totals;
  const handoffCount = handoffs_committed + handoffs_aborted;
  const percentage = handoffCount ? Math.floor(1000 * handoffs_committed / handoffCount) / 10 : undefined;
  return createElement("div", { class: "figures" },
    createFigure("Live sessions", formatNumber(nodes.reduce((sum, node) => sum + node.session_count, 0)), `${formatNumber(sessions)} started in this period`),
    createFigure("Handoffs committed", formatNumber(percentage, "%"), `${handoffs_committed} of ${handoffCount} escalated sessions`),
    createFigure("Handoff stall, p99", formatNumber(totals.stall_p99_ms, " ms"), `median ${formatNumber(totals.stall_p50_ms, " ms")}`),
    createFigure("Votes", formatNumber(votes_clean + votes_giveaway + votes_fallback), `${formatNumber(votes_giveaway)} caught a giveaway`),
    createFigure("Egress blocked", formatNumber(egress_blocked), `${formatNumber(egress_sinkholed)} sinkholed`));
}

/** @param {ClusterNode[]} nodes */
function createNodeList(nodes) {
  const groups = [...new Set(nodes.map((node) => node.role))].map((role) => {
    const badges = nodes.filter((node) => node.role === role).map(({ name, state, session_count }) => {
      if (state !== "up") return createBadge(state, `${name} · ${state}`);
      return createBadge(state, role === "proxy" ? `${name} · ${session_count} live` : name);
    });
    return createElement("div", {}, createElement("dt", {}, role), createElement("dd", { class: "badges" }, ...badges));
  });
  return createElement("dl", { class: "card facts" }, ...groups);
}

/** @param {Route} route */
export async function showOverview({ root, query, signal }) {
  const period = query.get("period") ?? "5m";
  const notices = createElement("div");
  const content = createElement("div", { class: "stack" });
  root.append(createHeading("Overview", createPeriodLinks("overview", period)), notices, content);
  while (!signal.aborted) {
    try {
      /** @type {Overview} */
      const { statistics, health, freshness } = await fetchJson(`overview?period=${encodeURIComponent(period)}`, signal);
      notices.replaceChildren(createNotice(freshness.failure), createLagNotice(freshness), createNotice(health.failure));
      content.replaceChildren(
        createFigures(statistics.total.values, health.nodes ?? []),
        createElement("div", { class: "charts" }, ...charts.map((chart) => createChart(chart, statistics)), createNodeList(health.nodes ?? [])));
    } catch (error) {
      if (error instanceof UnauthorizedError) throw error;
      notices.replaceChildren(createNotice(error));
    }
    await sleep(refreshIntervalMs);
  }
}
