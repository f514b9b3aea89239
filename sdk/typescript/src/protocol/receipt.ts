// Receipts and proofs of death (protocol §8): the two ways in which a payment ends.

import { ensure } from "../error.js";
import type { Sway, Votes } from "./bounds.js";
import { type Decoded, type Hex, list, signature, struct } from "./codec.js";
import { Path } from "./merkle.js";
import type { Network } from "./network.js";
import { compete, Payment, verifyPayment } from "./payment.js";
import { bundleRoot, ensureCovers, Vote, verifyVote } from "./vote.js";

export const Place = struct({ signature, path: Path });

export const Endorsement = struct({
  payment: Payment,
  parts: list(struct({ place: Place, votes: list(Vote) })),
});
export type Endorsement = Decoded<typeof Endorsement>;

export const DeathProof = struct({ payment: Payment, rivals: list(Endorsement) });

/** Votes for a payment that moves no money, and unless it is a cancel, the rivals of its proof of death. */
export const VoidVotes = struct({ endorsement: Endorsement, rivals: list(Endorsement) });
export type VoidVotes = Decoded<typeof VoidVotes>;

/** The payment is final. */
export interface Confirmed {
  verdict: "confirmed";
  id: Hex;
  payment: Payment;
  /** The median of these votes, in microseconds. Other readers may hold other votes; only `sway` binds. */
  timestamp: bigint;
  sway: Sway;
  votes: Votes;
}

/** The payment can never be confirmed. */
export interface Dead {
  verdict: "dead";
  id: Hex;
  payment: Payment;
  /** Valid payments by the same payer for some of the same money. */
  rivals: Payment[];
}

export function verifyReceipt(network: Network, receipt: Endorsement): Confirmed {
  const { id, votes } = verifyEndorsement(network, receipt);
  const timestamp = network.quorum.confirmed(votes);
  const held = votes.filter((vote) => vote !== null).length;
  ensure(timestamp !== null, "too_few_votes", `${held} votes are too few: ${network.quorum.size} are needed`);
  return {
    verdict: "confirmed",
    id,
    payment: receipt.payment,
    timestamp,
    sway: network.quorum.sway(votes),
    votes,
  };
}

export function verifyDeath(network: Network, { payment, rivals }: Decoded<typeof DeathProof>): Dead {
  const listed = rivals.flatMap((rival) => rival.parts).reduce((sum, part) => sum + part.votes.length, 0);
  ensure(listed <= network.validators.length, "too_many_votes", "the proof has more votes than any needs");
  const id = verifyPayment(network, payment);
  const against = new Set<number>();
  for (const rival of rivals) {
    ensure(rival.parts.length > 0, "no_votes", "a rival is listed with no votes");
    const isRival =
      verifyEndorsement(network, rival).id !== id && compete(rival.payment.terms, payment.terms);
    ensure(isRival, "not_a_rival", "a payment offered as a rival does not compete for the same money");
    for (const vote of rival.parts.flatMap((part) => part.votes)) against.add(vote.validator);
  }
  const { fatal } = network.quorum;
  ensure(against.size >= fatal, "too_few_votes", `${against.size} votes are too few: ${fatal} are needed`);
  return { verdict: "dead", id, payment, rivals: rivals.map((rival) => rival.payment) };
}

/** The validators that vote in an endorsement. */
export const votersIn = ({ parts }: Endorsement) =>
  parts.flatMap(({ votes }) => votes.map((it) => it.validator));

export function verifyEndorsement(
  network: Network,
  { payment, parts }: Endorsement,
): { id: Hex; votes: Votes } {
  const id = verifyPayment(network, payment);
  const timestamps: (bigint | null)[] = network.validators.map(() => null);
  const cast = parts.flatMap(({ place, votes }) => {
    ensure(votes.length > 0, "no_votes", "a bundle is listed with no votes");
    const bundle = bundleRoot(id, place.signature, place.path);
    return votes.map((vote) => {
      const { validator } = vote;
      network.validatorKey(validator);
      ensure(timestamps[validator] === null, "repeated_validator", `validator ${validator} is counted twice`);
      ensureCovers(vote, place.path.index);
      timestamps[validator] = vote.timestamp;
      return { bundle, vote };
    });
  });
  for (const { bundle, vote } of cast) verifyVote(network, bundle, vote);
  return { id, votes: timestamps };
}
