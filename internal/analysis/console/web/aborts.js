import { fetchJson } from "./api.js";
import { createBadge, createDiff, createElement, createHeading, createPeriodLinks } from "./dom.js";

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
        createElement("a", { href: `#/sessions/${group.session}` }, "Newest session →")),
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
  /** @type {AbortGroup[]} */
  const groups = await fetchJson(`aborts?period=${encodeURIComponent(period)}`, signal);
  const totalCount = groups.reduce((sum, group) => sum + group.session_count, 0);
  root.append(...groups.map((group) => createGroup(group, totalCount)));
  if (!totalCount) root.append(createElement("p", { class: "card empty" }, "No handoff was aborted in this period."));
}
