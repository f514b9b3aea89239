// The copies of one payment, or of one run: when each leaves and where it goes, by the retry rule.

import { TallylineError } from "../error.js";
import type { Payment } from "../protocol/payment.js";
import {
  type Attempt,
  archivesToAsk,
  attemptAt,
  beforeDeadlineMs,
  Checks,
  COPIES_IN_TIME,
  EARLY_MS,
  Excuse,
  FIRST_DEADLINE_MS,
  isReasonToWait,
  LONGEST_BACKOFF_MS,
  PROMISED_MS,
  patienceAfterBusyHedgeMs,
  patienceMs,
  patienceWhenHeldMs,
  pauseMs,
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
  ask(server: string, attempt: Attempt, signal: AbortSignal, isCheck?: boolean): Promise<T>;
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
  readonly #excuse = new Excuse();
  readonly #checks = new Checks();
  /** The age at which the next copy leaves, unless the checks call for one sooner. */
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
      this.#excuse.handleDoubt();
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

  #schedule(ms: number): void {
    const waitMs = this.#deadlineAgesMs.reduce((least, at) => beforeDeadlineMs(least, at - this.#age), ms);
    this.#plannedMs = this.#age + waitMs;
    this.#setTimer();
  }

  #setTimer(): void {
    const { isHeld, withheld, signal, lastResorts } = this.options;
    clearTimeout(this.#timer);
    if (signal.aborted) return;
    const isChecked = isHeld && this.#sent > 0 && !withheld?.();
    const checkMs = isChecked ? this.#checks.nextMs(lastResorts().length > 0) : Infinity;
    const act = checkMs < this.#plannedMs ? () => this.#check() : () => this.#send();
    this.#timer = setTimeout(act, Math.max(Math.min(checkMs, this.#plannedMs) - this.#age, 0));
  }

  /** A single payment has waited as long as its checks allow. */
  #check(): void {
    const ageMs = this.#age + EARLY_MS;
    if (ageMs >= this.#checks.copyByMs || this.options.withheld?.()) {
      this.#send();
      return;
    }
    if (ageMs >= this.#checks.nextMs(this.options.lastResorts().length > 0)) this.#sendToArchive(true);
    this.#setTimer();
  }

  #review(ageMs = this.#age): void {
    if (this.#excuse.isOverdue(ageMs, this.options.lastResorts().length > 0)) this.options.onOverdue?.();
  }

  #send(): void {
    const { isHeld, isOld, withheld, signal, ask } = this.options;
    if (withheld?.()) {
      this.#schedule(patienceMs(this.#age));
      if (this.#age >= FIRST_DEADLINE_MS - ROUND_MS) this.options.onOverdue?.();
      return;
    }
    const restMs = this.#excuse.takeRestMs(this.#age);
    if (restMs !== undefined && this.#age + EARLY_MS < this.#checks.copyByMs) {
      this.#schedule(restMs);
      return;
    }
    this.#review();
    const copy = this.#sent++;
    this.#checks.handleCopy(this.#age);
    const attempt = copy === 0 && isOld ? "first" : attemptAt(this.#age, this.#isAsNew);
    if (this.#awaited === undefined || attempt === "backlog") this.#awaited = copy;
    this.#isAsNew = false;
    const gateway = this.#gateways[copy % this.#gateways.length] ?? "";
    this.#first ??= { gateway, ageMs: Math.max(this.#age, 0) };
    this.#sendToArchives(copy);
    this.#schedule((isHeld ? patienceWhenHeldMs : patienceMs)(this.#age));
    if (attempt === "backlog") this.#isHeard = false;
    if (attempt === "backlog" && isHeld) {
      this.#requests.end();
      this.#requests = new Scope(signal);
    }
    const [first, request] = [this.#first, this.#requests.signal];
    ask(gateway, attempt, request).then(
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

  #sendToArchives(copy: number): void {
    const [age, archives] = [this.#age, this.options.lastResorts()];
    if (reliesOnGateways(age, this.#isHeard) || this.#excuse.sparesArchives(age)) return;
    const wanted = archivesToAsk(age, copy, this.#gateways.length, archives.length - this.#sentToArchives);
    for (let left = Math.min(wanted, archives.length); left > 0; left--) this.#sendToArchive(false);
  }

  #sendToArchive(isCheck: boolean): void {
    const { lastResorts, ask, signal, onSetback, onOverdue } = this.options;
    const archives = lastResorts();
    const archive = archives[(this.#firstArchive + this.#sentToArchives++) % archives.length] ?? "";
    this.#checks.handleCheck(this.#age);
    ask(archive, attemptAt(this.#age, true), signal, isCheck).then(
      (answer) => {
        onOverdue?.();
        this.#resolve(answer);
      },
      (error) => {
        onSetback(archive, error);
        if (["busy", "no_quorum"].includes(error?.code)) this.#checks.handleShortage();
        else if (error?.code !== "unreachable") this.#excuse.handleDoubt();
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
    if (failure?.code === "busy" && this.options.isHeld)
      this.#excuse.handleBusy(askedMs, gateway !== this.#first?.gateway);
    else if (!isLost || this.#lost >= COPIES_IN_TIME) this.#excuse.handleDoubt();
    this.#review();
    if (copy !== this.#awaited) {
      const isNewestHedge = this.#awaited !== undefined && copy === this.#sent - 1;
      const ms = patienceAfterBusyHedgeMs(this.#age, askedMs);
      if (isNewestHedge && ms !== undefined) this.#schedule(ms);
      return;
    }
    this.#awaited = undefined;
    this.#isAsNew = isLost && attempt === "first" && this.#sent < this.#gateways.length;
    if (this.#isAsNew && this.#sent === 1) this.#gateways = this.options.gateways(true);
    if (isLost) this.#excuse.handleLoss();
    // All the wallets that a gateway held learn of its death at once, and must not all call the next at once.
    const isBereft = isLost && this.#excuse.holds && this.#age >= PROMISED_MS;
    this.#schedule(
      isBereft
        ? Math.random() * Math.min(this.#age, LONGEST_BACKOFF_MS)
        : pauseMs(attempt, this.#age, askedMs),
    );
  }
}
