// How many votes decide, and what votes and heads say about time (protocol §7).

import { ensure } from "../error.js";

/** Each validator's timestamp for a payment, or null where there is no vote. */
export type Votes = readonly (bigint | null)[];

/** Where every honest reader's timestamp for a payment lies. A `max` of null is unbounded. */
export interface Sway {
  min: bigint;
  max: bigint | null;
}

export class Quorum {
  /** The votes of one round that confirm a payment, or prove it dead. */
  readonly size: number;
  /** The votes for a verdict that let an archive propose it in the next round. */
  readonly support: number;

  constructor(
    readonly validators: number,
    readonly byzantine: number,
    readonly omission: number,
  ) {
    const counts = [byzantine, omission].every((count) => Number.isInteger(count) && count >= 0);
    ensure(counts, "malformed", "the fault limits are not counts");
    ensure(validators > 5 * byzantine + 3 * omission, "quorum", "n ≥ 5β + 3γ + 1 must hold");
    this.size = validators - byzantine - omission;
    this.support = validators - this.size + byzantine + 1;
  }

  /** The median of the votes, if they are a quorum. */
  confirmed(votes: Votes): bigint | null {
    const held = ascending(votes);
    return held.length >= this.size ? (held[held.length >> 1] ?? null) : null;
  }

  /** Without `heads`, a missing vote may be of any age. */
  sway(votes: Votes, heads: readonly bigint[] = []): Sway {
    const upper = this.validators - this.size + (this.size >> 1) + this.byzantine;
    return {
      min: this.pastPerfect(votes.map((vote, validator) => vote ?? heads[validator] ?? 0n)),
      max: ascending(votes)[upper] ?? null,
    };
  }

  pastPerfect(heads: readonly bigint[]): bigint {
    return ascending(heads)[(this.size >> 1) - this.byzantine] ?? 0n;
  }
}

/** How the first payment stands to the second for every honest reader. */
export function order(first: Sway, second: Sway): "before" | "after" | "concurrent" {
  if (first.max !== null && first.max < second.min) return "before";
  if (second.max !== null && second.max < first.min) return "after";
  return "concurrent";
}

function ascending(votes: Votes): bigint[] {
  return votes.filter((vote) => vote !== null).sort((a, b) => (a < b ? -1 : a > b ? 1 : 0));
}
