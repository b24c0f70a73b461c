import { downloadFile } from "./api.js";
import { createActionButton, createBadge, createElement, createNotice, createTable } from "./dom.js";
import { formatSize, formatTime } from "./format.js";
import { createNarrowedAddress, showListing } from "./listing.js";

/** @param {Payload[]} payloads @param {Route} route @param {HTMLElement} notices It receives the failure of a download. */
export function createPayloadTable(payloads, { query, signal }, notices) {
  return createTable(["First seen", "Name", "Type", "Size", "Ran", "Sessions", "SHA-256", ""], payloads.map((payload) => {
    const { sha256, example } = payload;
    const download = async () => notices.replaceChildren(
      await downloadFile(`sessions/${example}/export/payload?sha256=${sha256}`, `${sha256}.sample`, signal).then(() => "", createNotice));
    return [
      formatTime(payload.first_time),
      createElement("a", { href: `#/sessions/${example}` }, createElement("code", { title: payload.name }, payload.name)),
      payload.type, createElement("span", {}, formatSize(payload.size), ...payload.partial ? [" ", createBadge("aborted", "partial")] : []),
      payload.ran ? createBadge("ran") : "",
      createElement("a", { href: createNarrowedAddress("sessions", query, { "file-hash": sha256 }) }, payload.session_count.toLocaleString("en")),
      createElement("code", { title: sha256 }, sha256.slice(0, 16)),
      createActionButton("Download", download, sha256 + example),
    ];
  }));
}

/** @param {Route} route */
export function showPayloads(route) {
  return showListing(route, {
    view: "payloads", title: "Payloads", noun: "payload", createRows: createPayloadTable,
    description: "Files that sessions have uploaded or written. They may be malware.",
  });
}
