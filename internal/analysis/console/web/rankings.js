import { fetchJson, isCurrent, refreshUntilFinal } from "./api.js";
import { createElement, createFreshnessNotices, createHeading, createNotice, createTimestamp, updateChildren } from "./dom.js";
import { copyCriteria, createFilterForm } from "./filters.js";
import { formatNumber } from "./format.js";

const titles = {
  source: "Sources", user: "User names", password: "Passwords", target: "Targets", command: "Commands", "upload-hash": "Uploaded files",
  url: "URLs", hassh: "SSH clients (HASSH)", ja4: "TLS clients (JA4)", rule: "Rules", persona: "Personas", visit: "Visits", asn: "Networks", country: "Countries",
};
// Each call has its own connection to the index, and searches need some too.
const concurrentCallCount = 6;
const slowFields = ["visit", "password", "asn", "country", "source", "command"];

/** @param {URLSearchParams} criteria @param {Ranking} ranking */
function createRankingList(criteria, { session_count: totalCount, values, freshness, hint }) {
  if (hint) return createElement("p", { class: "empty" }, hint);
  if (!values.length) return createElement("p", { class: "empty" }, isCurrent(freshness) ? "No matching session has one." : "Not known yet.");
  return createElement("ol", { class: "ranking" }, ...values.map(({ criterion, value, label, session_count }) => {
    const narrowed = copyCriteria(criteria);
    if (!narrowed.getAll(criterion).includes(value)) narrowed.append(criterion, value);
    return createElement("li", {},
      createElement("a", { href: `#/sessions?${narrowed}` }, value ? createElement("code", { title: value }, value) : createElement("em", {}, "empty"), label ? ` ${label}` : ""),
      createElement("span", { title: `${session_count} of ${totalCount} sessions` }, formatNumber(session_count)),
      createElement("progress", { value: session_count, max: values[0]?.session_count ?? 1 }),
      createElement("a", { href: `#/top?${new URLSearchParams([...criteria, ["exclude", `${criterion}=${value}`]])}`, class: "exclusion", title: "Exclude these sessions", "aria-label": "Exclude" }));
  }));
}

/** @param {Route} route */
export async function showRankings({ root, query, signal }) {
  const criteria = copyCriteria(query);
  const notices = createElement("div");
  const cards = Object.entries(titles).map(([field, title]) => ({ field, title, list: createElement("div", {}, createElement("p", { class: "empty" }, "Counting…")) }));
  const grid = createElement("div", { class: "charts" }, ...cards.map(({ title, list }) =>
    createElement("section", { class: "card stack" }, createElement("h2", {}, title, createElement("span", { class: "muted" }, " by sessions")), list)));
  root.append(createHeading("Top values", createElement("a", { href: `#/sessions?${criteria}` }, "These sessions →")), createFilterForm("top", criteria), notices, grid);
  const refreshCards = async () => {
    /** @type {Freshness} */
    let worst = {};
    const remaining = [...cards].sort((a, b) => Number(slowFields.includes(b.field)) - Number(slowFields.includes(a.field))).values();
    await Promise.all(Array.from({ length: concurrentCallCount }, async () => {
      for (const { field, list } of remaining) {
        /** @type {Ranking} */
        const ranking = await fetchJson(`top/${field}?${criteria}`, signal);
        if (!isCurrent(ranking.freshness)) worst = ranking.freshness;
        updateChildren(notices, ...createFreshnessNotices(worst));
        updateChildren(list, createRankingList(criteria, ranking));
      }
    }));
    return isCurrent(worst);
  };
  await refreshUntilFinal(signal, refreshCards, (error) => updateChildren(notices, createNotice(error))).catch((error) => {
    grid.remove();
    throw error;
  });
  root.append(createTimestamp());
}
