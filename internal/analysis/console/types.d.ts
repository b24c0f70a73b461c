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
  file?: { number: number; sha256: string };
  mark: string;
  index: number;
  page: number;
}

interface SessionDetails {
  summary: Summary;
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
  values: { criterion: string; value: string; session_count: number }[];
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
