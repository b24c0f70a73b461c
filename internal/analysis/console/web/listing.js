// What the pages of campaigns and of payloads share.

import { fetchJson, isCurrent, refreshUntilFinal } from "./api.js";
import { createElement, createFreshnessNotices, createHeading, createNotice, updateChildren } from "./dom.js";
import { copyCriteria, createFilterForm } from "./filters.js";
import { formatCount } from "./format.js";

/** @type {FilterField[]} */
const listingFields = [
  { name: "new", label: "First seen since", hint: "24h, 7d or a date" },
  { name: "order", label: "Order", choices: ["rarest", "largest", "newest"], emptyLabel: "default" },
];

/**
 * Returns the address of the sessions that query selects and that have a further value.
 * @param {URLSearchParams} query @param {string} criterion @param {string} value
 */
export function createSessionsAddress(query, criterion, value) {
  const criteria = [...copyCriteria(query)].filter(([name]) => name !== criterion && !listingFields.some((field) => field.name === name));
  return `#/sessions?${new URLSearchParams([...criteria, [criterion, value]])}`;
}

/**
 * @template Row
 * @param {Route} route
 * @param {{view: string, title: string, noun: string, description: string, createRows: (rows: Row[], route: Route, notices: HTMLElement) => HTMLElement}} kind
 */
export async function showListing(route, { view, title, noun, description, createRows }) {
  const { root, query, signal } = route;
  const [notices, actionNotices, content] = [createElement("div"), createElement("div", { class: "action-notices" }), createElement("div", { class: "stack" })];
  root.append(createHeading(title), createElement("p", { class: "muted" }, description), createFilterForm(view, query, listingFields), actionNotices, notices, content);
  await refreshUntilFinal(signal, async () => {
    /** @type {Listing<Row>} */
    const { rows, total_count, freshness } = await fetchJson(`${view}?${query}`, signal);
    updateChildren(notices, ...createFreshnessNotices(freshness));
    const count = createElement("div", { class: "pager" }, createElement("span", {}, `${rows.length < total_count ? `The first ${rows.length} of ` : ""}${formatCount(total_count, noun)}`));
    if (rows.length) updateChildren(content, count, createRows(rows, route, actionNotices));
    else updateChildren(content, isCurrent(freshness) ? createElement("p", { class: "card empty" }, `No ${noun} matches.`) : "");
    return isCurrent(freshness);
  }, (error) => updateChildren(notices, createNotice(error)));
}
