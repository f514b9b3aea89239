// Taking in an archive's page of proofs. The receipts of one bundle each repeat its votes, which are checked and saved once.

import { equalBytes } from "@noble/curves/utils.js";
import { fromBase64 } from "../client/http.js";
import { nextTurn } from "../client/slices.js";
import { ensure } from "../error.js";
import type { Account } from "../protocol/account.js";
import { type ReceiptBatch, verifyBatch } from "../protocol/batch.js";
import type { Network } from "../protocol/network.js";
import { isTransfer, paymentId, rangeOf } from "../protocol/payment.js";
import { checkProof, contentOf, type Paid, type Settlement, voidsOf } from "../protocol/proof.js";
import { covers } from "../protocol/range.js";
import type { Endorsement } from "../protocol/receipt.js";
import { quickly } from "../protocol/signature.js";
import { bundleRoot, type Vote } from "../protocol/vote.js";
import type { Ledger } from "./ledger.js";

/** So many bytes of proofs are decoded between two turns of the event loop. */
const SLICE_BYTES = 64 << 10;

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
  let [alike, bytes] = [[] as Unchecked[], 0];
  for (const proof of proofs) {
    signal.throwIfAborted();
    const next = newsIn(proof, reader);
    if (alike.length > 0 && !continues(alike.at(-1)?.transfer, next?.transfer))
      yield await take(alike.splice(0), reader, signal);
    if (next) alike.push(next);
    bytes += proof.length;
    if (bytes < SLICE_BYTES) continue;
    bytes = await nextTurn().then(() => 0);
    if (alike.length === 0) yield;
  }
  if (alike.length > 0) yield await take(alike, reader, signal);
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

/** Whether a transfer starts where another ends, and seems to have its votes. It is then checked against those. */
function continues(last?: Endorsement, next?: Endorsement): boolean {
  const isSame = (a: Vote, b: Vote) =>
    a.proof.signature === b.proof.signature &&
    equalBytes(a.ballot.exclusions, b.ballot.exclusions) &&
    (a.proof.kind !== "sealed" || b.proof.kind !== "sealed" || a.proof.path.index === b.proof.path.index);
  return (
    last !== undefined &&
    next?.payment.terms.offset === rangeOf(last.payment.terms).end &&
    pairwise(last.parts, next.parts, (a, b) => pairwise(a.votes, b.votes, isSame))
  );
}

const pairwise = <T>(a: T[], b: T[], holds: (a: T, b: T) => boolean) =>
  a.length === b.length && a.every((it, at) => holds(it, b[at] as T));

async function take(alike: Unchecked[], reader: ProofReader, signal: AbortSignal): Promise<void> {
  const [{ network }, transfers] = [reader, alike.flatMap(({ transfer }) => transfer ?? [])];
  if (transfers.length > 1) {
    const byId = new Map(transfers.map((it) => [paymentId(network, it.payment.terms), it]));
    const batch = {
      certificates: [...byId]
        .slice(0, 1)
        .flatMap(([id, { parts }]) =>
          parts.map(({ place, votes }) => ({ bundle: bundleRoot(id, place), votes })),
        ),
      entries: [...byId].map(([id, { parts }]) => ({
        id,
        places: parts.map(({ place }, certificate) => ({ certificate, place })),
      })),
    };
    const payments = new Map([...byId].map(([id, { payment }]) => [id, payment]));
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
