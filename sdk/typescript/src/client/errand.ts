// The retry rule, for one payment or one run: which server is called next, and when (protocol §9). It has no timers and makes no requests.
//
// In its first second an errand hurries past servers that fail or are silent, to four gateways and five archives at most. After that it makes one
// call at a time, and each wait is about as long as all the earlier ones together. They grow more slowly in an outage through which no gateway holds it.

import {
  type Attempt,
  attemptAt,
  beforeDeadlineMs,
  COPIES_IN_TIME,
  FIRST_DEADLINE_MS,
  LONGEST_BACKOFF_MS,
  LONGEST_RETRY_AFTER_MS,
  OUTAGE_MS,
  PROMISED_MS,
  ROUND_MS,
  type Setback,
} from "./retry.js";

/** The most archives that are called in the first second, or in one move. */
const MAX_ARCHIVES = 5;
/** Two moves go to gateways, and then one to an archive. */
const MOVES_BETWEEN_ARCHIVES = 2;
/** Nobody tells a stranded errand when an outage ends, so its waits grow only with this part of its age. */
const STRANDED_DIVISOR = 8;
const HEDGES = COPIES_IN_TIME - 1;

/** One copy at one server. */
export interface Try {
  readonly server: string;
  readonly isArchive: boolean;
  readonly attempt: Attempt;
  readonly beganMs: number;
  /** What has ended it, if anything has. */
  setback?: Setback;
}

/** What an errand is told at its start, and how it acts. */
export interface Plan {
  /** The gateways in their order. If `isFirstLost`, those after the first are in another. */
  gateways(isFirstLost: boolean): readonly string[];
  archives(): readonly string[];
  /** Whether it is one payment, and not a run. */
  isSingle: boolean;
  /** For how long its bill has been under way. */
  ageMs: number;
  /** By how much its first request takes longer than the rule allows for. */
  leadMs: number;
  /** Whether it was signed a while ago, and so may have ended. */
  isOld: boolean;
  /** Its deadline, by the errand's clock. */
  expiresMs: number;
  send(copy: Try): void;
  hangUp(copy: Try): void;
  /** The payment is to be looked up at the archives. It is called once at most. */
  lookUp(): void;
}

type Stage =
  /** It may still be in time, and has passed so many of the hedges' times. */
  | { is: "hurrying"; hedges: number }
  /** Its next move is due then, and so many go to gateways before one goes to an archive. */
  | { is: "waiting"; untilMs: number; beforeArchive: number };

/** The calls of the first second, or of one move. */
const newRound = () => ({ gateways: 0, unreachedGateways: 0, archives: 0, hasMetBusy: false });
const hedgeAgeMs = (hedges: number) => FIRST_DEADLINE_MS + hedges * ROUND_MS;
const isLiveAtAGateway = (copy: Try) => !copy.isArchive && !copy.setback;

export class Errand {
  /** When its age was, or will be, zero. */
  readonly bornMs: number;
  #stage: Stage = { is: "hurrying", hedges: 0 };
  #round = newRound();
  #tries: Try[] = [];
  #gateways: readonly string[];
  /** Whether there is a reason, other than lateness, to ask the archives. */
  #doubt: "none" | "raised" | "looked up";
  /** When it last had a proof for a part of it. */
  #advancedAtMs: number | undefined;
  #moves = 0;
  #gatewaysCalled = 0;
  #nextArchive = Math.floor(Math.random() * 256);
  /** For how long after the payment's date the newest notice shows an outage. */
  #noticedMs = -1;
  /** Whether no gateway has refused a copy. */
  #isAsNew = true;
  /** Whether a gateway has shown that it works. */
  #isHeard = false;
  /** Whether the last gateway to answer gave what may be an outage's answer, and did not hold it: `no_quorum`, or `busy` to a run. */
  #isStranded = false;

  /** Begins, by calling the first gateway. */
  constructor(
    nowMs: number,
    private readonly plan: Plan,
  ) {
    const isLate = plan.ageMs >= PROMISED_MS;
    // Waits grow with the age, and should do so only for the calls that are made from here.
    this.bornMs = isLate ? nowMs - Math.min(plan.ageMs, LONGEST_BACKOFF_MS) : nowMs + plan.leadMs;
    // With no archive to send a copy to, a look-up is the only way past the gateways.
    this.#doubt = plan.isOld || plan.archives().length === 0 ? "raised" : "none";
    this.#gateways = plan.gateways(false);
    this.#callNext(nowMs);
    if (isLate) this.#stopHurrying(nowMs, nowMs);
  }

  /** When to call `handleTimeout`. */
  get dueMs(): number {
    const stage = this.#stage;
    return Math.min(
      stage.is === "hurrying" ? this.bornMs + hedgeAgeMs(stage.hedges) : stage.untilMs,
      this.#lookUpAtMs,
    );
  }

  /** Whether a gateway has a copy that it has not answered. */
  get isAwaiting(): boolean {
    return this.#tries.some(isLiveAtAGateway);
  }

  /** The network lists other gateways now. */
  handleRelisting(): void {
    this.#gateways = this.plan.gateways(false);
  }

  /** A part of a run has its proofs, so the rest starts afresh with short waits. */
  handleProgress(nowMs: number): void {
    this.#advancedAtMs = nowMs;
    this.#isHeard = true;
    if (this.#stage.is === "waiting") this.#stage.beforeArchive = MOVES_BETWEEN_ARCHIVES;
  }

  /**
   * The gateway that has this copy shows the archives' word that an outage has lasted for so long after the payment's date.
   * It keeps the payment for as long again. But the archives may be cut off, so moves still come at ages that grow fourfold.
   */
  handleNotice(nowMs: number, held: Try, lastedMs: number): void {
    if (!this.#tries.includes(held) || lastedMs < 0 || lastedMs <= this.#noticedMs) return;
    this.#noticedMs = lastedMs;
    this.#isHeard = true;
    const latestMs = Math.max(LONGEST_RETRY_AFTER_MS, 4 * (held.beganMs - this.bornMs));
    const ageMs = Math.min(2 * Math.min(lastedMs, nowMs - this.bornMs) + LONGEST_BACKOFF_MS, latestMs);
    const plannedMs = this.#stage.is === "waiting" ? this.#stage.untilMs : 0;
    const untilMs = Math.max(this.#after(nowMs, this.bornMs + ageMs - nowMs), plannedMs);
    this.#stage = { is: "waiting", untilMs, beforeArchive: MOVES_BETWEEN_ARCHIVES };
    this.#hangUp((it) => it !== held && !it.isArchive);
  }

  /** A call has ended without a proof. */
  handleSetback(nowMs: number, ended: Try, setback: Setback): void {
    if (!this.#tries.includes(ended) || ended.setback) return;
    ended.setback = setback;
    if (setback === "refused") this.#raiseDoubt();
    // A server that fails later than this has many wallets, which must not all call the next at once.
    const isPrompt = nowMs - ended.beganMs < PROMISED_MS + this.plan.leadMs;
    const isLost = setback === "unreachable" || setback === "broken";
    if (!ended.isArchive && !isLost)
      this.#isStranded = setback === "unable" || (setback !== "shut" && !this.plan.isSingle);
    const isReplaced = ended.isArchive
      ? (isLost || (setback === "unable" && this.#moves === 0)) && isPrompt && this.#callArchive(nowMs)
      : this.#handleGatewaysSetback(nowMs, setback) && isPrompt && this.#callNext(nowMs);
    // None of these comes of a lack of room, so calling again soon feeds no overload.
    const isNoShortage = setback === "unreachable" || setback === "refused" || (isLost && !isPrompt);
    const ageMs = nowMs - this.bornMs;
    if (!isReplaced && isNoShortage)
      this.#moveWithin(nowMs, Math.min(Math.max(ageMs, PROMISED_MS), LONGEST_BACKOFF_MS));
    else if (this.#isStranded)
      this.#moveWithin(nowMs, Math.max(LONGEST_BACKOFF_MS, ageMs / STRANDED_DIVISOR));
  }

  /** Makes the calls that are due. */
  handleTimeout(nowMs: number): void {
    const stage = this.#stage;
    if (this.#lookUpAtMs <= nowMs) {
      this.#doubt = "looked up";
      this.plan.lookUp();
    }
    if (this.dueMs > nowMs) return;
    if (stage.is === "hurrying") this.#hedge(nowMs, stage.hedges + 1);
    else this.#makeMove(nowMs, stage.beforeArchive);
  }

  /** Says whether another server is to be called in its place. */
  #handleGatewaysSetback(nowMs: number, setback: Setback): boolean {
    if (setback === "unreachable") this.#round.unreachedGateways++;
    if (setback === "unreachable" || setback === "broken") return true;
    this.#isAsNew &&= setback === "shut";
    if (setback === "unable") {
      this.#raiseDoubt();
      return true;
    }
    this.#isHeard = true;
    // One gateway may lie. But if a second cannot serve the payment either, further calls would only add to the load.
    const isSecond = this.#round.hasMetBusy || this.isAwaiting;
    const isOverloaded = setback === "overloaded" || setback === "shut";
    this.#round.hasMetBusy ||= setback !== "refused";
    if (this.#stage.is !== "hurrying") return false;
    if (isOverloaded && isSecond) this.#stopHurrying(nowMs, this.bornMs);
    return !isSecond && (this.#round.gateways === 1 || isOverloaded);
  }

  /** Makes the hedge with this number, from one on. */
  #hedge(nowMs: number, number: number): void {
    const hasUntried = this.#hasUntriedGateway;
    if (this.#round.gateways < COPIES_IN_TIME || hasUntried) this.#callGateway(nowMs);
    if (!this.#isHeard && (number > 1 || !hasUntried)) {
      // Any of the archives may be the only one that is up.
      while (this.#callArchive(nowMs) && number === HEDGES);
    }
    this.#stage = { is: "hurrying", hedges: number };
    if (number === HEDGES) this.#stopHurrying(nowMs, this.bornMs);
  }

  /** The first move comes as long after `fromMs` as a stall may last, or a little sooner. */
  #stopHurrying(nowMs: number, fromMs: number): void {
    const atMs = fromMs + OUTAGE_MS - Math.random() * (OUTAGE_MS - PROMISED_MS - FIRST_DEADLINE_MS);
    const beforeArchive =
      this.#hasUntriedGateway || this.#advancedAtMs !== undefined ? MOVES_BETWEEN_ARCHIVES : 0;
    // A process that has stood still has only just made its calls.
    const untilMs = this.#after(nowMs, Math.max(atMs - nowMs, FIRST_DEADLINE_MS));
    this.#stage = { is: "waiting", untilMs, beforeArchive };
  }

  #makeMove(nowMs: number, beforeArchive: number): void {
    this.#moves++;
    this.#round = newRound();
    this.#hangUp((it) => !isLiveAtAGateway(it));
    const isToArchive = beforeArchive === 0 && this.#callArchive(nowMs);
    // The archive may hang, so it does not take the place of a gateway that may have its quorum back.
    if (!isToArchive || (this.#isStranded && !this.isAwaiting)) this.#callNext(nowMs);
    const waitMs =
      (nowMs - (this.#advancedAtMs ?? this.bornMs) + LONGEST_BACKOFF_MS) * (1 - Math.random() / 2);
    this.#stage = {
      is: "waiting",
      untilMs: this.#after(nowMs, waitMs),
      beforeArchive: beforeArchive > 0 ? beforeArchive - 1 : MOVES_BETWEEN_ARCHIVES,
    };
  }

  #moveWithin(nowMs: number, longestMs: number): void {
    if (this.#stage.is !== "waiting" || this.isAwaiting) return;
    this.#stage.untilMs = Math.min(this.#stage.untilMs, nowMs + longestMs * (1 - Math.random() / 2));
  }

  /** Calls a gateway that this round has not, or else an archive. Says whether it has called anyone. */
  #callNext(nowMs: number): boolean {
    if (this.#hasUntriedGateway) return this.#callGateway(nowMs);
    if (this.#round.hasMetBusy || (this.#isHeard && this.#moves === 0)) return false;
    // The gateways may have moved.
    if (this.#tries.every((it) => it.isArchive || it.setback === "unreachable")) this.#raiseDoubt();
    return this.#callArchive(nowMs);
  }

  /** A call that reaches nobody costs no gateway anything, so a few of those do not count. */
  get #hasUntriedGateway(): boolean {
    const { gateways, unreachedGateways } = this.#round;
    return (
      gateways < Math.min(COPIES_IN_TIME + Math.min(unreachedGateways, COPIES_IN_TIME), this.#gateways.length)
    );
  }

  /** Gateways take turns in the list's order, so that payments which have shared a bundle stay together. */
  #callGateway(nowMs: number): boolean {
    if (this.#gatewaysCalled === 1 && !this.isAwaiting) this.#gateways = this.plan.gateways(true);
    const next = () => this.#gateways[this.#gatewaysCalled++ % this.#gateways.length] ?? "";
    const awaits = (server: string) => this.#tries.some((it) => it.server === server && isLiveAtAGateway(it));
    let server = next();
    // A move is away from the gateway that has kept the payment.
    if (this.#round.gateways === 0 && awaits(server)) server = next();
    this.#round.gateways++;
    if (this.#moves > 0) this.#hangUp(isLiveAtAGateway);
    if (awaits(server)) return false;
    return this.#send(nowMs, server, false, this.#isAsNew && !this.isAwaiting);
  }

  #callArchive(nowMs: number): boolean {
    const archives = this.plan.archives();
    if (this.#round.archives >= Math.min(archives.length, MAX_ARCHIVES)) return false;
    this.#round.archives++;
    return this.#send(nowMs, archives[this.#nextArchive++ % archives.length] ?? "", true, true);
  }

  #send(beganMs: number, server: string, isArchive: boolean, isAsNew: boolean): true {
    const copy = { server, isArchive, beganMs, attempt: attemptAt(beganMs - this.bornMs, isAsNew) };
    this.#tries.push(copy);
    this.plan.send(copy);
    return true;
  }

  /** An archive's request is forgotten and not ended, since it has a time limit of its own. */
  #hangUp(isOver: (copy: Try) => boolean): void {
    const over = this.#tries.filter(isOver);
    this.#tries = this.#tries.filter((it) => !over.includes(it));
    for (const copy of over.filter(isLiveAtAGateway)) this.plan.hangUp(copy);
  }

  #raiseDoubt(): void {
    if (this.#doubt === "none") this.#doubt = "raised";
  }

  get #lookUpAtMs(): number {
    return this.#doubt === "raised" ? this.bornMs + PROMISED_MS : Infinity;
  }

  #after(nowMs: number, waitMs: number): number {
    return nowMs + beforeDeadlineMs(waitMs, this.plan.expiresMs - nowMs);
  }
}
