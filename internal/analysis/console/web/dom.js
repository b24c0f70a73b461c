// Strings become text nodes and are never parsed as HTML. No other module creates elements.

import { formatTime } from "./format.js";

/** @typedef {Node | string} Child */

/**
 * @template {Element} T
 * @param {T} element
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Record<string, string | number>} attributes
 * @param {Child[]} children
 */
export function createShape(tag, attributes, ...children) {
  return fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

/** @param {string} state */
export function createBadge(state, label = state) {
  return createElement("span", { class: "badge", "data-state": state }, label);
}

/** @param {unknown} problem An error or a message. Nothing is shown for an empty one. */
export function createNotice(problem) {
  if (!problem) return "";
  return createElement("p", { class: "notice", role: "alert" }, problem instanceof Error ? problem.message : String(problem));
}

/** @param {Freshness} freshness */
export function createFreshnessNotices({ failure, warning }) {
  return [createNotice(failure), warning ? createElement("p", { class: "lag", role: "status" }, warning) : ""];
}

/** Dates a result that is no longer refreshed. */
export function createTimestamp() {
  return createElement("p", { class: "muted timestamp" }, `As of ${formatTime(Date.now())} UTC.`);
}

/**
 * Is replaceChildren, but changes only the nodes that differ, which keeps the selection and the focus.
 * A kept element keeps its listeners, so one whose listeners differ needs another data-key.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function updateChildren(parent, ...children) {
  const nodes = children.filter((child) => child !== "").map((child) => typeof child === "string" ? new Text(child) : child);
  const existingNodes = [...parent.childNodes];
  for (const surplus of existingNodes.slice(nodes.length)) surplus.remove();
  nodes.forEach((node, index) => {
    const existing = existingNodes[index];
    if (!existing) parent.append(node);
    else if (!existing.isEqualNode(node)) updateNode(existing, node);
  });
}

/** @param {ChildNode} existing @param {Node} node */
function updateNode(existing, node) {
  const isSameElement = existing instanceof Element && node instanceof Element &&
    existing.tagName === node.tagName && existing.getAttribute("data-key") === node.getAttribute("data-key");
  if (!isSameElement) {
    existing.replaceWith(node);
    return;
  }
  for (const name of existing.getAttributeNames()) {
    if (!node.hasAttribute(name) && name !== "disabled") existing.removeAttribute(name);
  }
  for (const { name, value } of node.attributes) existing.setAttribute(name, value);
  updateChildren(existing, ...node.childNodes);
}

/**
 * Returns a button that is disabled while action runs.
 * @param {string} label
 * @param {() => Promise<void>} action It must not reject.
 */
export function createActionButton(label, action, key = label) {
  const button = createElement("button", { "data-key": key }, label);
  button.addEventListener("click", async () => {
    button.disabled = true;
    await action();
    button.disabled = false;
  });
  return button;
}

/** @param {Child} title @param {Child[]} controls */
export function createHeading(title, ...controls) {
  return createElement("div", { class: "heading" }, createElement("h1", {}, title), ...controls);
}

/** @param {string} view @param {string} selected */
export function createPeriodLinks(view, selected) {
  const links = Object.entries({ "5m": "5 min", "15m": "15 min", "1h": "1 hour", "24h": "24 hours", "168h": "7 days" }).map(([period, label]) =>
    createElement("a", { href: `#/${view}?period=${period}`, "aria-current": String(period === selected) }, label));
  return createElement("nav", { class: "periods" }, ...links);
}

/** @param {string} diff */
export function createDiff(diff) {
  const lines = diff.trimEnd().split("\n").map((line) => createElement("span", { "data-mark": line.charAt(0) }, line || " "));
  return createElement("pre", { class: "diff" }, ...lines);
}

/** @param {string[]} headers @param {Child[][]} rows */
export function createTable(headers, rows) {
  return createElement("div", { class: "card results" }, createElement("table", {},
    createElement("thead", {}, createElement("tr", {}, ...headers.map((header) => createElement("th", {}, header)))),
    createElement("tbody", {}, ...rows.map((cells) => createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)))))));
}
