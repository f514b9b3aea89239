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

/**
 * The same for a single payment, which a gateway holds for as long as it must wait. While archives bear that out, another copy
 * is needed only if they are wrong too, so each leaves at four times the age of the last.
 */
export function patienceWhenHeldMs(ageMs: number): number {
  return untilHedgeMs(ageMs) ?? Math.max(LONGEST_BACKOFF_MS, 3 * ageMs);
}

/** How long to wait after a copy that is no hedge was refused. `askedMs` is whatever the gateway said. */
export function pauseMs(refused: Attempt, ageMs: number, askedMs: unknown): number {
  if (refused === "first") return 0;
  const asked = typeof askedMs === "number" ? askedMs : 0;
  const longestMs = asked < LONGEST_RETRY_AFTER_MS ? Math.max(asked, LONGEST_BACKOFF_MS) : Infinity;
  return untilHedgeMs(ageMs) ?? Math.min(ageMs, longestMs);
}

/**
 * What gateways have said of a single payment. It is *excused* if one other than the first has asked it to wait for 4 s or more, and none
 * has said anything else. The whole network is then short of room or of a quorum, and more copies, or questions to archives, would only add to that.
 */
export class Excuse {
  #leastAskedMs = LONGEST_RETRY_AFTER_MS;
  #isSeconded = false;
  #isDoubted = false;
  #hasRested = false;

  get holds(): boolean {
    return this.#isSeconded && !this.#isDoubted && this.#leastAskedMs >= LONGEST_BACKOFF_MS;
  }

  handleBusy(askedMs: unknown, isAnother: boolean): void {
    this.#leastAskedMs = Math.min(this.#leastAskedMs, typeof askedMs === "number" ? askedMs : 0);
    this.#isSeconded ||= isAnother;
  }

  /** A gateway has refused the payment for another reason, or it was signed a while ago and may have ended, or later copies find no gateway. */
  handleDoubt(): void {
    this.#isDoubted = true;
  }

  /** The copy that a gateway held is lost, so the next must not wait for it. */
  handleLoss(): void {
    this.#hasRested = true;
  }

  /**
   * Whether to ask the archives about the payment. They are spared that in a stall too, unless there is a doubt. A wallet that
   * `hasLastResort` never needs to ask about an excused payment, since its copies for archives bring the proof.
   */
  isOverdue(ageMs: number, hasLastResort: boolean): boolean {
    const isExcused = hasLastResort && this.holds;
    return !isExcused && ageMs >= (this.#isDoubted || !hasLastResort ? PROMISED_MS : OUTAGE_MS);
  }

  /** Whether copies keep away from the archives. Gateways may lie, so that lasts only as long as a stall does. */
  sparesArchives(ageMs: number): boolean {
    return this.holds && ageMs < OUTAGE_MS;
  }

  /** For how long to put off the first copy after the hedges, which is due now. */
  takeRestMs(ageMs: number): number | undefined {
    if (ageMs < PROMISED_MS || !this.holds || this.#hasRested) return undefined;
    this.#hasRested = true;
    return this.#leastAskedMs > ageMs ? this.#leastAskedMs - ageMs : undefined;
  }
}

/**
 * The limit on every wait of a single payment, whatever gateways say or fail to say. From the end of a stall, an archive gets a copy every 4 s.
 * Such a *check* brings the proof if the network works. The next gateway gets one as often, unless an archive has lately refused the payment
 * for want of room or of a quorum.
 */
export class Checks {
  /** The ages at the newest copy for a gateway, and for an archive. */
  #copiedAtMs = 0;
  #checkedAtMs: number | undefined;
  #borneOutUntilMs = 0;

  handleCopy(ageMs: number): void {
    this.#copiedAtMs = ageMs;
  }

  handleCheck(ageMs: number): void {
    this.#checkedAtMs = ageMs;
  }

  /** An archive has said `busy` or `no_quorum`. That counts until the next check has had its time. */
  handleShortage(): void {
    this.#borneOutUntilMs = (this.#checkedAtMs ?? 0) + 2 * LONGEST_BACKOFF_MS;
  }

  /** The age by which the next gateway gets a copy. */
  get copyByMs(): number {
    return Math.max(this.#borneOutUntilMs, this.#copiedAtMs + LONGEST_BACKOFF_MS);
  }

  /** The age by which either is due. */
  nextMs(hasLastResort: boolean): number {
    const checkByMs = this.#checkedAtMs === undefined ? OUTAGE_MS : this.#checkedAtMs + LONGEST_BACKOFF_MS;
    return hasLastResort ? Math.min(checkByMs, this.copyByMs) : this.copyByMs;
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
