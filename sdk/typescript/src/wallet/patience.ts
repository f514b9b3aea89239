// How long the archives may go without showing a wallet anything new. The time that its own journal and its checking take does not count.

import { Scope } from "../client/time.js";

export class Patience extends Scope {
  #leftMs = 0;
  #sinceMs = 0;
  #excuses = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    parent: AbortSignal,
    private readonly wholeMs: number,
  ) {
    super(parent);
    this.signal.addEventListener("abort", () => clearTimeout(this.#timer));
    this.renew();
  }

  readonly renew = (): void => {
    this.#leftMs = this.wholeMs;
    this.#setTimer();
  };

  /** Stops the clock until `work` ends. */
  async excusing<T>(work: () => Promise<T>): Promise<T> {
    if (this.#excuses++ === 0) this.#leftMs -= performance.now() - this.#sinceMs;
    this.#setTimer();
    return work().finally(() => {
      this.#excuses--;
      this.#setTimer();
    });
  }

  #setTimer(): void {
    clearTimeout(this.#timer);
    this.#sinceMs = performance.now();
    if (this.#leftMs <= 0) this.end();
    else if (this.#excuses === 0 && !this.signal.aborted) this.#timer = setTimeout(this.end, this.#leftMs);
  }
}
