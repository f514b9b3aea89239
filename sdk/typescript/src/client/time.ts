// Waiting, in ways that a signal can cut short.

/** A signal stops the waiting, not the work: a payment goes on until its wallet is closed. */
export interface Waiting {
  signal?: AbortSignal;
}

/** Resolves after `ms`, or at once when the signal aborts. */
export function pause(ms: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer);
      signal.removeEventListener("abort", end);
      resolve();
    };
    const timer = setTimeout(end, signal.aborted ? 0 : ms);
    signal.addEventListener("abort", end);
  });
}

/** From 50 ms to 2 s, and random, so that clients which failed together do not return together. */
export function backoffMs(failures: number): number {
  return Math.min(100 * 2 ** failures, 2000) * (0.5 + Math.random() / 2);
}

/** Aborts when its parent does, when told to, or after a time. Call `end` in every case. */
export class Scope {
  readonly #controller = new AbortController();
  readonly signal = this.#controller.signal;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly parent?: AbortSignal) {
    if (parent?.aborted) this.end();
    else parent?.addEventListener("abort", this.end);
  }

  /** Replaces any earlier deadline. */
  endAfter(ms: number): this {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(this.end, ms);
    return this;
  }

  readonly end = () => {
    clearTimeout(this.#timer);
    this.parent?.removeEventListener("abort", this.end);
    this.#controller.abort();
  };
}

/** Rejects when the signal aborts. The work itself goes on. */
export function until<T>(work: Promise<T>, signal?: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const giveUp = () => reject(signal?.reason);
    if (signal?.aborted) giveUp();
    signal?.addEventListener("abort", giveUp);
    work.then(resolve, reject).finally(() => signal?.removeEventListener("abort", giveUp));
  });
}
