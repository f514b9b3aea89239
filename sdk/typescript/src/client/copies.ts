// The copies of one payment, or of one run: the timer and the requests of its errand.

import { TallylineError } from "../error.js";
import type { Payment } from "../protocol/payment.js";
import { Errand, type Try } from "./errand.js";
import {
  type Attempt,
  beforeDeadlineMs,
  FIRST_DEADLINE_MS,
  graceMs,
  LONGEST_BACKOFF_MS,
  nextNoticeAfterMs,
  setbackOf,
} from "./retry.js";
import { listenersOf, Scope } from "./time.js";

/** A timer can fire this much too early. */
const EARLY_MS = 5;

/** A copy that has brought a proof from a gateway. */
export interface Success {
  gateway: string;
  /** The gateway of the first copy. */
  first: string;
  /** From the writing of the first copy. */
  tookMs: number;
  /** Whether it is the first copy, and was hedged needlessly. */
  hasBeatenHedge: boolean;
}

/** How a copy is to be kept. An archive holds none, and a gateway that holds one answers with a notice of an outage if that is asked for. */
export interface Keeping {
  isArchive?: boolean;
  noticeAfterMs?: number | undefined;
}

export interface CopiesOptions<T> {
  payments: readonly Payment[];
  /** Whether gateways hold it while it must wait. They hold only single payments. */
  isHeld: boolean;
  signal: AbortSignal;
  /** For how long its bill has been under way. */
  ageMs: number;
  /** By how much its first request takes longer than the retry rule allows for. */
  leadMs: number;
  /** Its first copy waits for a while, since it has probably ended long ago. */
  isOld?: boolean | undefined;
  withheld?: (() => boolean) | undefined;
  /** The gateways in their order. If `isFirstLost`, those after the first are in another. */
  gateways(isFirstLost: boolean): readonly string[];
  lastResorts(): readonly string[];
  ask(server: string, attempt: Attempt, signal: AbortSignal, keeping?: Keeping): Promise<T>;
  /** For how long after the payment's date the outage of a gateway's notice has lasted, if the notice holds. */
  lastedMs?: ((notice: unknown) => number | undefined) | undefined;
  onSuccess(success: Success): void;
  onSetback(server: string, error: unknown): void;
  onOverdue?: (() => void) | undefined;
}

export class Copies<T> {
  /** The first good answer. Earlier copies may still bring it. */
  readonly answer: Promise<T>;
  #resolve: (answer: T) => void = () => {};
  readonly #expiresMs: number;
  /** There is none while the first copy is kept back. */
  #errand: Errand | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly #requests = new Map<Try, Scope>();
  #first: Try | undefined;
  #isHedged = false;

  constructor(private readonly options: CopiesOptions<T>) {
    const { payments, signal, isOld } = options;
    const leftMs = payments.map(
      ({ terms }) => Number(terms.deadline / 1000n) - Math.max(Date.now(), Number(terms.issuedAt / 1000n)),
    );
    this.#expiresMs =
      performance.now() + leftMs.reduce((least, ms) => (ms > 0 ? Math.min(least, ms) : least), Infinity);
    this.answer = new Promise((resolve) => {
      this.#resolve = resolve;
    });
    listenersOf(signal).add(() => clearTimeout(this.#timer));
    if (isOld) this.#beginAfter(FIRST_DEADLINE_MS, 0);
    else this.#begin(0);
  }

  /** The network lists other gateways now. */
  handleRelisting(): void {
    this.#errand?.handleRelisting();
  }

  /** A part of a run has its receipts. */
  handleProgress(): void {
    this.#errand?.handleProgress(performance.now());
  }

  #beginAfter(ms: number, waitedMs: number): void {
    if (!this.options.signal.aborted) this.#timer = setTimeout(() => this.#begin(waitedMs + ms), ms);
  }

  #begin(waitedMs: number): void {
    const { payments, signal, ageMs, leadMs, withheld, gateways, lastResorts, onOverdue } = this.options;
    if (signal.aborted) return;
    if (withheld?.()) {
      if (waitedMs > 0) onOverdue?.();
      this.#beginAfter(Math.min(Math.max(waitedMs, FIRST_DEADLINE_MS), LONGEST_BACKOFF_MS), waitedMs);
      return;
    }
    this.#errand = new Errand(performance.now(), {
      ...{ gateways, archives: lastResorts, ageMs, leadMs, expiresMs: this.#expiresMs },
      isSingle: this.options.isHeld,
      isOld: payments.some(({ terms }) => Date.now() - Number(terms.issuedAt / 1000n) > LONGEST_BACKOFF_MS),
      send: (copy) => void this.#send(copy),
      hangUp: (copy) => this.#requests.get(copy)?.end(),
      lookUp: () => onOverdue?.(),
    });
    this.#drive(() => {});
  }

  /** Gives the errand an input, and sets its timer anew. */
  #drive(input: (errand: Errand, nowMs: number) => void): void {
    const errand = this.#errand;
    if (!errand || this.options.signal.aborted) return;
    input(errand, performance.now());
    clearTimeout(this.#timer);
    if (this.options.signal.aborted) return;
    const dueMs = Math.max(errand.dueMs, performance.now());
    const act = () => this.#drive((_, nowMs) => errand.handleTimeout(Math.max(nowMs, dueMs)));
    const wake = () => {
      const nowMs = performance.now();
      const waitMs = errand.isAwaiting
        ? beforeDeadlineMs(graceMs(nowMs - dueMs), this.#expiresMs - nowMs)
        : 0;
      if (waitMs > 0) this.#timer = setTimeout(act, waitMs);
      else act();
    };
    this.#timer = setTimeout(wake, dueMs - performance.now());
  }

  async #send(copy: Try): Promise<void> {
    const { isHeld, signal, onSuccess, onSetback, onOverdue } = this.options;
    const request = new Scope(signal);
    this.#requests.set(copy, request);
    this.#first ??= copy;
    this.#isHedged ||= copy !== this.#first;
    try {
      const answer = await this.#ask(
        copy,
        request.signal,
        isHeld && !copy.isArchive && copy.attempt !== "retry",
      );
      if (copy.isArchive) onOverdue?.();
      this.#resolve(answer);
      if (copy.isArchive) return;
      const tookMs = performance.now() - Math.max(this.#errand?.bornMs ?? 0, this.#first.beganMs);
      const hasBeatenHedge = copy === this.#first && this.#isHedged;
      onSuccess({ gateway: copy.server, first: this.#first.server, tookMs, hasBeatenHedge });
    } catch (error) {
      if (request.signal.aborted) return;
      if (error !== WITHHELD) onSetback(copy.server, error);
      this.#drive((errand, nowMs) => errand.handleSetback(nowMs, copy, setbackOf(error)));
    } finally {
      this.#requests.delete(copy);
      request.end();
    }
  }

  /** A notice ends a request, so the payment is posted again at once, on the same connection. */
  async #ask(copy: Try, signal: AbortSignal, wantsNotices: boolean): Promise<T> {
    const { ask, withheld, lastedMs } = this.options;
    let [attempt, noticeAfterMs] = [copy.attempt, wantsNotices ? 0 : undefined];
    for (;;) {
      if (withheld?.()) throw WITHHELD;
      const dueMs = performance.now() + (noticeAfterMs ?? Infinity) - EARLY_MS;
      try {
        return await ask(copy.server, attempt, signal, { isArchive: copy.isArchive, noticeAfterMs });
      } catch (error) {
        const notice = error instanceof TallylineError ? error.members.outage : undefined;
        if (notice === undefined || performance.now() < dueMs || signal.aborted) throw error;
        const lasted = lastedMs?.(notice);
        attempt = "backlog";
        noticeAfterMs = undefined;
        if (lasted !== undefined)
          this.#drive((errand, nowMs) => {
            errand.handleNotice(nowMs, copy, lasted);
            noticeAfterMs = nextNoticeAfterMs(nowMs - errand.bornMs);
          });
      }
    }
  }
}

/** What becomes of a copy that may not be shown. To the errand it is a refusal, after which the archives are asked. */
const WITHHELD = new TallylineError("refused", "the payment is withheld");
