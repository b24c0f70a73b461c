import { callApi, fetchJson, refreshIntervalMs, sleep } from "./api.js";
import { createBadge, createDiff, createElement, createHeading, createNotice } from "./dom.js";
import { formatDuration, formatTime, removePort } from "./format.js";

// Each refresh reads the whole session, so the pause is at least this multiple of its duration.
const refreshCostFactor = 10;

/** @param {string} criterion @param {string} value */
function createSearchLink(criterion, value, label = value) {
  return createElement("a", { href: `#/sessions?${criterion}=${encodeURIComponent(value)}` }, label);
}

/** @param {Summary} summary */
function createFacts(summary) {
  const facts = Object.entries({
    Start: formatTime(summary.start_time),
    Duration: formatDuration(summary),
    Source: createSearchLink("source", removePort(summary.source), summary.source),
    Target: createSearchLink("target", removePort(summary.target), summary.target),
    Protocol: summary.protocol,
    User: summary.user ?? "–",
    Persona: summary.persona,
    Decoy: summary.decoy ?? "–",
    Handoff: createBadge(summary.handoff),
  }).map(([name, value]) => createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value)));
  return createElement("dl", { class: "card facts" }, ...facts);
}

/** @param {TimelineItem} item */
function createTimelineRow({ time, kind, text, diff, file }) {
  return createElement("li", { "data-kind": kind },
    createElement("time", {}, new Date(time).toISOString().slice(11, 23)),
    createElement("div", {},
      createElement("pre", {}, text.replace(/\n$/, "")),
      diff ? createDiff(diff) : "",
      file ? createSearchLink("file-hash", file.sha256, "Sessions with this file →") : ""));
}

/**
 * Returns a button that is disabled while action runs.
 * @param {string} label
 * @param {HTMLElement} notices
 * @param {() => Promise<void>} action
 */
function createActionButton(label, notices, action) {
  const button = createElement("button", {}, label);
  button.addEventListener("click", async () => {
    button.disabled = true;
    notices.replaceChildren(await action().then(() => "", createNotice));
    button.disabled = false;
  });
  return button;
}

/** @param {Summary} summary @param {HTMLElement} notices @param {AbortSignal} signal */
function createActions({ id, tier, end_time }, notices, signal) {
  const buttons = Object.entries({ cast: "Download asciicast", pcapng: "Download pcapng" }).map(([format, label]) =>
    createActionButton(label, notices, async () => {
      const href = URL.createObjectURL(await (await callApi(`sessions/${id}/export/${format}`, signal)).blob());
      createElement("a", { href, download: `${id}.${format}` }).click();
      URL.revokeObjectURL(href);
    }));
  if (end_time || tier === "full") return buttons;
  const escalate = createActionButton("Escalate to a full machine", notices, async () => {
    await callApi(`sessions/${id}/escalate`, signal, "POST");
    dispatchEvent(new Event("hashchange"));
  });
  escalate.className = "primary";
  return [...buttons, escalate];
}

/** @param {HTMLElement} card @param {string} cast @param {AbortSignal} signal */
function addPlayer(card, cast, signal) {
  /** @type {[number, string, string][]} */
  const frames = cast.trimEnd().split("\n").slice(1).map((line) => JSON.parse(line));
  const last = frames.at(-1);
  if (!last) {
    card.append(createElement("p", { class: "empty" }, "The session has no commands or output."));
    return;
  }
  const screen = card.appendChild(createElement("div"));
  const player = AsciinemaPlayer.create({ data: cast }, screen, {
    fit: "width", idleTimeLimit: 2, poster: `npt:${last[0] + 1}`, preload: true, controls: true, terminalFontFamily: "var(--monospace)",
  });
  signal.addEventListener("abort", () => player.dispose());
  const markers = frames.filter(([, kind]) => kind === "m").map(([, , label], marker) => {
    const button = createElement("button", { "data-kind": label.split(/[ :]/, 2).join(" ") }, label);
    button.addEventListener("click", () => player.seek({ marker }));
    return button;
  });
  card.append(createElement("div", { class: "markers" }, ...markers));
}

/** @param {Route} route */
export async function showSession({ root, argument, signal }) {
  /** @type {() => Promise<SessionDetails>} */
  const fetchDetails = () => fetchJson(`sessions/${argument}`, signal);
  let details = await fetchDetails();
  const { id } = details.summary;
  const heading = createElement("div");
  const notices = createElement("div");
  const facts = createElement("div", { class: "stack" });
  const playback = createElement("section", { class: "card stack playback" });
  const timeline = createElement("ol", { class: "timeline" });
  root.append(heading, notices, facts, createElement("div", { class: "columns" },
    playback, createElement("section", { class: "card stack" }, createElement("h2", {}, "Timeline"), timeline)));

  const showDetails = () => {
    const title = createElement("span", {}, "Session ", createElement("code", { class: "muted" }, id));
    heading.replaceChildren(createHeading(title, ...createActions(details.summary, notices, signal)));
    facts.replaceChildren(createNotice(details.warning), createFacts(details.summary));
    timeline.replaceChildren(...details.items.map(createTimelineRow));
  };
  let currentPlayer = new AbortController();
  signal.addEventListener("abort", () => currentPlayer.abort());
  const showPlayback = async () => {
    const cast = await (await callApi(`sessions/${id}/export/cast`, signal)).text();
    currentPlayer.abort();
    currentPlayer = new AbortController();
    playback.replaceChildren(createElement("h2", {}, "Playback"));
    addPlayer(playback, cast, currentPlayer.signal);
  };
  showDetails();
  await showPlayback();

  // A new player would lose the user's position.
  let isPlayerInUse = false;
  playback.addEventListener("pointerdown", () => { isPlayerInUse = true; });
  for (let fetchDurationMs = 0; !details.summary.end_time;) {
    await sleep(Math.max(refreshIntervalMs, refreshCostFactor * fetchDurationMs));
    const [previous, startTime] = [JSON.stringify(details), performance.now()];
    details = await fetchDetails();
    fetchDurationMs = performance.now() - startTime;
    if (JSON.stringify(details) === previous) continue;
    showDetails();
    if (!isPlayerInUse) await showPlayback();
  }
}
