// The pauses that keep a crowd of tills from opening streams ever faster when servers are late.

import { PROMPT_MS, pauseAfterMs, SELDOM_MS } from "../client/lines.js";
import { backoffMs } from "../client/time.js";

/** The least time between two readings of an archive. */
export const LEAST_VISIT_MS = 500;

/** The pauses before a stream that keeps failing is opened again. */
export class Retries {
  #failures = 0;
  #failingSinceMs: number | undefined;

  /** They go on growing, unless the try that began then found at once that nobody was there. That costs no server anything. */
  nextMs(wasReached: boolean, beganMs: number): number {
    if (!wasReached && performance.now() < beganMs + PROMPT_MS) return backoffMs(this.#failures++);
    this.#failingSinceMs ??= performance.now();
    return Math.max(backoffMs(this.#failures++), pauseAfterMs(this.#failingSinceMs));
  }
}

/** Keeps one archive's readings out of turn ever further apart, since delivery nodes can cause any number of them. */
export class Spacing {
  /** When the last began, and how long after that the next may. */
  #last = { atMs: -Infinity, gapMs: 0 };

  /** When a reading may begin that is needed now. Two quiet minutes make it prompt again. */
  book(nowMs: number): number {
    const { atMs, gapMs } = this.#last;
    this.#last =
      nowMs > atMs + SELDOM_MS
        ? { atMs: nowMs, gapMs: LEAST_VISIT_MS }
        : { atMs: Math.max(nowMs, atMs + gapMs), gapMs: Math.min(SELDOM_MS, 2 * gapMs) };
    return this.#last.atMs;
  }
}
