import { createElement } from "./dom.js";

/** @type {FilterField[]} */
const fields = [
  { name: "command", label: "Command contains", hint: "wget http" },
  { name: "source", label: "Source", hint: "address or CIDR" },
  { name: "target", label: "Target", hint: "address or CIDR" },
  { name: "port", label: "Port", hint: "22" },
  { name: "protocol", label: "Protocol", hint: "ssh" },
  { name: "user", label: "User" },
  { name: "password", label: "Password" },
  { name: "file-hash", label: "File SHA-256" },
  { name: "since", label: "Since", hint: "90m, 7d or a date" },
  { name: "until", label: "Until", hint: "2027-01-08 09:30" },
  { name: "outcome", label: "Handoff", choices: ["committed", "aborted", "none"] },
  { name: "tier", label: "Tier", choices: ["cheap", "full"] },
  { name: "login", label: "Login", choices: ["accepted", "none"] },
  { name: "state", label: "State", choices: ["open", "closed"] },
  { name: "has-commands", label: "Has commands", choices: ["yes", "no"] },
  { name: "typed", label: "Typed key by key", choices: ["yes", "no"] },
  { name: "command-regex", label: "Command matches", hint: "^(wget|curl) " },
  { name: "exclude", label: "Exclude", hint: "source=192.0.2.0/24" },
  { name: "campaign", label: "Campaign" },
  { name: "visit", label: "Visit", hint: "a session's ID" },
  { name: "rule", label: "Rule" },
  { name: "url", label: "URL" },
  { name: "url-regex", label: "URL matches" },
  { name: "user-regex", label: "User matches" },
  { name: "password-regex", label: "Password matches" },
  { name: "hassh", label: "HASSH" },
  { name: "ja4", label: "JA4" },
  { name: "persona", label: "Persona" },
  { name: "asn", label: "ASN", hint: "AS64500" },
  { name: "country", label: "Country", hint: "NL" },
];

// The other fields are hidden until they have a value or the user asks for them.
const commonNames = ["command", "source", "user", "since", "has-commands", "typed", "exclude"];

/**
 * Returns the criteria of query, without the position of its page.
 * @param {URLSearchParams} query
 */
export function copyCriteria(query) {
  return new URLSearchParams([...query].filter(([name]) => name !== "after" && name !== "offset"));
}

/** @param {string} view @param {[string, string][]} criteria @param {[string, string]} criterion */
function createChip(view, criteria, criterion) {
  const [name, value] = criterion;
  const others = new URLSearchParams(criteria.filter((other) => other !== criterion));
  return createElement("span", { class: "chip" }, `${name} is `, value ? createElement("code", {}, `"${value}"`) : createElement("em", {}, "empty"),
    createElement("a", { href: `#/${view}?${others}`, "aria-label": `Remove the filter on ${name}` }, "×"));
}

/**
 * A criterion that its control cannot show, such as an empty password or a second value, becomes a chip.
 * @param {string} view
 * @param {URLSearchParams} query
 * @param {FilterField[]} ownFields Those that only this view has.
 */
export function createFilterForm(view, query, ownFields = []) {
  const form = createElement("form", { class: "card filters" });
  const criteria = [...copyCriteria(query)];
  let chips = criteria;
  const controls = [...fields, ...ownFields].map(({ name, label, hint = "", choices, emptyLabel = "any" }) => {
    const control = choices
      ? createElement("select", { name }, ...["", ...choices].map((value) => createElement("option", { value }, value || emptyLabel)))
      : createElement("input", { name, placeholder: hint, autocomplete: "off", spellcheck: "false" });
    const first = criteria.find(([key]) => key === name);
    control.value = first?.[1] ?? "";
    if (control.value && control.value === first?.[1]) chips = chips.filter((criterion) => criterion !== first);
    else control.value = "";
    const isShown = control.value || commonNames.includes(name) || ownFields.some((field) => field.name === name);
    form.append(createElement("label", isShown ? {} : { hidden: "" }, label, control));
    return control;
  });
  const expander = createElement("button", { type: "button", class: "expander" }, "More filters");
  expander.addEventListener("click", () => {
    for (const label of form.querySelectorAll("label")) label.hidden = false;
    expander.remove();
  });
  form.append(createElement("button", { class: "primary" }, "Search"), expander);
  if (chips.length) form.append(createElement("div", { class: "badges" }, ...chips.map((criterion) => createChip(view, criteria, criterion))));
  // The server trims the values in which white space does not count.
  const readCriteria = () => new URLSearchParams([...controls.map(({ name, value }) => [name, value]).filter(([, value]) => value), ...chips]);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    history.pushState(null, "", `#/${view}?${readCriteria()}`);
    dispatchEvent(new Event("hashchange"));
  });
  return Object.assign(form, { readCriteria });
}
