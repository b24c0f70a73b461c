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
 * Returns the address of view for the sessions that query selects and that have some further values.
 * @param {string} view @param {URLSearchParams} query @param {Record<string, string>} addedCriteria
 */
export function createNarrowedAddress(view, query, addedCriteria) {
  const criteria = [...copyCriteria(query)].filter(([name, value]) => addedCriteria[name] !== value && !listingFields.some((field) => field.name === name));
  return `#/${view}?${new URLSearchParams([...criteria, ...Object.entries(addedCriteria)])}`;
}

/** @param {string} view @param {string} noun @param {URLSearchParams} query @param {Listing<unknown>} listing */
function createPager(view, noun, query, { total_count, page_size }) {
  const offset = Number(query.get("offset"));
  const end = Math.min(offset + page_size, total_count);
  /** @param {string} label @param {string} rel @param {number} start */
  const createLink = (label, rel, start) =>
    createElement("a", { href: `#/${view}?${new URLSearchParams([...copyCriteria(query), ["offset", String(start)]])}`, rel }, label);
  const range = offset < end && end - offset < total_count ? `${(offset + 1).toLocaleString("en")} to ${end.toLocaleString("en")} of ` : "";
  return createElement("div", { class: "pager" }, createElement("span", {}, range + formatCount(total_count, noun)),
    offset ? createLink("← Previous", "prev", Math.max(Math.min(offset, total_count) - page_size, 0)) : "",
    end < total_count ? createLink("Next →", "next", end) : "");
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
    const listing = await fetchJson(`${view}?${query}`, signal);
    const { rows, total_count, page_size, freshness } = listing;
    updateChildren(notices, ...createFreshnessNotices(freshness));
    if (total_count) {
      updateChildren(content, createPager(view, noun, query, listing), createRows(rows, route, actionNotices), total_count > page_size ? createPager(view, noun, query, listing) : "");
    } else {
      updateChildren(content, createElement("p", { class: "card empty" }, isCurrent(freshness) ? `No ${noun} matches.` : "Not known yet."));
    }
    return false;
  }, (error) => updateChildren(notices, createNotice(error)));
}
