// Proof files (protocol §8): what `tallyline verify` reads and the HTTP API serves.

import { ensure } from "../error.js";
import { type Decoded, decode, encode, fixed, type Hex, hash, list, struct, variants } from "./codec.js";
import { countDeath, type Dead, DeathProof, verifyDeath } from "./death.js";
import { type Convicted, Evidence, verifyEvidence } from "./evidence.js";
import { indexOf } from "./keyring.js";
import type { Network } from "./network.js";
import { PackedReceipt, unpack } from "./packed.js";
import { parseId, proofBytes } from "./pasted.js";
import { type Payment, paymentId } from "./payment.js";
import { type Confirmed, confirmationBy, Endorsement, verifyReceipt } from "./receipt.js";
import { type Released, VoidVotes, verifyRelease } from "./release.js";
import { areRivals } from "./rivals.js";
import { quickly } from "./signature.js";
import type { Vote } from "./vote.js";

const [MAGIC, MAGIC_IN_HEX] = ["TLY1", "544c5931"];

export const Proof = variants({
  receipt: { receipt: Endorsement },
  death: { death: DeathProof },
  evidence: { evidence: Evidence },
  old_release: { payments: list(Endorsement) },
  packed: { packed: PackedReceipt },
  release: { voids: list(VoidVotes) },
});

const ProofFile = struct({ magic: fixed(4), network: hash, content: Proof });

/** What a file proved, and the file, to keep or to show to someone else. */
export type Verdict = (Confirmed | Dead | Released | Convicted) & { proof: Uint8Array };
/** How a payment ended. */
export type Fate = Extract<Verdict, Confirmed | Dead>;
/** What shows that some points of a line are spent or released. */
export type Settlement = Extract<Verdict, Confirmed | Released>;
/** A payment that is final. */
export type Paid = Extract<Verdict, Confirmed>;

/**
 * Checks a receipt, a proof of death, a release or evidence, with nothing but the network file. Throws if it proves nothing. The proof may be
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
  ensure(content.kind !== "old_release", "old_format", "a release of format 1 counts for nothing");
  switch (content.kind) {
    case "receipt":
      return { ...verifyReceipt(network, content.receipt), proof };
    case "packed":
      return { ...verifyReceipt(network, unpack(network, content.packed)), proof };
    case "death":
      return { ...verifyDeath(network, content.death), proof };
    case "release":
      return { ...verifyRelease(network, content.voids), proof };
    case "evidence":
      return { ...verifyEvidence(network, content.evidence), proof };
  }
}

/** As `verifyProof`, for a file that is said to settle the payment `id`. */
export function verifyFate(network: Network, id: string, proof: Uint8Array | string): Fate {
  const verdict = verifyProof(network, proof);
  ensure(
    "id" in verdict && verdict.id === parseId(id),
    "wrong_payment",
    "the proof is not about this payment",
  );
  return verdict;
}

/** `verifyProof`, with the same verdicts. It is ten times as quick, since the platform checks the signatures. */
export function checkProof(network: Network, saved: Uint8Array | string): Promise<Verdict> {
  return quickly(() => verifyProof(network, saved));
}

/** The same for `verifyFate`. */
export function checkFate(network: Network, id: string, proof: Uint8Array | string): Promise<Fate> {
  return quickly(() => verifyFate(network, id, proof));
}

/** What a receipt says that this process has verified before. It checks nothing. */
export function readAgain(network: Network, id: Hex, proof: Uint8Array): Paid {
  const { payment, parts } = (contentOf(network, proof) as { receipt: Endorsement }).receipt;
  const { verdict, round, timestamp, sway, votes } = confirmationBy(network, parts);
  return { verdict, round, timestamp, sway, votes, id, payment, proof };
}

/** The proof of death that a verified receipt gives for its rival, or a verified release for a payment on its points. */
export function deathBy(network: Network, payment: Payment, settlement: Settlement): Fate {
  const [id, voids] = [paymentId(network, payment.terms), voidsIn(network, settlement.proof)];
  const own = voids.find(({ endorsement }) => paymentId(network, endorsement.payment.terms) === id);
  const counted = new Set<number>();
  const isNew = ({ validator }: Vote) => !counted.has(indexOf(validator)) && counted.add(indexOf(validator));
  const rivals = voids
    .map(({ endorsement }) => endorsement)
    .filter((rival) => areRivals(rival.payment.terms, payment.terms))
    .map(({ payment, parts }) => ({
      payment,
      parts: parts
        .map(({ place, votes }) => ({ place, votes: votes.filter(isNew) }))
        .filter(({ votes }) => votes.length > 0),
    }))
    .filter(({ parts }) => parts.length > 0);
  const death = { payment, rivals: own?.rivals ?? rivals, noes: own?.noes ?? [] };
  return { ...countDeath(network, id, death), proof: proofFile(network, { kind: "death", death }) };
}

/** What a proof file holds, unpacked and unverified. */
export function contentOf(network: Network, proof: Uint8Array): Decoded<typeof Proof> {
  const content = decode(Proof, proof.subarray(36));
  return content.kind === "packed" ? { kind: "receipt", receipt: unpack(network, content.packed) } : content;
}

/** The yeses in a release or a receipt, unverified, in the form in which a bank takes them. */
export function voidsOf(content: Decoded<typeof Proof>): VoidVotes[] {
  if (content.kind === "receipt") return [{ endorsement: content.receipt, rivals: [], noes: [] }];
  return content.kind === "release" ? content.voids : [];
}

export const voidsIn = (network: Network, proof: Uint8Array): VoidVotes[] =>
  voidsOf(contentOf(network, proof));

export function proofFile(network: Network, content: Decoded<typeof Proof>): Uint8Array {
  return encode(ProofFile, { magic: MAGIC_IN_HEX, network: network.id, content });
}
