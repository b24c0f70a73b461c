import { fetchJson, UnauthorizedError } from "./api.js";
import { createElement, createHeading, createNotice } from "./dom.js";
import { createFilterForm } from "./filters.js";
import { formatNumber } from "./format.js";

const titles = { source: "Sources", user: "User names", password: "Passwords", target: "Targets", command: "Commands", "file-hash": "Uploaded files" };

/** @param {string} field @param {URLSearchParams} query @param {Ranking} ranking */
function createRankingList(field, query, { session_count: totalCount, values }) {
  if (!values.length) return createElement("p", { class: "empty" }, "No matching session has one.");
  return createElement("ol", { class: "ranking" }, ...values.map(({ value, session_count, is_searchable }) => {
    const narrowed = new URLSearchParams(query);
    narrowed.set(field, value);
    const text = value ? createElement("code", { title: value }, value) : createElement("em", {}, "empty");
    return createElement("li", {},
      is_searchable ? createElement("a", { href: `#/sessions?${narrowed}` }, text) : text,
      createElement("span", { title: `${session_count} of ${totalCount} sessions` }, formatNumber(session_count)),
      createElement("progress", { value: session_count, max: values[0]?.session_count ?? 1 }));
  }));
}

/** @param {Route} route */
export async function showRankings({ root, query, signal }) {
  if (!query.toString()) query.set("since", "1h");
  const cards = createElement("div", { class: "charts" });
  root.append(createHeading("Top values", createElement("a", { href: `#/sessions?${query}` }, "These sessions →")), createFilterForm("top", query), cards);
  // One request at a time leaves the index's other connections to searches.
  for (const [field, title] of Object.entries(titles)) {
    const placeholder = createElement("p", { class: "empty" }, "Counting…");
    cards.append(createElement("section", { class: "card stack" },
      createElement("h2", {}, title, createElement("span", { class: "muted" }, " by sessions")), placeholder));
    try {
      placeholder.replaceWith(createRankingList(field, query, await fetchJson(`top/${field}?${query}`, signal)));
    } catch (error) {
      if (error instanceof UnauthorizedError) throw error;
      cards.replaceWith(createNotice(error));
      return;
    }
  }
}
