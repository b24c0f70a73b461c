// Routes #/VIEW/ARGUMENT?QUERY to a view.

import { showAborts } from "./aborts.js";
import { hasToken, signIn, UnauthorizedError } from "./api.js";
import { showBacktest } from "./backtest.js";
import { showCampaigns } from "./campaigns.js";
import { createElement, createNotice } from "./dom.js";
import { showNovelties } from "./novelties.js";
import { showOverview } from "./overview.js";
import { showPayloads } from "./payloads.js";
import { showRankings } from "./rankings.js";
import { showSearch } from "./search.js";
import { showSession } from "./session.js";

/** @type {Map<string, (route: Route) => Promise<void>>} */
const views = new Map(Object.entries({
  campaigns: showCampaigns, payloads: showPayloads, top: showRankings, aborts: showAborts, backtest: showBacktest, overview: showOverview,
  sessions: (/** @type {Route} */ route) => route.argument ? showSession(route) : showSearch(route),
}));

let currentView = new AbortController();

/** @param {HTMLElement} root */
function showSignIn(root) {
  const input = createElement("input", { type: "password", name: "token", required: "", pattern: " *[!-~]+ *", autofocus: "" });
  const form = createElement("form", { class: "card sign-in" },
    createElement("h1", {}, "Sign in"),
    createNotice(hasToken() && "The token is wrong. A console without --token-file prints a new one at each start."),
    createElement("label", {}, "Token, as printed by decoysplice console", input),
    createElement("button", { class: "primary" }, "Continue"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    showRoute(input.value.trim());
  });
  root.replaceChildren(form);
  input.focus();
}

/** @param {string} [token] A token that the user has entered. */
async function showRoute(token) {
  if (location.hash.startsWith("#token=")) {
    token = location.hash.slice("#token=".length);
    history.replaceState(null, "", "#/new");
  }
  currentView.abort();
  currentView = new AbortController();
  const [, view = "new", argument = "", query = ""] = location.hash.match(/^#\/(\w+)\/?(\w*)\??(.*)/) ?? [];
  const route = { root: createElement("main"), argument, query: new URLSearchParams(query), signal: currentView.signal };
  document.querySelector("main")?.replaceWith(route.root);
  for (const link of document.querySelectorAll("header nav a")) {
    link.setAttribute("aria-current", String(link.getAttribute("href")?.split("?")[0] === `#/${view}`));
  }
  try {
    if (token !== undefined) await signIn(token);
    await (views.get(view) ?? showNovelties)(route);
  } catch (error) {
    if (error instanceof UnauthorizedError) showSignIn(route.root);
    else route.root.append(createNotice(error));
  }
}

addEventListener("hashchange", () => showRoute());
showRoute();
