import { callApi, downloadFile, fetchJson, refreshUntilFinal } from "./api.js";
import { createActionButton, createBadge, createElement, createHeading, createNotice, updateChildren } from "./dom.js";
import { formatDuration, formatTime, formatUser, removePort } from "./format.js";
import { Playback } from "./playback.js";
import { createTimelineRows } from "./timeline.js";

// Uploads and egress events can reach the log after the close.
const settleTimeMs = 5000;
// The server answers a page beyond the end with the last one.
const lastPageNumber = 2 ** 31 - 1;

/** @param {string} criterion @param {string} value */
function createSearchLink(criterion, value, label = value) {
  return createElement("a", { href: `#/sessions?${criterion}=${encodeURIComponent(value)}` }, label);
}

/** @type {Record<string, string>} */
const pivotTitles = { hassh: "HASSH", ja4: "JA4", asn: "ASN", url: "URLs", rule: "Rules" };

/** @param {Pivot[]} pivots @returns {[string, HTMLElement][]} */
function createPivotFacts(pivots) {
  return [...new Set(pivots.map(({ field }) => field))].map((name) => [pivotTitles[name] ?? name, createElement("div", { class: "badges pivots" },
    ...pivots.filter(({ field }) => field === name).map(({ field, value, label = "" }) =>
      createSearchLink(field, value, field === "visit" ? "All its sessions" : `${value} ${label}`.trimEnd())))]);
}

/** @param {SessionDetails} details */
function createFacts({ summary, pivots }) {
  const facts = Object.entries({
    Start: formatTime(summary.start_time),
    Duration: formatDuration(summary),
    Source: createSearchLink("source", removePort(summary.source), summary.source),
    Target: createSearchLink("target", removePort(summary.target), summary.target),
    Protocol: summary.protocol,
    User: formatUser(summary) || "–",
    Persona: createSearchLink("persona", summary.persona),
    Decoy: summary.decoy ?? "–",
    Handoff: createBadge(summary.handoff),
    ...summary.typed && { Input: createSearchLink("typed", "yes", "typed key by key") },
    ...Object.fromEntries(createPivotFacts(pivots)),
  }).map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)));
  return createElement("dl", { class: "card facts" }, ...facts);
}

/** @param {Route} route @param {Record<string, string | number | undefined>} changes An undefined value removes its parameter. */
function createPageAddress({ argument, query }, changes) {
  const parameters = Object.entries({ full: query.get("full") ?? undefined, ...changes }).filter(([, value]) => value !== undefined);
  return `#/sessions/${argument}?${new URLSearchParams(parameters.map(([name, value]) => [name, String(value)]))}`;
}

/** @param {Route} route @param {SessionDetails} details */
function createPager(route, { summary, page, page_count, items }) {
  /** @param {string} label @param {string} rel @param {number} number */
  const createLink = (label, rel, number) =>
    number >= 1 && (rel === "last" || number <= page_count) && Math.min(number, page_count) !== page
      ? createElement("a", { href: createPageAddress(route, { page: number }), rel }, label) : "";
  const omissionIndex = items.findIndex(({ kind }) => kind === "omission");
  const fullAddress = createPageAddress(route, { full: 1, at: items[Math.max(omissionIndex - 1, 0)]?.time });
  return createElement("div", { class: "pager" },
    page_count > 1 ? createElement("span", {}, `Page ${page} of ${page_count}`) : "",
    createLink("First", "first", 1), createLink("← Previous", "prev", page - 1), createLink("Next →", "next", page + 1),
    summary.end_time ? createLink("Last", "last", page_count) : createLink("Follow the live session →", "last", lastPageNumber),
    omissionIndex >= 0 ? createElement("a", { href: fullAddress, rel: "alternate" }, "Show the omitted data") : "");
}

/** @param {Route} route @param {TimelineItem} landmark */
function createLandmarkLink(route, { kind, text, page, index }) {
  return createElement("a", { href: createPageAddress(route, { page, item: index }), "data-kind": kind, title: text }, text);
}

/** The buttons of a session's page, and the notice of their last failure. */
class SessionActions {
  notices = createElement("div", { class: "action-notices" });
  #hasEscalationFailed = false;

  /** @param {Route} route */
  constructor(route) {
    this.route = route;
  }

  /** @param {Promise<unknown>} action */
  async #reportOutcome(action) {
    this.notices.replaceChildren(await action.then(() => "", createNotice));
  }

  /** @param {string} label @param {string} format @param {string} fileName */
  #createDownloadButton(label, format, fileName) {
    const { argument, signal } = this.route;
    return createActionButton(label, () => this.#reportOutcome(downloadFile(`sessions/${argument}/export/${format}`, fileName, signal)), fileName + format);
  }

  /** @type {import("./timeline.js").FileActionsFactory} */
  createFileActions = ({ number, sha256 }) => createElement("div", { class: "badges" },
    this.#createDownloadButton("Download file", number === undefined ? `payload?sha256=${encodeURIComponent(sha256)}` : `file?number=${number}`, `${sha256}.sample`), createSearchLink("file-hash", sha256, "Sessions with this file →"));

  /** @param {Summary} summary */
  createButtons({ id, tier, end_time }) {
    const buttons = Object.entries({ cast: "Download asciicast", pcapng: "Download pcapng", wire: "Download wire bytes" })
      .map(([format, label]) => this.#createDownloadButton(label, format, `${id}.${format}`));
    buttons.push(this.#createDownloadButton("Download the visit", "bundle", `${id}.zip`));
    if (end_time || tier === "full") return buttons;
    const escalate = createActionButton("Escalate to a full machine", async () => {
      await this.#reportOutcome(callApi(`sessions/${id}/escalate`, this.route.signal, "POST"));
      this.#hasEscalationFailed = this.notices.childElementCount > 0;
    });
    escalate.className = "primary";
    return [...buttons, escalate];
  }

  /**
   * Removes the notice of an escalation that has committed after all.
   * @param {Summary} summary
   */
  removeOutdatedNotice({ tier }) {
    if (tier !== "full" || !this.#hasEscalationFailed) return;
    this.notices.replaceChildren();
    this.#hasEscalationFailed = false;
  }
}

/**
 * Returns the requested page. The parameter "show" selects the page and the item of the first landmark of that kind,
 * or of the last abort, which is the one that the page of aborts describes.
 * @param {Route} route
 * @returns {Promise<SessionDetails>}
 */
async function fetchDetails(route) {
  const { argument, query, signal } = route;
  /** @type {SessionDetails} */
  const details = await fetchJson(`sessions/${argument}?${query}`, signal);
  const candidates = details.landmarks.filter(({ kind }) => kind === query.get("show"));
  const landmark = candidates.at(query.get("show") === "handoff_abort" ? -1 : 0);
  query.delete("show");
  if (!landmark) return details;
  query.set("page", String(landmark.page));
  query.set("item", String(landmark.index));
  return landmark.page === details.page ? details : fetchDetails(route);
}

/** @param {Route} route */
export async function showSession(route) {
  const { root, query, signal } = route;
  const [actions, playback] = [new SessionActions(route), new Playback(signal)];
  const [heading, notices, facts] = [createElement("div"), createElement("div"), createElement("div", { class: "stack" })];
  const timeline = createElement("section", { class: "card stack" });
  const columns = createElement("div", { class: "columns", hidden: "" }, playback.element, timeline);
  root.append(heading, actions.notices, notices, facts, columns);

  await refreshUntilFinal(signal, async () => {
    const details = await fetchDetails(route);
    const { summary, items, landmarks } = details;
    if (!summary.end_time && details.page === details.page_count && !query.has("item")) {
      query.delete("at");
      query.set("page", String(lastPageNumber));
    }
    actions.removeOutdatedNotice(summary);
    updateChildren(heading, createHeading(createElement("span", {}, "Session ", createElement("code", { class: "muted" }, summary.id)), ...actions.createButtons(summary)));
    updateChildren(notices, createNotice(details.warning || details.freshness.failure));
    updateChildren(facts, createFacts(details));
    const rows = createTimelineRows(items, actions.createFileActions);
    const linkedRow = rows.find(({ id }) => id === `item-${query.get("item")}`);
    linkedRow?.setAttribute("aria-current", "true");
    updateChildren(timeline, createElement("h2", {}, "Timeline"),
      createElement("nav", { class: "landmarks" }, ...landmarks.map((landmark) => createLandmarkLink(route, landmark))),
      createPager(route, details), createElement("ol", { class: "timeline" }, ...rows), createPager(route, details));
    if (columns.hidden) {
      columns.hidden = false;
      linkedRow?.scrollIntoView({ block: "center" });
    }
    await playback.setRecording(await (await callApi(`sessions/${summary.id}/export/cast?abridged`, signal)).text());
    return !details.warning && summary.end_time !== undefined && Date.now() - Date.parse(summary.end_time) > settleTimeMs;
  }, (error) => updateChildren(notices, createNotice(error)));
}
