// The JSON of api.go, and the part of asciinema-player that the page uses.

interface Summary {
  id: string;
  protocol: string;
  tier: "cheap" | "full";
  handoff: "none" | "committed" | "aborted";
  source: string;
  target: string;
  persona: string;
  proxy: string;
  decoy?: string;
  user?: string;
  rejected_user?: string;
  start_time: string;
  end_time?: string;
  proxy_lost?: boolean;
  login_count?: number;
  command_count?: number;
  first_command?: string;
  typed?: boolean;
}

interface Pivot {
  field: string;
  value: string;
  label?: string;
}

interface Listing<Row> {
  rows: Row[];
  page_size: number;
  total_count: number;
  freshness: Freshness;
}

interface Occurrence {
  session_count: number;
  first_time: string;
  last_time: string;
  example: string;
}

interface Content {
  sha256: string;
  name: string;
  size: number;
  type: string;
}

interface Payload extends Content, Occurrence {
  ran: boolean;
  partial?: boolean;
}

interface Campaign extends Occurrence {
  campaign: string;
  protocol: string;
  open_count: number;
  source_count: number;
  sources: { value: string; session_count: number }[];
  payload_count: number;
  payloads: Content[];
  commands: string[];
}

interface BacktestResult {
  rule: string;
  protocol: string;
  action: string;
  hit_count: number;
  session_count: number;
  escalation_count: number;
  recorded_escalation_count: number;
  escalation_change: number;
  undecided_count?: number;
  tag_count: number;
  limited_count: number;
  examples: { session: string; command: string }[];
}

interface BacktestLine {
  done_count: number;
  total_count: number;
  results?: BacktestResult[];
  failure?: string;
}

interface FilterField {
  name: string;
  label: string;
  hint?: string;
  choices?: string[];
  /** The label of the choice without a value. */
  emptyLabel?: string;
}

interface Freshness {
  time?: string;
  failure?: string;
  warning?: string;
}

interface SearchResult {
  sessions: Summary[];
  has_more: boolean;
  total_count: number;
  newer_count: number;
  freshness: Freshness;
}

interface TimelineItem {
  time: string;
  kind: string;
  text: string;
  diff?: string;
  cells?: (string | null)[];
  /** A written file has no number. */
  file?: { number?: number; sha256: string };
  mark: string;
  index: number;
  page: number;
}

interface SessionDetails {
  summary: Summary;
  pivots: Pivot[];
  items: TimelineItem[];
  landmarks: TimelineItem[];
  page: number;
  page_count: number;
  warning: string;
  freshness: Freshness;
}

interface Interval {
  time: number;
  values: Record<string, number>;
}

interface Statistics {
  interval_seconds: number;
  intervals: Interval[];
  total: Interval;
}

interface ClusterNode {
  name: string;
  role: string;
  state: "up" | "down" | "outdated" | "not ready" | "unknown";
  failure?: string;
  session_count: number;
}

interface Health {
  service: { state: "up" | "degraded" | "down" | "unknown"; headline: string; causes?: string[] };
  nodes?: ClusterNode[];
  failure?: string;
}

interface Overview {
  statistics: Statistics;
  health: Health;
  freshness: Freshness;
}

interface AbortGroup {
  persona: string;
  protocol: string;
  cause: string;
  program: string;
  session_count: number;
  session: string;
  time: string;
  detail: string;
  command: string;
  diff: string;
}

interface Ranking {
  session_count: number;
  values: { criterion: string; value: string; label: string; session_count: number }[];
  /** Says why the field cannot be ranked. */
  hint?: string;
  freshness: Freshness;
}

interface Chart {
  title: string;
  /** A rate is a count per second, drawn as a line. Counts are stacked bars. */
  style: "gauge" | "rate" | "count";
  series: { key: string; label: string; color: "blue" | "green" | "amber" | "red" | "violet" }[];
}

/** What a view gets from the router. `signal` aborts when the user leaves the view. */
interface Route {
  root: HTMLElement;
  argument: string;
  query: URLSearchParams;
  signal: AbortSignal;
}

interface Player {
  dispose(): void;
  seek(location: number | { marker: number }): Promise<unknown>;
  getCurrentTime(): Promise<number>;
  addEventListener(name: "playing" | "pause" | "ended" | "seeked", listener: () => void): void;
}

declare const AsciinemaPlayer: {
  create(
    source: { data: string },
    container: HTMLElement,
    options: { fit: "width"; idleTimeLimit: number; poster: string; preload: boolean; controls: boolean; terminalFontFamily: string },
  ): Player;
};
