import { createElement } from "./dom.js";

/** @type {{name: string, label: string, hint?: string, choices?: string[]}[]} */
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
];

/** @param {string} view @param {URLSearchParams} query */
export function createFilterForm(view, query) {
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
    history.pushState(null, "", `#/${view}?${new URLSearchParams(controls.filter(({ value }) => value).map(({ name, value }) => [name, value]))}`);
    dispatchEvent(new Event("hashchange"));
  });
  return form;
}
