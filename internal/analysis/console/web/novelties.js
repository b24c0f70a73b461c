import { fetchJson, isCurrent, refreshUntilFinal } from "./api.js";
import { createCampaignList } from "./campaigns.js";
import { createElement, createFreshnessNotices, createHeading, createNotice, createPeriodLinks, updateChildren } from "./dom.js";
import { createServiceBanner } from "./overview.js";
import { createPayloadTable } from "./payloads.js";
import { createSessionTable } from "./search.js";

const maxRowCount = 8;

/** @param {HTMLElement} banner @param {AbortSignal} signal */
function followHealth(banner, signal) {
  return refreshUntilFinal(signal, async () => {
    updateChildren(banner, createServiceBanner(await fetchJson("health", signal)));
    return false;
  }, () => updateChildren(banner, createServiceBanner({ service: { state: "unknown", headline: "The state is unknown, and the lists are old" } })));
}

/** @param {string} title @param {string} address @param {{total_count: number, freshness: Freshness}} result @param {HTMLElement} list */
function createSection(title, address, { total_count, freshness }, list) {
  const [scope, absence] = isCurrent(freshness) ? ["All", "None in this period."] : ["At least", "Not known yet."];
  const link = createElement("a", { href: `#/${address}` }, total_count ? `${scope} ${total_count.toLocaleString("en")} →` : "");
  return [createElement("div", { class: "heading" }, createElement("h2", {}, title), link), total_count ? list : createElement("p", { class: "card muted" }, absence)];
}

/** @param {Route} route */
export async function showNovelties(route) {
  const { root, query, signal } = route;
  const period = query.get("period") ?? "24h";
  const [banner, notices, actionNotices] = [createElement("div"), createElement("div"), createElement("div", { class: "action-notices" })];
  const content = createElement("div", { class: "stack novelties" });
  root.append(createHeading("What is new", createPeriodLinks("new", period)), banner, actionNotices, notices, content);
  const age = encodeURIComponent(period);
  const [campaignsAddress, peopleAddress, payloadsAddress] = [`campaigns?new=${age}`, `sessions?typed=yes&since=${age}`, `payloads?new=${age}&order=newest`];
  const unfiltered = { ...route, query: new URLSearchParams() };
  await Promise.all([followHealth(banner, signal), refreshUntilFinal(signal, async () => {
    /** @type {[Listing<Campaign>, SearchResult, Listing<Payload>]} */
    const [campaigns, people, payloads] = await Promise.all([fetchJson(campaignsAddress, signal), fetchJson(peopleAddress, signal), fetchJson(payloadsAddress, signal)]);
    const results = [campaigns, people, payloads];
    updateChildren(notices, ...createFreshnessNotices(Object.assign({}, ...results.map(({ freshness }) => freshness))));
    if (results.every(({ total_count, freshness }) => !total_count && !isCurrent(freshness))) return false;
    updateChildren(content,
      ...createSection("New campaigns, rarest first", campaignsAddress, campaigns, createCampaignList(campaigns.rows.slice(0, maxRowCount), unfiltered)),
      ...createSection("Likely people", peopleAddress, people, createSessionTable(people.sessions.slice(0, maxRowCount))),
      ...createSection("New payloads", payloadsAddress, payloads, createPayloadTable(payloads.rows.slice(0, maxRowCount), unfiltered, actionNotices)));
    return false;
  }, (error) => updateChildren(notices, createNotice(error)))]);
}
