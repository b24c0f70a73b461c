import { postForLines } from "./api.js";
import { createActionButton, createElement, createHeading, createNotice, createTable, updateChildren } from "./dom.js";
import { createFilterForm } from "./filters.js";
import { formatCount } from "./format.js";

const exampleRules = "version: 1\nescalate:\n  ssh:\n    - {name: download, pattern: '\\b(wget|curl)\\s', rate_per_source: 1/h}\n";

/** @param {number} change */
function formatChange(change) {
  return change > 0 ? `+${change}` : String(change);
}

/** @param {BacktestResult[]} results @param {number} sessionCount */
function createResults(results, sessionCount) {
  /** @param {"escalation_count" | "recorded_escalation_count"} key */
  const sumCounts = (key) => results.reduce((sum, result) => sum + result[key], 0);
  const [recordedCount, escalationCount] = [sumCounts("recorded_escalation_count"), sumCounts("escalation_count")];
  const undecidedCount = results.reduce((sum, result) => sum + (result.undecided_count ?? 0), 0);
  const headers = ["Rule", "Protocol", "Action", "Hits", "Sessions", "Tagged", "Limited", "Escalated", "Would escalate", "Change", "Examples"];
  return [
    createElement("h2", {}, `Of ${formatCount(sessionCount, "session")} with commands, ${recordedCount} escalated and ${escalationCount} would (${formatChange(escalationCount - recordedCount)}).`),
    undecidedCount > 0
      ? createElement("p", { class: "muted" }, `${formatCount(undecidedCount, "further session")} may escalate as unsupported input: no emulator could replay them.`) : "",
    createTable(headers, results.map((result) => [
      result.rule, result.protocol, result.action,
      ...[result.hit_count, result.session_count, result.tag_count, result.limited_count, result.recorded_escalation_count, result.escalation_count].map(String),
      formatChange(result.escalation_change),
      createElement("div", { class: "examples" }, ...result.examples.map(({ session, command }) =>
        createElement("a", { href: `#/sessions/${session}` }, createElement("code", { title: command }, command)))),
    ])),
  ];
}

/** @param {Route} route */
export async function showBacktest({ root, query, signal }) {
  const editor = createElement("textarea", { name: "rules", rows: 12, spellcheck: "false" });
  editor.value = history.state?.rules ?? sessionStorage.getItem("rules") ?? exampleRules;
  editor.addEventListener("input", () => sessionStorage.setItem("rules", editor.value));
  const filters = createFilterForm("backtest", query);
  filters.querySelector(".primary")?.remove();
  const content = createElement("div", { class: "stack" });
  /** @param {BacktestLine} line */
  const showLine = ({ done_count, total_count, results, failure }) => {
    if (failure) throw new Error(failure);
    if (results) updateChildren(content, ...createResults(results, done_count));
    else updateChildren(content, createElement("span", { role: "status" }, `${done_count} of ${total_count} sessions tested`), createElement("progress", { value: done_count, max: total_count }));
  };
  // The entry of the browser's history keeps the last run, for the way back from an example.
  const runBacktest = async () => {
    const [criteria, rules] = [filters.readCriteria(), editor.value];
    history.replaceState(null, "", `#/backtest?${criteria}`);
    await postForLines(`backtest?${criteria}`, rules, signal, (/** @type {BacktestLine} */ line) => {
      showLine(line);
      if (line.results) history.replaceState({ rules, line }, "");
    });
  };
  if (history.state?.line) showLine(history.state.line);
  const button = createActionButton("Run the backtest", () => runBacktest().catch((error) => updateChildren(content, createNotice(error))));
  button.className = "primary";
  root.append(createHeading("Backtest"),
    createElement("p", { class: "muted" }, "Applies a whole rules file to the matching sessions. The running rules stay as they are."),
    filters,
    createElement("div", { class: "card stack backtest" }, createElement("label", {}, "Rules file", editor), createElement("div", {}, button)), content);
}
