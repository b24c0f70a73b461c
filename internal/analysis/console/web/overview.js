import { fetchJson, refreshUntilFinal } from "./api.js";
import { createChart } from "./chart.js";
import { createBadge, createElement, createFreshnessNotices, createHeading, createNotice, createPeriodLinks, updateChildren } from "./dom.js";
import { formatMilliseconds, formatNumber } from "./format.js";

/** @type {Chart[]} */
const charts = [
  { title: "Live sessions", style: "gauge", series: [
    { key: "fewest_live_sessions", label: "fewest", color: "violet" },
    { key: "live_sessions", label: "most", color: "blue" }] },
  { title: "Load", style: "rate", series: [
    { key: "sessions", label: "connections", color: "blue" },
    { key: "logins", label: "login attempts", color: "amber" },
    { key: "commands", label: "commands", color: "violet" }] },
  { title: "Nodes", style: "gauge", series: [
    { key: "nodes_up", label: "fewest up", color: "green" },
    { key: "nodes_down", label: "most not up", color: "red" }] },
  { title: "Handoffs", style: "count", series: [
    { key: "handoffs_committed", label: "committed", color: "green" },
    { key: "handoffs_aborted", label: "aborted", color: "red" }] },
  { title: "Handoff stall (ms)", style: "gauge", series: [
    { key: "stall_p99_ms", label: "p99", color: "amber" },
    { key: "stall_p50_ms", label: "median", color: "blue" }] },
  { title: "Left within 2 s of a handoff", style: "count", series: [{ key: "handoff_departures", label: "sessions", color: "amber" }] },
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
  const { handoffs_within_20ms = 0, handoff_departures = 0 } = totals;
  /** @param {number} count */
  const formatShare = (count) => formatNumber(handoffCount ? Math.floor(1000 * count / handoffCount) / 10 : undefined, "%");
  return createElement("div", { class: "figures" },
    createFigure("Live sessions", formatNumber(nodes.reduce((sum, node) => sum + node.session_count, 0)), `${formatNumber(sessions)} in this period`),
    createFigure("Handoffs committed", formatShare(handoffs_committed), `${handoffs_committed} of ${handoffCount} escalated sessions`),
    createFigure("Handoffs within 20 ms", formatShare(handoffs_within_20ms), `${handoffs_within_20ms} of ${handoffCount} escalated sessions`),
    createFigure("Left after a handoff", formatNumber(handoff_departures), `${formatShare(handoff_departures)} within 2 s`),
    createFigure("Handoff stall, p99", formatMilliseconds(totals.stall_p99_ms), `median ${formatMilliseconds(totals.stall_p50_ms)}`),
    createFigure("Votes", formatNumber(votes_clean + votes_giveaway + votes_fallback), `${formatNumber(votes_giveaway)} caught a giveaway`),
    createFigure("Egress blocked", formatNumber(egress_blocked), `${formatNumber(egress_sinkholed)} sinkholed`));
}

const maxListedNodeCount = 8;

/** @param {Health} health */
export function createServiceBanner({ service, nodes = [] }) {
  // A node that is down is usually why others are not ready.
  const faulty = nodes.filter(({ state }) => state !== "up").sort((a, b) => Number(b.state === "down") - Number(a.state === "down"));
  const lines = faulty.slice(0, maxListedNodeCount).map(({ role, name, state, failure }) =>
    createElement("li", {}, createElement("strong", {}, name), ` (${role}) is ${state}`, failure ? createElement("span", { class: "muted" }, `: ${failure}`) : ""));
  const others = faulty.slice(maxListedNodeCount);
  if (others.length) lines.push(createElement("li", {}, `${others.length} more: ${others.map(({ name }) => name).join(", ")}`));
  return createElement("section", { class: "card service", "data-state": service.state, role: "status" },
    createElement("h2", {}, service.headline), service.causes ? createElement("p", {}, service.causes.join(" ")) : "", lines.length ? createElement("ul", {}, ...lines) : "");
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
  const [banner, notices] = [createElement("div"), createElement("div")];
  const content = createElement("div", { class: "stack" });
  root.append(createHeading("Overview", createPeriodLinks("overview", period)), banner, notices, content);
  await refreshUntilFinal(signal, async () => {
    /** @type {Overview} */
    const { statistics, health, freshness } = await fetchJson(`overview?period=${encodeURIComponent(period)}`, signal);
    updateChildren(notices, ...createFreshnessNotices(freshness), createNotice(health.failure));
    updateChildren(banner, createServiceBanner(health));
    updateChildren(content,
      createFigures(statistics.total.values, health.nodes ?? []),
      createElement("div", { class: "charts" }, ...charts.map((chart) => createChart(chart, statistics)), createNodeList(health.nodes ?? [])));
    return false;
  }, (error) => {
    updateChildren(banner, createServiceBanner({ service: { state: "unknown", headline: "The state is unknown, and the figures are old" } }));
    updateChildren(notices, createNotice(error));
  });
}
