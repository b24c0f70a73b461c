import { fetchJson } from "./api.js";
import { createBadge, createElement, createHeading, createNotice } from "./dom.js";
import { formatDuration, formatTime, removePort } from "./format.js";

/** @type {{name: string, label: string, hint?: string, choices?: string[]}[]} */
const fields = [
  { name: "command", label: "Command contains", hint: "wget http" },
  { name: "source", label: "Source", hint: "address or CIDR" },
  { name: "target", label: "Target", hint: "address or CIDR" },
  { name: "protocol", label: "Protocol", hint: "ssh" },
  { name: "user", label: "User" },
  { name: "password", label: "Password" },
  { name: "file-hash", label: "File SHA-256" },
  { name: "since", label: "Since", hint: "90m, 7d or a date" },
  { name: "until", label: "Until", hint: "2027-01-08 09:30" },
  { name: "outcome", label: "Handoff", choices: ["committed", "aborted", "none"] },
  { name: "login", label: "Login", choices: ["accepted", "none"] },
  { name: "state", label: "State", choices: ["open", "closed"] },
];

/** @param {URLSearchParams} query */
function createSearchForm(query) {
  const form = createElement("form", { class: "card filters" });
  const controls = fields.map(({ name, label, hint = "", choices }) => {
    const control = choices
      ? createElement("select", { name }, ...["", ...choices].map((value) => createElement("option", { value }, value || "any")))
      : createElement("input", { name, placeholder: hint, autocomplete: "off", spellcheck: "false" });
    control.value = query.get(name) ?? "";
    form.append(createElement("label", {}, label, control));
    return control;
  });
  form.append(createElement("button", { class: "primary" }, "Search"));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    history.pushState(null, "", `#/sessions?${new URLSearchParams(controls.filter(({ value }) => value).map(({ name, value }) => [name, value]))}`);
    dispatchEvent(new Event("hashchange"));
  });
  return form;
}

/** @param {Summary} summary */
function createRow(summary) {
  const cells = [
    createElement("a", { href: `#/sessions/${summary.id}` }, formatTime(summary.start_time)),
    summary.end_time ? formatDuration(summary) : createBadge("open"),
    summary.protocol,
    removePort(summary.source),
    summary.target,
    summary.user ?? "",
    summary.handoff === "none" ? "" : createBadge(summary.handoff),
    String(summary.command_count ?? ""),
    createElement("code", {}, summary.first_command ?? ""),
  ];
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

/** @param {Route} route */
export async function showSearch({ root, query, signal }) {
  root.append(createHeading("Sessions"), createSearchForm(query));
  /** @type {SearchResult} */
  const { sessions, has_more, freshness } = await fetchJson(`sessions?${query}`, signal);
  root.append(createNotice(freshness.failure));
  const last = sessions.at(-1);
  if (!last) {
    root.append(createElement("p", { class: "card empty" }, "No session matches."));
    return;
  }
  const headers = ["Start", "Duration", "Protocol", "Source", "Target", "User", "Handoff", "Commands", "First command"];
  root.append(createElement("div", { class: "card results" }, createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...headers.map((header) => createElement("th", {}, header)))),
    createElement("tbody", {}, ...sessions.map(createRow)))));
  if (has_more) {
    query.set("after", last.id);
    root.append(createElement("a", { href: `#/sessions?${query}` }, "Older sessions →"));
  }
}
