// Taking turns with another device of the same key.
//
// A payment must know all that lies below it, so a device that pays without a pause beats a slower one every time. The loser gets
// no yes, and the winner never hears of it. A cancel needs no such knowledge. So the loser knocks: it cancels one point that the
// winner has yet to reach, and the winner pauses when it gets there. Nothing here bears on safety, and none of it is saved.

import { isCancel, type Terms } from "../protocol/payment.js";
import { least } from "../protocol/range.js";

/** A knock's reference is this byte, and the number of seconds that it asks for. */
const KNOCK = 0xfb;
const SHORTEST_TURN_S = 2;
const LONGEST_TURN_S = 10;
/** A device knocks once it has lost so many runs in a row, and then after every second one. */
const LOSSES = 4;
/** A run that is older than this says nothing of who is paying now. */
const LATELY_MS = 30_000;

export interface Knock {
  /** How far above the first unsettled point it goes. */
  lead: bigint;
  reference: Uint8Array;
}

/** Times are steady. */
export class Turns {
  /** Until when it leaves the line to a device that has knocked. */
  givenUntilMs = 0;
  /** When it signed its last run, unless that was confirmed, and what the account had spent by then. */
  #lastRun: { atMs: number; spent: bigint } | undefined;
  /** How many runs in a row it had lost before that one. */
  #losses = 0;
  /** Where the highest knock that it has seen or signed ends. */
  #heardTo = 0n;
  /** Its own knock's point while the other device is on its way there, and what the account had spent at the last list. */
  #approach: { point: bigint; spent: bigint } | undefined;

  handleRun(nowMs: number, spent: bigint): void {
    this.#losses = this.#overtaken(nowMs, spent) ? this.#losses + 1 : 0;
    this.#lastRun = { atMs: nowMs, spent };
  }

  /** A transfer that was signed here is confirmed. */
  handleWin(): void {
    this.#lastRun = undefined;
  }

  /**
   * The knock that is due, if any. The points below it may have to be cancelled, so they take at most half of the `room` that the
   * allowance has beyond the bills.
   */
  pollKnock(nowMs: number, spent: bigint, room: bigint): Knock | undefined {
    const overtaken = this.#overtaken(nowMs, spent);
    if (!overtaken || this.#losses + 1 < LOSSES || room <= 0n) return undefined;
    this.#losses = LOSSES - 3;
    // A turn must hold the end of a lost try, a sweep and a run.
    const seconds = Math.min(Math.floor((3 * overtaken.tookMs) / 1000) + SHORTEST_TURN_S, LONGEST_TURN_S);
    return { lead: least(2n * overtaken.stride, room / 2n), reference: Uint8Array.of(KNOCK, seconds) };
  }

  handleKnock(point: bigint, spent: bigint): void {
    [this.#approach, this.#heardTo] = [{ point, spent }, point + 1n];
  }

  /** After each list: whether the other device still nears this one's knock. A sweep would only lose to it. */
  pollApproach(known: bigint, spent: bigint): boolean {
    const last = this.#approach;
    this.#approach = last && known < last.point && last.spent < spent ? { ...last, spent } : undefined;
    return this.#approach !== undefined;
  }

  /** An archive has shown this payment of the account's. */
  handleSeen(nowMs: number, terms: Terms): void {
    // Somebody has had the turn.
    if (!isCancel(terms) && terms.known >= this.#heardTo) this.givenUntilMs = 0;
    const [tag, seconds = 0] = terms.reference.length === 2 ? terms.reference : [];
    if (tag !== KNOCK || !isCancel(terms) || terms.offset < this.#heardTo) return;
    this.#heardTo = terms.offset + terms.amount;
    this.givenUntilMs = nowMs + 1000 * Math.min(seconds, LONGEST_TURN_S);
  }

  /** If others have paid since its last run: how long ago that run was, and how much they have spent. */
  #overtaken(nowMs: number, spent: bigint): { tookMs: number; stride: bigint } | undefined {
    const last = this.#lastRun;
    if (!last || nowMs >= last.atMs + LATELY_MS || spent <= last.spent) return undefined;
    return { tookMs: nowMs - last.atMs, stride: spent - last.spent };
  }
}
