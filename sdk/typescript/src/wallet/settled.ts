// Taking in an archive's page of proofs. Consecutive receipts are checked and saved together, and those of one bundle share its votes.

import { equalBytes } from "@noble/curves/utils.js";
import { fromBase64 } from "../client/http.js";
import { nextTurn } from "../client/slices.js";
import { ensure } from "../error.js";
import type { Account } from "../protocol/account.js";
import { type ReceiptBatch, verifyBatch } from "../protocol/batch.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { isTransfer, type Payment, paymentId, rangeOf } from "../protocol/payment.js";
import { checkProof, contentOf, type Paid, type Settlement, voidsOf } from "../protocol/proof.js";
import { covers } from "../protocol/range.js";
import type { Endorsement } from "../protocol/receipt.js";
import { quickly } from "../protocol/signature.js";
import { bundleRoot, type Vote } from "../protocol/vote.js";
import type { Ledger } from "./ledger.js";

/** So many bytes of proofs are decoded between two turns of the event loop. */
const SLICE_BYTES = 64 << 10;
/** About so many different votes are checked and saved at once. That keeps the platform's threads busy, and this one only briefly. */
const VOTES_TOGETHER = 320;

export interface ProofReader {
  network: Network;
  account: Account;
  ledger: Pick<Ledger, "settled">;
  onSettlement: (settlement: Settlement) => void;
  /** Transfers on consecutive ranges, and the batch that proves them all. */
  onReceipts: (receipts: Paid[], batch: ReceiptBatch) => void;
}

/** A proof, unverified, and its content if it is the receipt of a transfer. */
type Unchecked = { proof: Uint8Array; transfer?: Endorsement };

/** Verifies the proofs that are news, in order. It yields each time that it has given the reader any, and after a slice with no news. */
export async function* takeProofs(proofs: string[], reader: ProofReader, signal: AbortSignal) {
  let [together, votes, bytes] = [[] as Unchecked[], 0, 0];
  for (const proof of proofs) {
    signal.throwIfAborted();
    const [last, next] = [together.at(-1)?.transfer, newsIn(proof, reader)];
    const isAlike = hasVotesOf(last, next?.transfer);
    if (together.length > 0 && !(continues(last, next?.transfer) && (isAlike || votes < VOTES_TOGETHER))) {
      yield await take(together.splice(0), reader, signal);
      votes = 0;
    }
    if (next) together.push(next);
    if (!isAlike) votes += next?.transfer?.parts.flatMap((part) => part.votes).length ?? 0;
    bytes += proof.length;
    if (bytes < SLICE_BYTES) continue;
    bytes = await nextTurn().then(() => 0);
    if (together.length === 0) yield;
  }
  if (together.length > 0) yield await take(together, reader, signal);
}

function newsIn(text: string, { network, account, ledger }: ProofReader): Unchecked | undefined {
  const proof = fromBase64(text);
  const content = contentOf(network, proof);
  const terms = voidsOf(content).map(({ endorsement }) => endorsement.payment.terms);
  const isOurs = terms.length > 0 && terms.every(({ payer, format }) => payer === account && format === 2);
  ensure(isOurs, "wrong_account", "an archive gives a proof that settles nothing of this account's");
  if (terms.every((it) => covers(ledger.settled, rangeOf(it)))) return undefined;
  return {
    proof,
    transfer: content.kind === "receipt" && terms.every(isTransfer) ? content.receipt : undefined,
  };
}

const continues = (last?: Endorsement, next?: Endorsement): boolean =>
  last !== undefined && next?.payment.terms.offset === rangeOf(last.payment.terms).end;

/** Whether a transfer seems to have the votes of another. It is then checked against those. */
function hasVotesOf(last?: Endorsement, next?: Endorsement): boolean {
  const isSame = (a: Vote, b: Vote) =>
    a.proof.signature === b.proof.signature &&
    equalBytes(a.ballot.exclusions, b.ballot.exclusions) &&
    (a.proof.kind !== "sealed" || b.proof.kind !== "sealed" || a.proof.path.index === b.proof.path.index);
  return (
    last !== undefined &&
    next !== undefined &&
    pairwise(last.parts, next.parts, (a, b) => pairwise(a.votes, b.votes, isSame))
  );
}

const pairwise = <T>(a: T[], b: T[], holds: (a: T, b: T) => boolean) =>
  a.length === b.length && a.every((it, at) => holds(it, b[at] as T));

async function take(alike: Unchecked[], reader: ProofReader, signal: AbortSignal): Promise<void> {
  const [{ network }, transfers] = [reader, alike.flatMap(({ transfer }) => transfer ?? [])];
  if (transfers.length > 1) {
    const [batch, payments] = [{ certificates: [], entries: [] } as ReceiptBatch, new Map<Hex, Payment>()];
    let first = 0;
    for (const [at, { payment, parts }] of transfers.entries()) {
      const id = paymentId(network, payment.terms);
      if (!hasVotesOf(transfers[at - 1], transfers[at])) {
        first = batch.certificates.length;
        batch.certificates.push(
          ...parts.map(({ place, votes }) => ({ bundle: bundleRoot(id, place), votes })),
        );
      }
      batch.entries.push({ id, places: parts.map(({ place }, at) => ({ certificate: first + at, place })) });
      payments.set(id, payment);
    }
    const receipts = await quickly(() => verifyBatch(network, batch, payments));
    signal.throwIfAborted();
    return reader.onReceipts(receipts, batch);
  }
  for (const { proof } of alike) {
    const verdict = await checkProof(network, proof);
    signal.throwIfAborted();
    if (verdict.verdict === "confirmed" || verdict.verdict === "released") reader.onSettlement(verdict);
  }
}
