// Waiting, in ways that a signal can cut short.

import type { Line } from "./lines.js";

/** A signal stops the waiting, not the work: a payment goes on until its wallet is closed. */
export interface Waiting {
  signal?: AbortSignal;
}

const listeners = new WeakMap<AbortSignal, Set<() => void>>();

/** Who is told when a signal aborts. They share one event listener, since Node warns of a leak once a signal has eleven. */
export function listenersOf(signal: AbortSignal): Set<() => void> {
  const told = listeners.get(signal) ?? new Set();
  if (!listeners.has(signal)) {
    listeners.set(signal, told);
    signal.addEventListener("abort", () => {
      for (const tell of told) tell();
    });
  }
  return told;
}

/** Resolves after `ms`, or at once when the signal aborts. */
export function pause(ms: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const end = () => {
      clearTimeout(timer);
      listenersOf(signal).delete(end);
      resolve();
    };
    const timer = setTimeout(end, signal.aborted ? 0 : ms);
    listenersOf(signal).add(end);
  });
}

/** From 50 ms to 2 s, and random, so that clients which failed together do not return together. */
export function backoffMs(failures: number): number {
  return Math.min(100 * 2 ** failures, 2000) * (0.5 + Math.random() / 2);
}

/** One reason serves every scope, since making one takes a stack trace. */
const ENDED = new DOMException("This operation was aborted", "AbortError");

/** The passes that a request shows. */
export interface Credentials {
  current(): string | undefined;
  /** Called before each request. It throws if the server has been removed, and with `canvass` it sees that removals are asked for. */
  vet(base: string, canvass: boolean): void;
  /** Called when a server is out of reach, which may be because it has been removed. */
  handleSilence(base: string): void;
  /** Resolves once it is no longer being asked whether this server has been removed. */
  vetted(base: string): Promise<void>;
  /** A pass in place of one that a server has refused, or of none. */
  replace(refused: string | undefined): Promise<string>;
  /** The line that calls to this server must take, if it is an archive. */
  lineTo?(base: string): Line | undefined;
}

/** They go with the signal, as a deadline does, so all that a wallet or a till asks is asked in its own name. */
export const credentials = new WeakMap<AbortSignal, Credentials>();

/** Aborts when its parent does, when told to, or after a time. Call `end` in every case. */
export class Scope {
  readonly #controller = new AbortController();
  readonly signal = this.#controller.signal;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly parent?: AbortSignal) {
    const inherited = parent && credentials.get(parent);
    if (inherited) this.showing(inherited);
    if (parent?.aborted) this.end();
    else if (parent) listenersOf(parent).add(this.end);
  }

  /** Has the requests under this scope, and under later ones within it, show these passes. */
  showing(passes: Credentials): this {
    credentials.set(this.signal, passes);
    return this;
  }

  /** Replaces any earlier deadline. */
  endAfter(ms: number): this {
    clearTimeout(this.#timer);
    if (ms < Infinity) this.#timer = setTimeout(this.end, ms);
    return this;
  }

  readonly end = () => {
    clearTimeout(this.#timer);
    if (this.parent) listenersOf(this.parent).delete(this.end);
    this.#controller.abort(ENDED);
  };
}

/** Rejects when the signal aborts. The work itself goes on. */
export function until<T>(work: Promise<T>, signal?: AbortSignal): Promise<T> {
  if (!signal) return work;
  return new Promise((resolve, reject) => {
    const giveUp = () => reject(signal.reason);
    if (signal.aborted) giveUp();
    listenersOf(signal).add(giveUp);
    work.then(resolve, reject).finally(() => listenersOf(signal).delete(giveUp));
  });
}
