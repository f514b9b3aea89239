// Proofs of death (protocol §8): a quorum of noes of one round, where a yes for a rival counts as a no.

import { ensure } from "../error.js";
import { constant, type Decoded, followedBy, type Hex, list, struct } from "./codec.js";
import { indexOf } from "./keyring.js";
import type { Network } from "./network.js";
import { Payment, verifyPayment } from "./payment.js";
import { Endorsement, Part, roundOf, verifyEndorsement, verifyParts, votesIn } from "./receipt.js";
import { areRivals } from "./rivals.js";

/** Format 1 had no noes, so its proofs have no bytes for them. */
export const noesOf = ({ terms }: Payment) =>
  struct({ noes: terms.format === 1 ? constant<Part[]>([]) : list(Part) });

export const DeathProof = followedBy(struct({ payment: Payment, rivals: list(Endorsement) }), ({ payment }) =>
  noesOf(payment),
);
export type DeathProof = Decoded<typeof DeathProof>;

/** The payment can never be confirmed. */
export interface Dead {
  verdict: "dead";
  id: Hex;
  payment: Payment;
  round: number;
  /** The median time of the votes against it, in microseconds. */
  timestamp: bigint;
  /** The payments whose yeses the proof counts against it. */
  rivals: Payment[];
}

const partsOf = ({ noes, rivals }: DeathProof) => [...noes, ...rivals.flatMap((rival) => rival.parts)];

export function verifyDeath(network: Network, death: DeathProof): Dead {
  const { payment, rivals, noes } = death;
  ensure(
    votesIn(partsOf(death)).length <= network.validators.length,
    "too_many_votes",
    "the proof has more votes than any needs",
  );
  const id = verifyPayment(network, payment);
  verifyParts(network, id, noes, "no");
  for (const rival of rivals) {
    ensure(rival.parts.length > 0, "no_votes", "a rival is listed with no votes");
    const isRival = verifyEndorsement(network, rival) !== id && areRivals(rival.payment.terms, payment.terms);
    ensure(isRival, "not_a_rival", "a payment that is offered as a rival is none");
  }
  return countDeath(network, id, death);
}

/** Checks that votes against a payment, each of which has been verified, are enough. */
export function countDeath(network: Network, id: Hex, death: DeathProof): Dead {
  const [{ payment, rivals }, votes, round] = [death, votesIn(partsOf(death)), roundOf(partsOf(death))];
  ensure(
    votes.every(({ ballot }) => ballot.round === round),
    "wrong_round",
    "the votes are not all of one round",
  );
  // A validator's first vote counts.
  const times = [
    ...new Map(votes.reverse().map((vote) => [indexOf(vote.validator), vote.timestamp])).values(),
  ];
  const needed = payment.terms.format === 1 ? network.quorum.support : network.quorum.size;
  ensure(times.length >= needed, "too_few_votes", `${times.length} votes are too few: ${needed} are needed`);
  const timestamp = times.sort((a, b) => Number(a - b))[times.length >> 1] ?? 0n;
  return { verdict: "dead", id, payment, round, timestamp, rivals: rivals.map((rival) => rival.payment) };
}

/** Whether its deadline explains the death, and nothing in the proof hints at another payment. */
export function diedOfDeadline({ payment, round, timestamp, rivals }: Dead): boolean {
  return round === 0 && rivals.length === 0 && timestamp > payment.terms.deadline;
}
