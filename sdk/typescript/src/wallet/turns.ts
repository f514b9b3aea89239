// Taking turns with another device of the same key.
//
// A payment must know all that lies below it, so a device that pays without a pause beats a slower one every time. The loser gets
// no yes, and the winner never hears of it. A cancel needs no such knowledge. So the loser knocks: it cancels one point that the
// winner has yet to reach, and the winner pauses when it gets there. Nothing here bears on safety, and none of it is saved.

import { isCancel, type Terms } from "../protocol/payment.js";
import { covers, greatest, least } from "../protocol/range.js";
import type { Ledger } from "./ledger.js";

/** A knock's reference is this byte, and the number of seconds that it asks for. */
const KNOCK = 0xfb;
const SHORTEST_TURN_S = 2;
const LONGEST_TURN_S = 10;
/** A device knocks once it has lost so many runs in a row. */
const LOSSES = 4;
/** So many are enough after a knock, or if they have taken `SLOW_MS`. One loss shows only that the device was out of date. */
const FEWEST_LOSSES = 2;
const SLOW_MS = 3000;
/** After so long with no turn wanted, its losses say nothing of who is paying now. Nor does a knock after so long with nothing paid. */
const LATELY_MS = 30_000;
/** A knock lies so many of the other device's strides ahead. */
const STRIDES = 2n;
/** A device that is still reading knocks only if it needs no longer than this to catch up. It must not hold the other up for hours. */
const LONGEST_BACKLOG_MS = 60_000n;

/** A point to cancel. */
export interface Knock {
  point: bigint;
  reference: Uint8Array;
}

/** The runs since its last win. A note counts as one. */
interface Streak {
  runs: number;
  /** From when `FEWEST_LOSSES` are enough. */
  slowFromMs: number;
  /** When it signed the last, and what the account had spent by then. */
  atMs: number;
  spent: bigint;
}

/** The other device is on its way to this one's knock. */
interface Approach {
  first: Knock;
  /** The point of the newest knock, which is the first or lies below it. */
  newest: bigint;
  /** How many strides ahead a nearer knock would lie. */
  strides: bigint;
  /** What the account had spent at the last list, and how much of that since the list before. */
  spent: bigint;
  stride: bigint;
}

type Line = Pick<Ledger, "known" | "spent" | "released">;

export const isKnock = (terms: Terms): boolean =>
  isCancel(terms) && terms.reference.length === 2 && terms.reference[0] === KNOCK;

/** A transfer or a note, as against a sweep or a knock. */
export const isClaim = (terms: Terms): boolean =>
  !isCancel(terms) || (terms.reference.length > 0 && !isKnock(terms));

/** Times are steady. */
export class Turns {
  /** Until when it leaves the line to a device that has knocked. */
  givenUntilMs = 0;
  /** When it last wanted a turn. */
  #wantedAtMs = 0;
  #streak: Streak | undefined;
  /** Where the highest knock that it has seen or signed ends. */
  #heardTo = 0n;
  #approach: Approach | undefined;
  /** Where its last knock since a win lay, and how far ahead that seemed. */
  #aim: { point: bigint; lead: bigint } | undefined;
  /** Where the line ended, and how far it had been read, at the last few looks during this list. */
  #heads: { atMs: number; head: bigint; known: bigint }[] = [];

  /** Some task waits for its turn. */
  handleWant(nowMs: number): void {
    if (nowMs >= this.#wantedAtMs + LATELY_MS)
      [this.#streak, this.#approach, this.#aim, this.#heads] = [undefined, undefined, undefined, []];
    this.#wantedAtMs = nowMs;
  }

  handleRun(atMs: number, spent: bigint): void {
    const { runs = 0, slowFromMs = atMs + SLOW_MS } = this.#lost(spent) ?? {};
    this.#streak = { runs: runs + 1, slowFromMs, atMs, spent };
  }

  /** A claim that was signed here is confirmed. */
  handleWin(): void {
    [this.#streak, this.#aim] = [undefined, undefined];
  }

  /** The knock that is due in place of a run, if any. The allowance has `room` beyond that run. */
  pollKnock(nowMs: number, line: Line, room: bigint): Knock | undefined {
    const { known, spent } = line;
    const lost = this.#lost(spent);
    if (!lost || room <= 0n || lost.runs < (nowMs < lost.slowFromMs ? LOSSES : FEWEST_LOSSES))
      return undefined;
    // A turn must hold the end of a lost try, a sweep and a run.
    const tookMs = Math.ceil(nowMs - lost.atMs);
    const seconds = Math.floor((3 * tookMs) / 1000) + SHORTEST_TURN_S;
    // A try that lasted through an outage counts only for its last part.
    const stride = ((spent - lost.spent) * BigInt(LATELY_MS)) / BigInt(Math.max(tookMs, LATELY_MS));
    return this.#knock(this.#aimBeyond(known, stride, room, line), seconds, spent);
  }

  /**
   * While a list is being read, the account's transfers are seen to reach `head`. A device that reads too slowly ever to get there
   * loses no run, so it knocks from behind. The allowance has `room` beyond `head`.
   */
  pollOutrun(atMs: number, line: Line, head: bigint, room: bigint): Knock | undefined {
    const { known, spent } = line;
    const isMoving = head > (this.#heads.at(-1)?.head ?? head) && head > (this.#approach?.first.point ?? 0n);
    this.#heads = [...(isMoving ? this.#heads.slice(-3) : []), { atMs, head, known }];
    const [oldest, ...later] = this.#heads;
    if (!oldest || later.length < (this.#approach ? 2 : 3) || room <= 0n) return undefined;
    const [read, paid, tookMs] = [
      known - oldest.known,
      head - oldest.head,
      BigInt(Math.ceil(atMs - oldest.atMs)),
    ];
    if (read >= 2n * paid || (head - known) * tookMs > read * LONGEST_BACKLOG_MS) return undefined;
    const point = this.#aimBeyond(head, paid / BigInt(later.length), room, line);
    return this.#knock(point, LONGEST_TURN_S, spent);
  }

  /** After each list: whether the other device still nears this one's knock. A sweep would only lose to it. */
  pollApproach({ known, spent }: Line): boolean {
    const last = this.#approach;
    this.#heads = [];
    this.#approach =
      last && known < last.first.point ? { ...last, spent, stride: spent - last.spent } : undefined;
    return (this.#approach?.stride ?? 0n) > 0n;
  }

  /** A nearer knock, if the other device has slowed so much that it would take long to reach those that there are. */
  pollNearer(known: bigint): Knock | undefined {
    const approach = this.#approach;
    if (!approach) return undefined;
    // A knock that the other device has passed came too late, so the next goes further ahead.
    const [next, strides] =
      known <= approach.newest
        ? [approach.newest, approach.strides]
        : [approach.first.point, 2n * approach.strides];
    const ahead = approach.stride * strides;
    approach.stride = 0n;
    if (ahead <= 0n || ahead >= (next - known) / 8n) return undefined;
    [approach.newest, approach.strides] = [known + ahead, strides];
    return { ...approach.first, point: approach.newest };
  }

  /** An archive has shown this payment of the account's. It and the newest transfer are at least `idleMs` old. */
  handleSeen(nowMs: number, terms: Terms, idleMs: number): void {
    // Somebody has had the turn.
    if (!isCancel(terms) && terms.known >= this.#heardTo) this.givenUntilMs = 0;
    if (!isKnock(terms) || terms.offset < this.#heardTo) return;
    this.#heardTo = terms.offset + terms.amount;
    if (idleMs < LATELY_MS)
      this.givenUntilMs = nowMs + 1000 * Math.min(terms.reference[1] ?? 0, LONGEST_TURN_S);
  }

  /** Its streak, if others have paid since the last run of it. */
  #lost(spent: bigint): Streak | undefined {
    return this.#streak && this.#streak.spent < spent ? this.#streak : undefined;
  }

  /**
   * Where to knock. A lost run may show only the one payment that beat it, so a `stride` can be far too short. If the other device
   * spent the last knock's point first, this one lies twice as far ahead. The points below it may have to be cancelled, so they take at
   * most half of the room.
   */
  #aimBeyond(from: bigint, stride: bigint, room: bigint, { known, released }: Line): bigint {
    const last = this.#aim;
    const wasLate =
      last && last.point < known && !covers(released, { start: last.point, end: last.point + 1n });
    const lead = least(greatest(STRIDES * stride, wasLate ? 2n * last.lead : 0n), room / 2n);
    this.#aim = { point: from + lead, lead };
    return this.#aim.point;
  }

  #knock(point: bigint, seconds: number, spent: bigint): Knock {
    const first = { point, reference: Uint8Array.of(KNOCK, Math.min(seconds, LONGEST_TURN_S)) };
    this.#streak &&= { ...this.#streak, runs: 0, slowFromMs: 0 };
    this.#approach = { first, newest: point, strides: STRIDES, spent, stride: 0n };
    this.#heardTo = point + 1n;
    return first;
  }
}
