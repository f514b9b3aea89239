// The copies of one payment, or of one run: when each leaves and where it goes, by the retry rule.

import { TallylineError } from "../error.js";
import type { Payment } from "../protocol/payment.js";
import {
  type Attempt,
  archivesToAsk,
  attemptAt,
  beforeDeadlineMs,
  COPIES_IN_TIME,
  EARLY_MS,
  FIRST_DEADLINE_MS,
  graceMs,
  isReasonToWait,
  Lease,
  LONGEST_BACKOFF_MS,
  nextNoticeAfterMs,
  PROMISED_MS,
  patienceAfterBusyHedgeMs,
  patienceMs,
  ROUND_MS,
  reliesOnGateways,
} from "./retry.js";
import { Scope } from "./time.js";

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

/** How a copy is to be kept. A check is not held, and a gateway that holds one answers with a notice of an outage if that is asked for. */
export interface Keeping {
  isCheck?: boolean;
  noticeAfterMs?: number | undefined;
}

export interface CopiesOptions<T> {
  payments: readonly Payment[];
  /** Whether gateways hold it while it must wait. They hold only single payments. */
  isHeld: boolean;
  signal: AbortSignal;
  /** Its age at the start, which is below zero if the first copy must wait for handshakes. */
  ageMs: number;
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
  readonly #startedMs: number;
  readonly #deadlineAgesMs: number[];
  readonly #lease = new Lease();
  /** The age at which the next copy leaves, unless the lease ends sooner. */
  #plannedMs = 0;
  readonly #firstArchive = Math.floor(Math.random() * 256);
  #gateways: readonly string[];
  #first: { gateway: string; ageMs: number } | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;
  /** The requests to gateways that the next copy of the backlog replaces. */
  #requests: Scope;
  #sent = 0;
  #sentToArchives = 0;
  /** The number of the unanswered copy that is no hedge. */
  #awaited: number | undefined;
  /** Whether that is of a kind which a gateway holds. */
  #isAwaitedHeld = false;
  #isAsNew = true;
  /** Whether a gateway has given a reason to wait, in the first second or else since the last copy. */
  #isHeard = false;
  /** How many awaited copies in a row have found no gateway. */
  #lost = 0;

  constructor(private readonly options: CopiesOptions<T>) {
    const { payments, signal, ageMs, isOld } = options;
    // Pauses grow with the age, and should do so only for the copies that are sent from here.
    this.#startedMs = performance.now() - Math.min(ageMs, LONGEST_BACKOFF_MS);
    this.#deadlineAgesMs = payments.map(
      ({ terms }) =>
        this.#age + Number(terms.deadline / 1000n) - Math.max(Date.now(), Number(terms.issuedAt / 1000n)),
    );
    if (payments.some(({ terms }) => Date.now() - Number(terms.issuedAt / 1000n) > LONGEST_BACKOFF_MS))
      this.#lease.handleDoubt();
    this.#gateways = options.gateways(false);
    this.#requests = new Scope(signal);
    this.answer = new Promise((resolve) => {
      this.#resolve = resolve;
    });
    const second = setTimeout(() => this.#review(PROMISED_MS), PROMISED_MS - this.#age);
    signal.addEventListener("abort", () => [this.#timer, second].forEach(clearTimeout));
    if (isOld) this.#schedule(FIRST_DEADLINE_MS);
    else if (!signal.aborted) this.#send();
  }

  /** The network lists other gateways now. */
  handleRelisting(): void {
    this.#gateways = this.options.gateways(false);
  }

  get #age(): number {
    return performance.now() - this.#startedMs;
  }

  get #checkByMs(): number {
    return this.options.lastResorts().length > 0 ? this.#lease.checkByMs : Infinity;
  }

  #beforeDeadlines(waitMs: number): number {
    return this.#deadlineAgesMs.reduce((least, at) => beforeDeadlineMs(least, at - this.#age), waitMs);
  }

  #schedule(ms: number): void {
    this.#plannedMs = this.#age + this.#beforeDeadlines(ms);
    this.#setTimer();
  }

  #setTimer(): void {
    const { isHeld, withheld, signal } = this.options;
    clearTimeout(this.#timer);
    if (signal.aborted) return;
    const isChecked = isHeld && this.#sent > 0 && !withheld?.();
    const checkMs = isChecked ? Math.min(this.#lease.copyByMs, this.#checkByMs) : Infinity;
    const act = checkMs < this.#plannedMs ? () => this.#check() : () => this.#send();
    const setAtMs = this.#age;
    const dueMs = Math.max(Math.min(checkMs, this.#plannedMs), setAtMs);
    const wake = () => {
      const waitMs = this.#awaited === undefined ? 0 : this.#beforeDeadlines(graceMs(this.#age - dueMs));
      if (waitMs > 0) this.#timer = setTimeout(act, waitMs);
      else act();
    };
    this.#timer = setTimeout(wake, dueMs - setAtMs);
  }

  /** A single payment has waited as long as its lease allows. */
  #check(): void {
    const ageMs = this.#age + EARLY_MS;
    if (ageMs >= this.#lease.copyByMs || this.options.withheld?.()) {
      this.#send();
      return;
    }
    if (ageMs >= this.#checkByMs) this.#sendToArchive(true);
    this.#setTimer();
  }

  #review(ageMs = this.#age): void {
    if (this.#lease.isOverdue(ageMs, this.options.lastResorts().length > 0)) this.options.onOverdue?.();
  }

  #send(): void {
    const { isHeld, isOld, withheld, signal } = this.options;
    if (withheld?.()) {
      this.#schedule(patienceMs(this.#age));
      if (this.#age >= FIRST_DEADLINE_MS - ROUND_MS) this.options.onOverdue?.();
      return;
    }
    this.#review();
    const copy = this.#sent++;
    const isLeased = this.#deadlineAgesMs.every((at) =>
      this.#lease.sparesArchives(this.#age, at - this.#age),
    );
    this.#lease.handleCopy(this.#age);
    const attempt = copy === 0 && isOld ? "first" : attemptAt(this.#age, this.#isAsNew);
    if (this.#awaited === undefined || attempt === "backlog")
      [this.#awaited, this.#isAwaitedHeld] = [copy, isHeld && attempt !== "retry"];
    this.#isAsNew = false;
    const gateway = this.#gateways[copy % this.#gateways.length] ?? "";
    this.#first ??= { gateway, ageMs: Math.max(this.#age, 0) };
    if (!isLeased) this.#sendToArchives(copy);
    this.#schedule(isHeld ? this.#lease.patienceMs(this.#age) : patienceMs(this.#age));
    if (attempt === "backlog") this.#isHeard = false;
    if (attempt === "backlog" && isHeld) {
      this.#requests.end();
      this.#requests = new Scope(signal);
    }
    const [first, request] = [this.#first, this.#requests.signal];
    this.#ask(gateway, attempt, request, isHeld && attempt !== "retry" ? 0 : undefined).then(
      (answer) => {
        this.#resolve(answer);
        const hasBeatenHedge = copy === 0 && this.#sent > 1;
        this.options.onSuccess({
          gateway,
          first: first.gateway,
          tookMs: this.#age - first.ageMs,
          hasBeatenHedge,
        });
      },
      (error) => request.aborted || this.#handleFailure(copy, attempt, gateway, error),
    );
  }

  /** A notice ends a request, so the payment is posted again at once, on the same connection. */
  async #ask(gateway: string, attempt: Attempt, signal: AbortSignal, noticeAfterMs?: number): Promise<T> {
    const dueMs = this.#age + (noticeAfterMs ?? Infinity) - EARLY_MS;
    try {
      return await this.options.ask(gateway, attempt, signal, { noticeAfterMs });
    } catch (error) {
      const notice = error instanceof TallylineError ? error.members.outage : undefined;
      if (notice === undefined || this.#age < dueMs || signal.aborted || this.options.withheld?.())
        throw error;
      const lastedMs = this.options.lastedMs?.(notice);
      if (lastedMs === undefined) return this.#ask(gateway, "backlog", signal);
      if (this.#lease.handleNotice(this.#age, lastedMs)) this.#leaveWithHolder();
      return this.#ask(gateway, "backlog", signal, nextNoticeAfterMs(this.#age));
    }
  }

  /** An excused payment needs no copy until its lease ends, unless no gateway has it. */
  #leaveWithHolder(): void {
    if (this.#awaited !== undefined && this.#isAwaitedHeld) this.#schedule(this.#lease.copyByMs - this.#age);
  }

  #sendToArchives(copy: number): void {
    const [age, archives] = [this.#age, this.options.lastResorts()];
    if (reliesOnGateways(age, this.#isHeard)) return;
    const wanted = archivesToAsk(age, copy, this.#gateways.length, archives.length - this.#sentToArchives);
    for (let left = Math.min(wanted, archives.length); left > 0; left--) this.#sendToArchive(false);
  }

  #sendToArchive(isCheck: boolean): void {
    const { lastResorts, ask, signal, onSetback, onOverdue } = this.options;
    const archives = lastResorts();
    const archive = archives[(this.#firstArchive + this.#sentToArchives++) % archives.length] ?? "";
    this.#lease.handleCheck(this.#age);
    ask(archive, attemptAt(this.#age, true), signal, { isCheck }).then(
      (answer) => {
        onOverdue?.();
        this.#resolve(answer);
      },
      (error) => {
        onSetback(archive, error);
        if (!["busy", "no_quorum", "unreachable"].includes(error?.code)) this.#lease.handleDoubt();
        else if (error.code !== "unreachable" && this.#lease.handleShortage(this.#age))
          this.#leaveWithHolder();
        this.#review();
      },
    );
  }

  #handleFailure(copy: number, attempt: Attempt, gateway: string, error: unknown): void {
    this.options.onSetback(gateway, error);
    const failure = error instanceof TallylineError ? error : undefined;
    const [askedMs, isLost] = [failure?.members.retry_after_ms, failure?.code === "unreachable"];
    this.#isHeard ||= isReasonToWait(failure?.code);
    if (copy === this.#awaited) this.#lost = isLost ? this.#lost + 1 : 0;
    const isBusy = failure?.code === "busy" && this.options.isHeld;
    const isExcused = isBusy && gateway !== this.#first?.gateway && this.#lease.handleSecondOpinion(askedMs);
    if (!isBusy && (!isLost || this.#lost >= COPIES_IN_TIME)) this.#lease.handleDoubt();
    this.#review();
    if (copy !== this.#awaited) {
      const isNewestHedge = this.#awaited !== undefined && copy === this.#sent - 1;
      const ms = patienceAfterBusyHedgeMs(this.#age, askedMs);
      if (isExcused) this.#leaveWithHolder();
      else if (isNewestHedge && ms !== undefined) this.#schedule(ms);
      return;
    }
    this.#awaited = undefined;
    this.#isAsNew = isLost && attempt === "first" && this.#sent < this.#gateways.length;
    if (this.#isAsNew && this.#sent === 1) this.#gateways = this.options.gateways(true);
    // All the wallets that a gateway held learn of its death at once, and must not all call the next at once.
    const isBereft = isLost && this.#lease.isExcused && this.#age >= PROMISED_MS;
    this.#schedule(
      isBereft
        ? Math.random() * Math.min(this.#age, LONGEST_BACKOFF_MS)
        : this.#lease.pauseMs(attempt, this.#age, askedMs),
    );
  }
}
