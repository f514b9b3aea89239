// When a payment is sent again (protocol §9). Each copy goes to the next gateway. An age is the time since the first copy was written.

export type Attempt = "first" | "retry" | "backlog";

export const FIRST_DEADLINE_MS = 500;
/** The round trip to a gateway that the rule allows for, and the time between two hedges. */
export const ROUND_MS = 100;
const LAST_RESORT_MS = FIRST_DEADLINE_MS + ROUND_MS;
const HEDGES_MS = [FIRST_DEADLINE_MS, LAST_RESORT_MS, LAST_RESORT_MS + ROUND_MS];
export const PROMISED_MS = 1000;
const OUTAGE_MS = 2200;
export const LONGEST_BACKOFF_MS = 4000;
const LONGEST_RETRY_AFTER_MS = 30_000;
/** A delay up to this is noise. */
const SLACK_MS = 50;
/** About so many times a payment waits for its process to run, from dialling to the receipt. */
const TURNS_A_PAYMENT = 8;

/** How many gateways a payment tries within its second. */
export const COPIES_IN_TIME = 1 + HEDGES_MS.length;

/** A timer can fire a little early, and that must not pass for the next hedge's time. */
export const EARLY_MS = 5;
const untilHedgeMs = (ageMs: number) => HEDGES_MS.map((at) => at - ageMs).find((ms) => ms > EARLY_MS);

/** What to tell a gateway about a copy. It `isAsNew` if every copy so far had no connection or lost it, and some gateway is still untried. */
export function attemptAt(ageMs: number, isAsNew: boolean): Attempt {
  if (ageMs >= PROMISED_MS) return "backlog";
  return isAsNew ? "first" : "retry";
}

/** How long to wait for the answer to a copy that leaves now, before sending another. */
export function patienceMs(ageMs: number): number {
  return untilHedgeMs(ageMs) ?? LONGEST_BACKOFF_MS;
}

/** How long to wait after a copy that is no hedge was refused. `askedMs` is whatever the gateway said. */
export function pauseMs(refused: Attempt, ageMs: number, askedMs: unknown): number {
  if (refused === "first") return 0;
  const asked = typeof askedMs === "number" ? askedMs : 0;
  const longestMs = asked < LONGEST_RETRY_AFTER_MS ? Math.max(asked, LONGEST_BACKOFF_MS) : Infinity;
  return untilHedgeMs(ageMs) ?? Math.min(ageMs, longestMs);
}

const isLong = (askedMs: unknown): askedMs is number =>
  typeof askedMs === "number" && askedMs >= LONGEST_BACKOFF_MS;
const asLongAgainMs = (ageMs: number) => ageMs + Math.max(ageMs, LONGEST_BACKOFF_MS);

/** How long a wallet that has just had a notice asks its holder to wait before the next. That comes well before the lease ends. */
export const nextNoticeAfterMs = (ageMs: number): number => Math.round(Math.max(ageMs, 0)) + OUTAGE_MS;

/**
 * How long a single payment is left with the gateway that holds it, and when an archive gets a copy, which is called a *check*.
 *
 * Whatever anyone says or fails to say, the next copy leaves once the payment has waited as long again, and so does the next check. So a holder
 * that hangs or lies can only double a wait, and copies grow with the logarithm of the wait. The archives' word that there is an outage starts
 * both times anew. A holder renews that word, so an honest outage costs no copy at all.
 */
export class Lease {
  /** The ages by which the next gateway gets a copy, and the next archive. */
  copyByMs = LONGEST_BACKOFF_MS;
  checkByMs = OUTAGE_MS;
  #copiedAtMs = 0;
  /** For how long after its date the newest notice shows an outage. */
  #noticedMs = -1;
  #isVouchedFor = false;
  #isDoubted = false;
  /** Whether a gateway has renewed the excuse since the newest copy left. */
  #isRenewed = false;

  /**
   * Whether somebody other than its holder says that the whole network is short of room or of a quorum, and nobody has said anything else.
   * Hedges, and copies for archives beside the checks, would then only add to that.
   */
  get isExcused(): boolean {
    return this.#isVouchedFor && !this.#isDoubted;
  }

  /**
   * Whether the copy that is about to leave goes to no archive, with so much time left until the deadline. A check that the deadline
   * would hasten is waited for only while gateways renew the excuse, or gateways that hang would keep the payment until it dies.
   */
  sparesArchives(ageMs: number, leftMs: number): boolean {
    const waitMs = this.checkByMs - ageMs - EARLY_MS;
    return this.isExcused && waitMs > 0 && (this.#isRenewed || beforeDeadlineMs(waitMs, leftMs) === waitMs);
  }

  handleCopy(ageMs: number): void {
    [this.#copiedAtMs, this.#isRenewed] = [ageMs, false];
    this.copyByMs = Math.max(this.copyByMs, asLongAgainMs(ageMs));
  }

  handleCheck(ageMs: number): void {
    this.checkByMs = Math.max(this.checkByMs, asLongAgainMs(ageMs));
  }

  /** A gateway other than the first copy's is busy, and has asked for this. Says whether that excuses the payment. */
  handleSecondOpinion(askedMs: unknown): boolean {
    if (isLong(askedMs)) [this.#isVouchedFor, this.#isRenewed] = [true, true];
    return isLong(askedMs) && this.isExcused;
  }

  /** An archive has refused a copy for want of room or of a quorum. It may lie, so that only bears out an excuse. Says whether it does. */
  handleShortage(ageMs: number): boolean {
    if (this.isExcused) this.checkByMs = Math.max(this.checkByMs, this.#extend(ageMs));
    return this.isExcused;
  }

  /** A notice shows that an outage has lasted for so long after the payment's date. Says whether that is news. */
  handleNotice(ageMs: number, lastedMs: number): boolean {
    if (lastedMs < 0 || lastedMs <= this.#noticedMs) return false;
    // A gateway comes first, since the archives have room for few.
    this.checkByMs = Math.max(this.checkByMs, 2 * this.#extend(Math.min(lastedMs, ageMs)));
    [this.#noticedMs, this.#isVouchedFor, this.#isRenewed] = [lastedMs, true, true];
    return this.copyByMs > ageMs;
  }

  /** Archives that are cut off must not let one liar keep a payment for good, so a copy leaves at 30 s, and then at four times the age of the last. */
  #extend(ageMs: number): number {
    const longestMs = Math.max(LONGEST_RETRY_AFTER_MS, 4 * this.#copiedAtMs);
    const untilMs = Math.min(2 * ageMs + LONGEST_BACKOFF_MS, longestMs);
    this.copyByMs = Math.max(this.copyByMs, untilMs);
    return untilMs;
  }

  /** A gateway has refused the payment for another reason, or it was signed a while ago and may have ended, or later copies find no gateway. */
  handleDoubt(): void {
    this.#isDoubted = true;
  }

  /** The same as `pauseMs`, but an excused payment that has found no seat waits for as long as it was asked to. */
  pauseMs(refused: Attempt, ageMs: number, askedMs: unknown): number {
    const isUnseated = this.isExcused && refused !== "retry" && isLong(askedMs);
    return Math.max(pauseMs(refused, ageMs, askedMs), isUnseated ? askedMs : 0);
  }

  /** Whether to ask all the archives about the payment. A wallet that `hasLastResort` needs that only in a doubt, since its checks bring the proof. */
  isOverdue(ageMs: number, hasLastResort: boolean): boolean {
    return ageMs >= PROMISED_MS && (this.#isDoubted || !hasLastResort);
  }

  /** How long to wait for the answer to a copy that has just left. */
  patienceMs(ageMs: number): number {
    return (this.isExcused ? undefined : untilHedgeMs(ageMs)) ?? Math.max(this.copyByMs - ageMs, 0);
  }
}

/**
 * Shortens any wait to half of the time that is left until the deadline, so that a payment does not sleep through the end of an outage
 * and die. In its last moments it is not hurried, since a copy could hardly be in time.
 */
export function beforeDeadlineMs(waitMs: number, leftMs: number): number {
  return leftMs < FIRST_DEADLINE_MS ? waitMs : Math.min(waitMs, leftMs / 2);
}

/**
 * A timer that fires late shows that this process was suspended, or is short of time. The answer may then be here unread, and a copy would
 * cost far more than reading it does. So a wallet first waits for the time that a payment takes at that pace.
 */
export function graceMs(lateMs: number): number {
  return lateMs > SLACK_MS ? Math.min(TURNS_A_PAYMENT * lateMs, LONGEST_BACKOFF_MS) : 0;
}

/**
 * Whether a failure suggests that another way to the validators would do no better. A gateway with no quorum may merely be cut off, and
 * one that calls a valid payment invalid is lying.
 */
export function isReasonToWait(code: string | undefined): boolean {
  return code !== "unreachable" && code !== "no_quorum" && code !== "invalid_payment";
}

/** Whether a payment is left to the gateways alone. A gateway's reason to wait may be a lie, so it holds only for as long as a stall lasts. */
export function reliesOnGateways(ageMs: number, hasReasonToWait: boolean): boolean {
  return hasReasonToWait && ageMs < OUTAGE_MS;
}

/**
 * To how many archives the next copy also goes, if the payment does not rely on the gateways. A second gateway that was merely
 * short of room would have refused by then. The last hedge goes to four more that are `untried`, since any of them may be the only one that is up.
 */
export function archivesToAsk(ageMs: number, copies: number, gateways: number, untried: number): number {
  if (copies < gateways && (copies === 0 || ageMs + EARLY_MS < LAST_RESORT_MS)) return 0;
  return untilHedgeMs(ageMs) === undefined && ageMs < PROMISED_MS
    ? Math.min(Math.max(untried, 0), COPIES_IN_TIME)
    : 1;
}

/** How long to go on waiting for an earlier copy, if the newest is a hedge and a busy gateway has asked for this. It matters only after the last. */
export function patienceAfterBusyHedgeMs(ageMs: number, askedMs: unknown): number | undefined {
  if (typeof askedMs !== "number" || askedMs >= PROMISED_MS || untilHedgeMs(ageMs) !== undefined)
    return undefined;
  return Math.max(askedMs, PROMISED_MS + EARLY_MS - ageMs);
}

/** The same gateways in the same circle, starting anywhere. */
export function fromARandomOne(gateways: readonly string[]): string[] {
  const first = Math.floor(Math.random() * gateways.length);
  return [...gateways.slice(first), ...gateways.slice(0, first)];
}
