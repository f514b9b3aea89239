// What validators sign: stamps, seals and votes (protocol §6).

import { equalBytes } from "@noble/curves/utils.js";
import { ensure } from "../error.js";
import {
  bytes,
  type Decoded,
  type Hex,
  hash,
  limited,
  list,
  optional,
  signature,
  struct,
  u16,
  u64,
  variants,
} from "./codec.js";
import { Path, pathRoot, treeRoot } from "./merkle.js";
import type { Network } from "./network.js";
import { digest, type Label, signatureHolds } from "./signature.js";

export const MAX_SEAL_STAMPS = 1024;

export const exclusions = limited(
  bytes,
  (bitmap) => bitmap.length <= 128 && bitmap.at(-1) !== 0,
  "exclusions are too long, or end in a zero byte",
);
export const gap = optional(struct({ from: u64, to: u64 }));
const position = { validator: u16, sequence: u64, timestamp: u64 };

export const Stamp = struct({ bundle: hash, exclusions });
export type Stamp = Decoded<typeof Stamp>;

const SealHeader = struct({ ...position, previous: hash, stamps: hash, gap });
export const Seal = struct({ header: SealHeader, signature });
export type Seal = Decoded<typeof Seal>;

export const LogRecord = struct({ seal: Seal, stamps: list(Stamp) });
export type LogRecord = Decoded<typeof LogRecord>;

const proof = variants({ signed: { signature }, sealed: { previous: hash, gap, path: Path, signature } });
export const Vote = struct({ ...position, exclusions, proof });
export type Vote = Decoded<typeof Vote>;

const PaymentLeaf = struct({ id: hash, signature });
const BoundHeader = struct({ network: hash, header: SealHeader });
const BoundVote = struct({ network: hash, ...position, leaf: hash });

export const stampLeaf = (stamp: Stamp) => digest("tl/leaf/stamp", Stamp, stamp);

export function sameStamp(a: Stamp, b: Stamp): boolean {
  return a.bundle === b.bundle && equalBytes(a.exclusions, b.exclusions);
}

/** The root of the bundle that has the payment `id`, with this signature, at the start of `path`. */
export function bundleRoot(id: Hex, signature: Hex, path: Path): Hex {
  return pathRoot(path, digest("tl/leaf/pay", PaymentLeaf, { id, signature }));
}

export function ensureCovers({ validator, exclusions }: Vote, index: number): void {
  const leftOut = ((exclusions[index >> 3] ?? 0) >> (index & 7)) & 1;
  ensure(!leftOut, "excluded", `the vote of validator ${validator} leaves the payment out`);
}

/** Checks a seal, and returns its hash. */
export function verifySeal(network: Network, { header, signature }: Seal): Hex {
  const sealHash = digest("tl/seal", BoundHeader, { network: network.id, header });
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
  const { proof, exclusions, ...position } = vote;
  const leaf = stampLeaf({ bundle, exclusions });
  if (proof.kind === "sealed") {
    const header = {
      ...position,
      previous: proof.previous,
      stamps: pathRoot(proof.path, leaf),
      gap: proof.gap,
    };
    return verifySeal(network, { header, signature: proof.signature });
  }
  const signed = digest("tl/vote", BoundVote, { network: network.id, ...position, leaf });
  ensureSigned(network, vote.validator, "tl/vote", signed, proof.signature);
  return null;
}

function ensureSigned(network: Network, validator: number, label: Label, signed: Hex, signature: Hex): void {
  const holds = signatureHolds(network.validatorKey(validator), label, signed, signature);
  ensure(holds, "bad_signature", `the signature of validator ${validator} does not hold`);
}
