import { createElement, updateChildren } from "./dom.js";

/**
 * Plays a recording that can grow. It shows the last frame until the user starts it, and again
 * once it has played to the end. A paused player keeps its position through an update.
 */
export class Playback {
  #screen = createElement("div");
  #markers = createElement("div", { class: "markers" });
  element = createElement("section", { class: "card stack playback" }, createElement("h2", {}, "Playback"), this.#screen, this.#markers);
  /** @type {Player | undefined} */
  #player;
  /** @type {"following" | "playing" | "paused"} */
  #state = "following";
  #loadedCast = "";
  #latestCast = "";

  /** @param {AbortSignal} signal */
  constructor(signal) {
    signal.addEventListener("abort", () => this.#player?.dispose());
  }

  /** @param {string} cast */
  async setRecording(cast) {
    this.#latestCast = cast;
    if (cast === this.#loadedCast || this.#state === "playing") return;
    this.#loadedCast = cast;
    /** @type {[number, string, string][]} */
    const frames = cast.trimEnd().split("\n").slice(1).map((line) => JSON.parse(line));
    const last = frames.at(-1);
    if (!last) {
      this.#screen.replaceChildren(createElement("p", { class: "empty" }, "The session has no commands or output."));
      return;
    }
    updateChildren(this.#markers, ...frames.filter(([, kind]) => kind === "m").map(([, , label], marker) => this.#createMarker(label, marker)));
    await this.#replacePlayer(cast, last[0]);
  }

  /** @param {string} label @param {number} marker */
  #createMarker(label, marker) {
    const button = createElement("button", { "data-kind": label.split(/[ :]/, 2).join(" ") }, label);
    button.addEventListener("click", () => this.#player?.seek({ marker }));
    return button;
  }

  /** @param {string} cast @param {number} endTime */
  async #replacePlayer(cast, endTime) {
    const position = this.#state === "paused" ? await this.#player?.getCurrentTime() : undefined;
    this.#player?.dispose();
    this.#screen.replaceChildren();
    const player = AsciinemaPlayer.create({ data: cast }, this.#screen, {
      fit: "width", idleTimeLimit: 2, poster: `npt:${position ?? endTime + 1}`, preload: true, controls: true, terminalFontFamily: "var(--monospace)",
    });
    this.#player = player;
    player.addEventListener("playing", () => this.#setState("playing"));
    player.addEventListener("pause", () => this.#setState("paused"));
    player.addEventListener("ended", () => this.#setState("following"));
    player.addEventListener("seeked", () => this.#setState(this.#state === "playing" ? "playing" : "paused"));
    if (position !== undefined) await player.seek(position);
  }

  /** @param {"following" | "playing" | "paused"} state */
  #setState(state) {
    this.#state = state;
    this.setRecording(this.#latestCast);
  }
}
