// Proof files (protocol §8): what `tallyline verify` reads and the HTTP API serves.

import { ensure } from "../error.js";
import { type Decoded, decode, encode, hash, variants } from "./codec.js";
import { type Convicted, Evidence, verifyEvidence } from "./evidence.js";
import type { Network } from "./network.js";
import { PackedReceipt, unpack } from "./packed.js";
import { parseId, proofBytes } from "./pasted.js";
import { type Confirmed, type Dead, DeathProof, Endorsement, verifyDeath, verifyReceipt } from "./receipt.js";

const MAGIC = "TLY1";

const Proof = variants({
  receipt: { receipt: Endorsement },
  death: { death: DeathProof },
  evidence: { evidence: Evidence },
  release: {},
  packed: { packed: PackedReceipt },
});

/** What a file proved, and the file, to keep or to show to someone else. */
export type Verdict = (Confirmed | Dead | Convicted) & { proof: Uint8Array };
/** How a payment ended. */
export type Fate = Extract<Verdict, Confirmed | Dead>;
/** A payment that is final. */
export type Paid = Extract<Verdict, Confirmed>;

/**
 * Checks a receipt, a proof of death or evidence, with nothing but the network file. Throws if it proves nothing. The proof may be
 * binary, hex, base64 or the API's JSON answer.
 */
export function verifyProof(network: Network, saved: Uint8Array | string): Verdict {
  const proof = proofBytes(saved);
  ensure(
    String.fromCharCode(...proof.subarray(0, 4)) === MAGIC,
    "not_a_proof",
    "this is not a Tallyline proof",
  );
  const id = decode(hash, proof.subarray(4, 36));
  ensure(id === network.id, "wrong_network", `the proof is for another network, ${id}`);
  const content = decode(Proof, proof.subarray(36));
  ensure(content.kind !== "release", "malformed", "only `tallyline verify` reads a proof of a release");
  switch (content.kind) {
    case "receipt":
      return { ...verifyReceipt(network, content.receipt), proof };
    case "packed":
      return { ...verifyReceipt(network, unpack(network, content.packed)), proof };
    case "death":
      return { ...verifyDeath(network, content.death), proof };
    case "evidence":
      return { ...verifyEvidence(network, content.evidence), proof };
  }
}

/** As `verifyProof`, for a file that is said to settle the payment `id`. */
export function verifyFate(network: Network, id: string, proof: Uint8Array | string): Fate {
  const verdict = verifyProof(network, proof);
  ensure(
    verdict.verdict !== "convicted" && verdict.id === parseId(id),
    "wrong_payment",
    "the proof is not about this payment",
  );
  return verdict;
}

/** The votes in a payment's proof: its own if it is confirmed, and otherwise its rivals'. */
export function endorsementsIn(network: Network, { proof }: Pick<Fate, "proof">): Endorsement[] {
  const content = decode(Proof, proof.subarray(36));
  if (content.kind === "packed") return [unpack(network, content.packed)];
  return content.kind === "receipt"
    ? [content.receipt]
    : content.kind === "death"
      ? content.death.rivals
      : [];
}

export function proofFile(network: Network, content: Decoded<typeof Proof>): Uint8Array {
  const magic = new TextEncoder().encode(MAGIC);
  return Uint8Array.from([...magic, ...encode(hash, network.id), ...encode(Proof, content)]);
}
