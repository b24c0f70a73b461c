import { createDiff, createElement } from "./dom.js";

/** @typedef {(file: NonNullable<TimelineItem["file"]>) => HTMLElement} FileActionsFactory */

/** @param {TimelineItem} item */
function createTableRow({ kind, cells = [] }) {
  return createElement("tr", {}, ...cells.map((cell) => createElement(kind === "columns" ? "th" : "td", {}, cell ?? createElement("em", {}, "NULL"))));
}

/**
 * Returns a list element for each item, but one table for each database result.
 * @param {TimelineItem[]} items
 * @param {FileActionsFactory} createFileActions
 */
export function createTimelineRows(items, createFileActions) {
  /** @type {HTMLElement | undefined} */
  let table;
  return items.flatMap((item) => {
    const { time, kind, mark, text, diff, cells, file, index } = item;
    if (table && cells && kind !== "columns") {
      table.append(createTableRow(item));
      return [];
    }
    table = cells && createElement("table", {}, createTableRow(item));
    return createElement("li", { "data-kind": kind, id: `item-${index}` },
      createElement("time", {}, new Date(time).toISOString().slice(11, 23)),
      createElement("code", { class: "mark", title: kind }, mark),
      createElement("div", {}, table ?? createElement("pre", {}, text.replace(/\n$/, "")), diff ? createDiff(diff) : "", file ? createFileActions(file) : ""));
  });
}
