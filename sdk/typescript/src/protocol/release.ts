// Releases (protocol §8): the points of an account's line that can never reach anyone else.
//
// A payment is *void* if it is dead or a cancel. A point is released once a quorum's yeses of round 0 on it are for void payments.

import { ensure } from "../error.js";
import type { Account } from "./account.js";
import { type Decoded, followedBy, list, struct } from "./codec.js";
import { noesOf, verifyDeath } from "./death.js";
import { indexOf } from "./keyring.js";
import type { Network } from "./network.js";
import { isCancel, rangeOf } from "./payment.js";
import { cutAtEdges, joined, overlap, type Range } from "./range.js";
import { Endorsement, roundOf, verifyEndorsement, votesIn } from "./receipt.js";

const MAX_PAYMENTS = 256;

export const VoidVotes = followedBy(
  struct({ endorsement: Endorsement, rivals: list(Endorsement) }),
  ({ endorsement }) => noesOf(endorsement.payment),
);
/** Yeses for a void payment, and unless that is a cancel, the rest of its proof of death. */
export type VoidVotes = Decoded<typeof VoidVotes>;

/** The account's bank gives these points back. */
export interface Released {
  verdict: "released";
  account: Account;
  points: Range[];
}

export function verifyRelease(network: Network, voids: VoidVotes[]): Released {
  const account = voids[0]?.endorsement.payment.terms.payer;
  ensure(account, "no_votes", "the proof has no votes");
  const isSmall = voids.length <= Math.max(MAX_PAYMENTS, network.validators.length);
  ensure(isSmall, "too_many_votes", "the proof has more payments than any needs");
  const claims = voids.map(({ endorsement, rivals, noes }) => {
    const { payment, parts } = endorsement;
    ensure(parts.length > 0, "no_votes", "a payment is listed with no votes");
    verifyEndorsement(network, endorsement);
    ensure(payment.terms.format === 2, "old_format", "a payment of format 1 releases nothing");
    ensure(roundOf(parts) === 0, "wrong_round", "only a yes of round 0 takes a point");
    if (!isCancel(payment.terms) || rivals.length + noes.length > 0)
      verifyDeath(network, { payment, rivals, noes });
    ensure(payment.terms.payer === account, "not_a_rival", "the payments are not all from one account");
    return { ...rangeOf(payment.terms), voters: votesIn(parts).map(({ validator }) => indexOf(validator)) };
  });
  const votersOn = (piece: Range) =>
    new Set(claims.filter((it) => overlap(it, piece)).flatMap(({ voters }) => voters));
  const points = claims
    .reduce<Range[]>(joined, [])
    .flatMap((range) => cutAtEdges(range, claims))
    .filter((piece) => votersOn(piece).size >= network.quorum.size)
    .reduce<Range[]>(joined, []);
  ensure(points.length > 0, "nothing_to_release", "no point has a quorum of void yeses");
  return { verdict: "released", account, points };
}
