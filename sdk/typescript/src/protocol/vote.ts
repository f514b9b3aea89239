// What validators sign: stamps, seals and votes (protocol §6).

import { ensure, TallylineError } from "../error.js";
import { Ballot, choiceAt, isWholeYes, WHOLE_YES } from "./ballot.js";
import {
  type Decoded,
  fixed,
  type Hex,
  hash,
  list,
  optional,
  signature,
  struct,
  u32,
  u64,
  variants,
} from "./codec.js";
import { indexOf, termOf } from "./keyring.js";
import { Path, pathRoot, treeRoot } from "./merkle.js";
import type { Network } from "./network.js";
import { remembering } from "./recent.js";
import { digest, type Label, signatureHolds } from "./signature.js";

export const MAX_SEAL_STAMPS = 1024;

export const gap = optional(struct({ from: u64, to: u64 }));
const position = { validator: u32, sequence: u64, timestamp: u64 };

export const Stamp = struct({ bundle: hash, ballot: Ballot });
export type Stamp = Decoded<typeof Stamp>;

const SealHeader = struct({ ...position, previous: hash, stamps: hash, gap });
export const Seal = struct({ header: SealHeader, signature });
export type Seal = Decoded<typeof Seal>;

export const LogRecord = struct({ seal: Seal, stamps: list(Stamp) });
export type LogRecord = Decoded<typeof LogRecord>;

const proof = variants({
  signed: { signature },
  sealed: { previous: hash, gap, path: Path, signature },
  unlogged: { signature },
});
export const Vote = struct({ ...position, ballot: Ballot, proof });
export type Vote = Decoded<typeof Vote>;

export const Place = struct({ signatureHash: fixed(64), path: Path });
/** Where a payment sits in a bundle. */
export type Place = Decoded<typeof Place>;

const PaymentLeaf = struct({ id: hash, signatureHash: fixed(64) });
const BoundHeader = struct({ network: hash, header: SealHeader });
const BoundVote = struct({ network: hash, ...position, leaf: hash });

const wholeYesLeaf = remembering(256, (bundle) =>
  digest("tl/leaf/stamp", Stamp, { bundle, ballot: WHOLE_YES }),
);

/** Nearly all the stamps on a bundle are the same. */
export const stampLeaf = (stamp: Stamp): Hex =>
  isWholeYes(stamp.ballot) ? wholeYesLeaf(stamp.bundle) : digest("tl/leaf/stamp", Stamp, stamp);

export const sameStamp = (a: Stamp, b: Stamp): boolean => stampLeaf(a) === stampLeaf(b);

/** The root of the bundle that has the payment `id` in this place. */
export function bundleRoot(id: Hex, { signatureHash, path }: Place): Hex {
  return pathRoot(path, digest("tl/leaf/pay", PaymentLeaf, { id, signatureHash }));
}

/** A vote that is in no log is never a yes, whatever its ballot. */
export function ensureChoice({ validator, ballot, proof }: Vote, index: number, choice: "yes" | "no"): void {
  const holds = choiceAt(ballot, index) === choice && (choice === "no" || proof.kind !== "unlogged");
  if (holds) return;
  const message = `the vote of validator ${validator} is not a ${choice} for the payment`;
  throw new TallylineError(choice === "yes" ? "excluded" : "not_a_no", message);
}

/** Checks a seal, and returns its hash, which leaves out the term. */
export function verifySeal(network: Network, { header, signature }: Seal): Hex {
  const termless =
    termOf(header.validator) === 0 ? header : { ...header, validator: indexOf(header.validator) };
  const sealHash = digest("tl/seal", BoundHeader, { network: network.id, header: termless });
  ensureSigned(network, header.validator, "tl/seal", sealHash, signature);
  return sealHash;
}

export function verifyRecord(network: Network, { seal, stamps }: LogRecord): void {
  const sealed = stamps.length <= MAX_SEAL_STAMPS && treeRoot(stamps.map(stampLeaf)) === seal.header.stamps;
  ensure(
    sealed,
    "wrong_stamps",
    `the stamps are not the ones that validator ${seal.header.validator} sealed`,
  );
  verifySeal(network, seal);
}

/** Checks a vote on `bundle`, and returns its seal's hash if its form shows that. */
export function verifyVote(network: Network, bundle: Hex, vote: Vote): Hex | null {
  const { proof, ballot, validator, sequence, timestamp } = vote;
  const leaf = stampLeaf({ bundle, ballot });
  if (proof.kind === "sealed") {
    const { previous, path, gap } = proof;
    const header = { validator, sequence, timestamp, previous, stamps: pathRoot(path, leaf), gap };
    return verifySeal(network, { header, signature: proof.signature });
  }
  ensure(
    proof.kind === "signed" || ballot.round === 0,
    "wrong_round",
    "only noes of round 0 stay out of the log",
  );
  const label = proof.kind === "signed" ? "tl/vote" : "tl/no";
  const signed = digest(label, BoundVote, { network: network.id, validator, sequence, timestamp, leaf });
  ensureSigned(network, vote.validator, label, signed, proof.signature);
  return null;
}

function ensureSigned(network: Network, validator: number, label: Label, signed: Hex, signature: Hex): void {
  const holds = signatureHolds(network.validatorKey(validator), label, signed, signature);
  ensure(holds, "bad_signature", `the signature of validator ${validator} does not hold`);
}
