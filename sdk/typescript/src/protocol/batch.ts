// Receipts for many payments at once (protocol §8). The payments of one bundle share its votes, which are checked once.

import { ensure } from "../error.js";
import { choiceAt } from "./ballot.js";
import { type Decoded, type Hex, hash, list, struct, u16 } from "./codec.js";
import { indexOf } from "./keyring.js";
import type { Network } from "./network.js";
import { type Payment, signatureHash, verifyPayment } from "./payment.js";
import { type Paid, proofFile } from "./proof.js";
import { confirmationBy, type Part } from "./receipt.js";
import { bundleRoot, Place, Vote, verifyVote } from "./vote.js";

export const Certificate = struct({ bundle: hash, votes: list(Vote) });
export const BatchPlace = struct({ certificate: u16, place: Place });
const BatchEntry = struct({ id: hash, places: list(BatchPlace) });
type BatchEntry = Decoded<typeof BatchEntry>;

export const ReceiptBatch = struct({
  certificates: list(Certificate),
  entries: list(BatchEntry),
});
/** Payments, by their ids, that are each said to have a quorum of yeses of one round among some shared votes. */
export type ReceiptBatch = Decoded<typeof ReceiptBatch>;

/** Checks every vote, and the path and quorum of each entry that is in `payments`. A `proof` is put together when it is first read. */
export function verifyBatch(
  network: Network,
  batch: ReceiptBatch,
  payments: ReadonlyMap<Hex, Payment>,
): Paid[] {
  return verifyVotes(network, batch)(batch.entries, payments);
}

/** The first half of `verifyBatch`. It returns the second, which may be given the batch's entries a few at a time. */
export function verifyVotes(
  network: Network,
  batch: ReceiptBatch,
): (entries: BatchEntry[], payments: ReadonlyMap<Hex, Payment>) => Paid[] {
  for (const { bundle, votes } of batch.certificates) {
    ensure(
      votes.length <= 8 * network.validators.length,
      "too_many_votes",
      "a bundle has more votes than it needs",
    );
    for (const vote of votes) verifyVote(network, bundle, vote);
  }
  const isUnanimous = batch.certificates.map(({ votes }) =>
    votes.every(({ ballot }) => ballot.round === 0 && ballot.exclusions.length === 0),
  );
  const shared = new Map<number, ReturnType<typeof confirmationBy>>();
  return (entries, payments) =>
    entries.flatMap((entry) => {
      const [{ id, places }, payment] = [entry, payments.get(entry.id)];
      if (!payment) return [];
      ensure(
        places.length <= batch.certificates.length,
        "bad_path",
        "a payment has more places than there are bundles",
      );
      for (const { certificate, place } of places)
        ensure(
          bundleRoot(id, place) === batch.certificates[certificate]?.bundle,
          "bad_path",
          "a path leads to another bundle",
        );
      // An id leaves out the signature. A quorum vouches for that only if every bundle has the same.
      const own = signatureHash(payment);
      if (places.some(({ place }) => place.signatureHash !== own)) verifyPayment(network, payment);
      const yesesAt = ({ certificate, place }: BatchEntry["places"][number]) =>
        batch.certificates[certificate]?.votes.filter((vote) => isYes(vote, place.path.index)) ?? [];
      network.keys.checkRetirements(payment.terms.issuedAt, () => places.flatMap(yesesAt));

      const only =
        places.length === 1 ? places.find(({ certificate }) => isUnanimous[certificate]) : undefined;
      const confirmation =
        (only && shared.get(only.certificate)) ?? confirmationBy(network, partsOf(network, batch, entry));
      if (only) shared.set(only.certificate, confirmation);
      let proof: Uint8Array | undefined;
      const { verdict, round, timestamp, sway, votes } = confirmation;
      return {
        verdict,
        round,
        timestamp,
        sway,
        votes,
        id,
        payment,
        get proof() {
          proof ??= receiptIn(network, batch, entry, payment);
          return proof;
        },
      };
    });
}

/** An entry's receipt as a proof file. It is as good as the batch is. */
export function receiptIn(
  network: Network,
  batch: ReceiptBatch,
  entry: BatchEntry,
  payment: Payment,
): Uint8Array {
  return proofFile(network, { kind: "receipt", receipt: { payment, parts: partsOf(network, batch, entry) } });
}

const isYes = ({ proof, ballot }: Vote, index: number) =>
  proof.kind !== "unlogged" && choiceAt(ballot, index) === "yes";

/** A quorum of yeses, from the lowest round that has one. There are none if no round has. */
function partsOf({ quorum }: Network, { certificates }: ReceiptBatch, { places }: BatchEntry): Part[] {
  const rounds = new Map<number, { voters: Set<number>; parts: Part[] }>();
  for (const { certificate, place } of places) {
    for (const vote of certificates[certificate]?.votes ?? []) {
      if (!isYes(vote, place.path.index)) continue;
      let round = rounds.get(vote.ballot.round);
      if (!round) {
        round = { voters: new Set(), parts: [] };
        rounds.set(vote.ballot.round, round);
      }
      if (round.voters.has(indexOf(vote.validator)) || round.voters.size === quorum.size) continue;
      round.voters.add(indexOf(vote.validator));
      if (round.parts.at(-1)?.place !== place) round.parts.push({ place, votes: [] });
      round.parts.at(-1)?.votes.push(vote);
    }
  }
  return (
    [...rounds].sort(([a], [b]) => a - b).find(([, { voters }]) => voters.size === quorum.size)?.[1].parts ??
    []
  );
}
