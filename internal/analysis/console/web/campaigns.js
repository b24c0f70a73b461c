import { createBadge, createElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { createNarrowedAddress, showListing } from "./listing.js";

const maxCommandCount = 6;

/** @param {Campaign} campaign @param {URLSearchParams} query */
function createCampaign(campaign, query) {
  const { campaign: key, session_count, open_count, source_count, sources, payload_count, payloads, commands } = campaign;
  /** @param {string} view @param {Record<string, string>} addedCriteria */
  const createAddress = (view, addedCriteria = {}) => createNarrowedAddress(view, query, { campaign: key, ...addedCriteria });
  const [first, last] = [campaign.first_time, campaign.last_time].map(formatTime);
  const omittedCount = commands.length - maxCommandCount;
  return createElement("section", { class: "card campaign" },
    createElement("div", { class: "figure" },
      createElement("a", { href: createAddress("sessions") }, createElement("strong", {}, session_count.toLocaleString("en"))),
      createElement("span", { class: "muted" }, `${session_count === 1 ? "session" : "sessions"} from ${formatCount(source_count, "source")}`)),
    createElement("div", { class: "stack" },
      createElement("div", { class: "badges" },
        createBadge("none", campaign.protocol), open_count ? createBadge("open", `${open_count} open`) : "",
        createElement("span", { class: "muted" }, first === last ? `${first}` : `${first} to ${last}`),
        createElement("code", { class: "muted" }, key),
        createElement("a", { href: `#/sessions/${campaign.example}`, class: "example" }, "Example →")),
      createElement("div", { class: "commands" }, ...commands.slice(0, maxCommandCount).map((command) => createElement("pre", {}, command)),
        omittedCount > 0 ? createElement("span", { class: "muted" }, `and ${formatCount(omittedCount, "more command")}`) : ""),
      createElement("div", { class: "badges" },
        ...sources.map(({ value }) => createElement("a", { href: createAddress("sessions", { source: value }), class: "source" }, value)),
        source_count > sources.length ? createElement("a", { href: createAddress("top") }, "…") : "",
        ...payloads.map(({ sha256, name, type }) =>
          createElement("a", { href: `#/payloads?file-hash=${encodeURIComponent(sha256)}`, class: "badge payload", title: sha256 }, type ? `${name} (${type})` : name)),
        payload_count > payloads.length ? createElement("a", { href: createAddress("payloads") }, `All ${payload_count} payloads →`) : "")));
}

/** @param {Campaign[]} campaigns @param {Route} route */
export function createCampaignList(campaigns, { query }) {
  return createElement("div", { class: "stack" }, ...campaigns.map((campaign) => createCampaign(campaign, query)));
}

/** @param {Route} route */
export function showCampaigns(route) {
  return showListing(route, {
    view: "campaigns", title: "Campaigns", noun: "campaign", createRows: createCampaignList,
    description: "Sessions with the same commands. <*> stands for names, numbers, addresses and keys.",
  });
}
