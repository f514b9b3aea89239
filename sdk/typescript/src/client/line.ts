// What the validators' votes prove about an account's line (protocol §9).
//
// A point is *taken* once a fatal number of validators are known to have voted for known payments that cover it. Any other
// payment that covers it is dead. It is *released* if those payments move no money. It is *closed* if it is spent, or so released
// that the bank will see it whichever votes liars keep out of their logs.

import type { Quorum } from "../protocol/bounds.js";
import type { Hex } from "../protocol/codec.js";
import { joined, overlap, type Range, uncovered } from "../protocol/range.js";

export class Line {
  taken: Range[] = [];
  closed: Range[] = [];
  released: Range[] = [];
  readonly #votes = new Map<Hex, { range: Range; voters: Set<number> }>();

  constructor(
    private readonly quorum: Quorum,
    /** Whether a payment is dead, or a cancel. */
    private readonly isVoid: (id: Hex) => boolean,
  ) {}

  votersOf(id: Hex): ReadonlySet<number> {
    return this.#votes.get(id)?.voters ?? new Set();
  }

  /** Takes verified votes for a payment. */
  vote(id: Hex, range: Range, voters: readonly number[]): void {
    this.#votes.set(id, { range, voters: new Set([...this.votersOf(id), ...voters]) });
    this.recount(range);
  }

  close(range: Range, isReleased: boolean): void {
    this.taken = joined(this.taken, range);
    this.closed = joined(this.closed, range);
    if (isReleased) this.released = joined(this.released, range);
  }

  /** Counts again wherever a payment has gained votes, or has died. */
  recount(within: Range): void {
    const near = [...this.#votes].filter(([, { range }]) => overlap(range, within));
    const ranges = near.map(([, { range }]) => range);
    const count = (votes: typeof near) => new Set(votes.flatMap(([, { voters }]) => [...voters])).size;
    for (const piece of cutAtEdges(within, ranges)) {
      const covering = near.filter(([, { range }]) => overlap(range, piece));
      const [{ fatal, byzantine }, voids] = [this.quorum, count(covering.filter(([id]) => this.isVoid(id)))];
      if (count(covering) >= fatal) this.taken = joined(this.taken, piece);
      if (voids >= fatal) this.released = joined(this.released, piece);
      if (voids >= fatal + byzantine) this.closed = joined(this.closed, piece);
    }
    for (const [id, { range }] of near) if (covers(this.closed, range)) this.#votes.delete(id);
  }
}

export const covers = (points: readonly Range[], range: Range) => uncovered(range, points).length === 0;

/** The pieces of `whole`, lowest first, each of which lies wholly inside or outside every one of `ranges`. */
export function cutAtEdges(whole: Range, ranges: readonly Range[]): Range[] {
  const edges = new Set(ranges.flatMap(({ start, end }) => [start, end]));
  const inside = [...edges].filter((edge) => whole.start < edge && edge < whole.end);
  const ends = [...inside.sort((a, b) => Number(a - b)), whole.end];
  return ends.map((end, index) => ({ start: ends[index - 1] ?? whole.start, end }));
}
