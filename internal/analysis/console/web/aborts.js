import { fetchJson, isCurrent, refreshUntilFinal } from "./api.js";
import { createBadge, createDiff, createElement, createFreshnessNotices, createHeading, createNotice, createPeriodLinks, createTimestamp, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";

/** @param {AbortGroup} group @param {number} totalCount */
function createGroup(group, totalCount) {
  return createElement("section", { class: "card abort" },
    createElement("div", { class: "figure" },
      createElement("strong", {}, String(group.session_count)),
      createElement("span", { class: "muted" }, `${Math.round(100 * group.session_count / totalCount)}% of listed aborts`),
      createElement("progress", { value: group.session_count, max: totalCount })),
    createElement("div", { class: "stack" },
      createElement("div", { class: "badges" },
        createBadge("aborted", group.cause),
        createElement("h2", {}, group.program),
        createElement("span", { class: "muted" }, `${group.protocol}, persona ${group.persona}`),
        createElement("a", { href: `#/sessions/${group.session}?show=handoff_abort` }, `Newest, ${formatTime(group.time)} →`)),
      group.detail && createElement("p", { class: "muted" }, group.detail),
      group.command && createElement("pre", {}, `> ${group.command}`),
      group.diff && createDiff(group.diff)));
}

/** @param {Route} route */
export async function showAborts({ root, query, signal }) {
  const period = query.get("period") ?? "24h";
  root.append(
    createHeading("Aborted handoffs", createPeriodLinks("aborts", period)),
    createElement("p", { class: "muted" },
      "Escalated sessions that stayed on a cheap decoy, by cause and program. In a diff, − is what the attacker saw and + is the full machine's reply."));
  const [notices, content] = [createElement("div"), createElement("div", { class: "stack" })];
  root.append(notices, content);
  await refreshUntilFinal(signal, async () => {
    /** @type {{groups: AbortGroup[], freshness: Freshness}} */
    const { groups, freshness } = await fetchJson(`aborts?period=${encodeURIComponent(period)}`, signal);
    const totalCount = groups.reduce((sum, group) => sum + group.session_count, 0);
    updateChildren(notices, ...createFreshnessNotices(freshness));
    updateChildren(content, ...groups.map((group) => createGroup(group, totalCount)),
      !totalCount && isCurrent(freshness) ? createElement("p", { class: "card empty" }, "No handoff was aborted in this period.") : "");
    return isCurrent(freshness);
  }, (error) => updateChildren(notices, createNotice(error)));
  root.append(createTimestamp());
}
