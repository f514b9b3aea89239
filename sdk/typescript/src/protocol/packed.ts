// Packed receipts (protocol §8): sealed votes that share their seals' leaves.

import { ensure } from "../error.js";
import { Ballot } from "./ballot.js";
import { type Decoded, hash, list, signature, struct, U64_MAX, u32, u64 } from "./codec.js";
import { treePath } from "./merkle.js";
import type { Network } from "./network.js";
import { Payment, paymentId } from "./payment.js";
import type { Endorsement } from "./receipt.js";
import { bundleRoot, gap, MAX_SEAL_STAMPS, Place, stampLeaf, type Vote } from "./vote.js";

const PackedVote = struct({
  validator: u32,
  sequence: u64,
  delay: u64,
  ballot: Ballot,
  previous: hash,
  gap,
  before: list(u64),
  after: list(u64),
  signature,
});

export const PackedReceipt = struct({
  payment: Payment,
  earliest: u64,
  leaves: list(hash),
  parts: list(struct({ place: Place, votes: list(PackedVote) })),
});

const WHY = "the receipt is not packed as it must be";

/** The receipt that it stands for, which is yet to be verified. */
export function unpack(network: Network, packed: Decoded<typeof PackedReceipt>): Decoded<typeof Endorsement> {
  const { payment, earliest, leaves } = packed;
  const seals = packed.parts.flatMap((part) => part.votes).map((vote) => [...vote.before, ...vote.after]);
  const isTight =
    seals.length <= network.validators.length &&
    seals.every((others) => others.length < MAX_SEAL_STAMPS) &&
    leaves.every((leaf, index) => (leaves[index - 1] ?? "") < leaf) &&
    new Set(seals.flat()).size === leaves.length;
  ensure(isTight, "bad_packing", WHY);
  const leaf = (position: bigint) => {
    const found = leaves[Number(position)];
    ensure(found, "bad_packing", WHY);
    return found;
  };
  const id = paymentId(network, payment.terms);
  const parts = packed.parts.map(({ place, votes }) => {
    const bundle = bundleRoot(id, place);
    const unpacked = votes.map((vote): Vote => {
      const { validator, sequence, delay, ballot, before, after, previous, gap, signature } = vote;
      const path = treePath(
        [...before.map(leaf), stampLeaf({ bundle, ballot }), ...after.map(leaf)],
        before.length,
      );
      ensure(earliest + delay <= U64_MAX, "bad_packing", WHY);
      const proof = { kind: "sealed", previous, gap, path, signature } as const;
      return { validator, sequence, timestamp: earliest + delay, ballot, proof };
    });
    return { place, votes: unpacked };
  });
  return { payment, parts };
}
