// Receipts (protocol §8): a payment, and a quorum of yeses of one round.

import { ensure, TallylineError } from "../error.js";
import { firstYesAt } from "./ballot.js";
import type { Sway, Votes } from "./bounds.js";
import { type Decoded, type Hex, list, struct } from "./codec.js";
import { indexOf } from "./keyring.js";
import type { Network } from "./network.js";
import { Payment, verifyPayment } from "./payment.js";
import { bundleRoot, ensureChoice, Place, Vote, verifyVote } from "./vote.js";

/** A payment's place in one bundle, and votes on that bundle. */
export const Part = struct({ place: Place, votes: list(Vote) });
export type Part = Decoded<typeof Part>;

export const Endorsement = struct({ payment: Payment, parts: list(Part) });
/** A payment, and yeses of one round. */
export type Endorsement = Decoded<typeof Endorsement>;

/** The payment is final. */
export interface Confirmed {
  verdict: "confirmed";
  id: Hex;
  payment: Payment;
  /** It is 0 unless the vote was split. */
  round: number;
  /** The median of these votes, in microseconds. Other readers may hold other votes; only `sway` binds. */
  timestamp: bigint;
  sway: Sway;
  /** The time of each validator's first yes. */
  votes: Votes;
}

export const votesIn = (parts: Part[]): Vote[] => parts.flatMap(({ votes }) => votes);
export const roundOf = (parts: Part[]): number => parts[0]?.votes[0]?.ballot.round ?? 0;

export function verifyReceipt(network: Network, { payment, parts }: Endorsement): Confirmed {
  const id = verifyPayment(network, payment);
  verifyParts(network, id, parts, "yes");
  network.keys.checkRetirements(payment.terms.issuedAt, () => votesIn(parts));
  return { ...confirmationBy(network, parts), id, payment };
}

/** What yeses that have been checked come to. It throws unless they are a quorum. */
export function confirmationBy(network: Network, parts: Part[]): Omit<Confirmed, "id" | "payment"> {
  const votes: (bigint | null)[] = network.validators.map(() => null);
  for (const part of parts)
    for (const { validator, ballot, timestamp } of part.votes)
      votes[indexOf(validator)] = firstYesAt(ballot, part.place.path.index) ?? timestamp;
  const timestamp = network.quorum.confirmed(votes);
  if (timestamp === null)
    throw new TallylineError(
      "too_few_votes",
      `${votesIn(parts).length} votes are too few: ${network.quorum.size} are needed`,
    );
  return {
    verdict: "confirmed",
    round: roundOf(parts),
    timestamp,
    sway: network.quorum.sway(votes),
    votes,
  };
}

/** Checks yeses that need not be a quorum, and returns their payment's id. */
export function verifyEndorsement(network: Network, { payment, parts }: Endorsement): Hex {
  const id = verifyPayment(network, payment);
  verifyParts(network, id, parts, "yes");
  return id;
}

/** Checks that different validators made this choice for the payment `id`, all in one round. */
export function verifyParts(network: Network, id: Hex, parts: Part[], choice: "yes" | "no"): Votes {
  const timestamps: (bigint | null)[] = network.validators.map(() => null);
  const cast = parts.flatMap(({ place, votes }) => {
    ensure(votes.length > 0, "no_votes", "a bundle is listed with no votes");
    const bundle = bundleRoot(id, place);
    return votes.map((vote) => {
      const [validator, ballot] = [indexOf(vote.validator), vote.ballot];
      network.validatorKey(vote.validator);
      ensure(timestamps[validator] === null, "repeated_validator", `validator ${validator} is counted twice`);
      ensureChoice(vote, place.path.index, choice);
      ensure(ballot.round === roundOf(parts), "wrong_round", "the votes are not all of one round");
      timestamps[validator] = firstYesAt(ballot, place.path.index) ?? vote.timestamp;
      return { bundle, vote };
    });
  });
  for (const { bundle, vote } of cast) verifyVote(network, bundle, vote);
  return timestamps;
}
