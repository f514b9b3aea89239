// What the lines of a journal of format 1 mean today. They stay as they were written, and new lines follow them.

import type { AmendmentEntry } from "../client/amendments.js";
import type { Progress } from "../client/queue.js";
import { encode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { Payment } from "../protocol/payment.js";
import { base64 } from "../protocol/platform.js";
import { voidsIn } from "../protocol/proof.js";
import type { RequestEntry } from "../till/requests.js";
import type { LedgerEntry } from "../wallet/ledger.js";

/** A request ended by a cancel whose reference had 14 bytes of its own, and then the start of the sale's id, or zeros. */
const SALE_FROM_DIGIT = 28;

type Unchanged =
  | Extract<LedgerEntry, { state: string } | { behind: boolean }>
  | AmendmentEntry
  | Progress
  | { identity: string };
type OldWalletEntry = { signed: string } | { released: Hex } | Unchanged;

/** The other kinds of entry are about ranges and votes on a line that is closed. */
export function fromOldWallet(entry: OldWalletEntry): (LedgerEntry | Unchanged)[] {
  if ("signed" in entry) return [{ inherited: entry.signed }];
  if ("released" in entry) return [{ lapsed: entry.released }];
  return ["state", "behind", "amendment", "queue", "identity"].some((kind) => kind in entry) ? [entry] : [];
}

type OldRequest = { reference: string; amount: string; expiresAt: number; keep?: Hex };
type OldReceipt = { id: Hex; proof: string; cursors: Record<string, string> };
type Note = Progress | { paidBackUntil: number };

export function fromOldTill(
  network: Network,
  entry: { request: OldRequest } | OldReceipt | { unrequested: string } | Note,
): (RequestEntry | (OldReceipt & { payment: string }) | Note)[] {
  if ("unrequested" in entry) return [];
  if ("proof" in entry) {
    const payments = voidsIn(network, base64.decode(entry.proof)).map((it) => it.endorsement.payment);
    return payments.map((payment) => ({ ...entry, payment: base64.encode(encode(Payment, payment)) }));
  }
  if (!("request" in entry)) return [entry];
  const { reference, amount, expiresAt, keep } = entry.request;
  const sale = keep?.slice(SALE_FROM_DIGIT);
  const request = { request: reference, amount, old: { expiresAt: String(BigInt(expiresAt)) } };
  return sale && /^0+$/.test(sale)
    ? [{ ...request, old: { ...request.old, hadExpired: true } }, { expired: reference }]
    : [{ ...request, old: { ...request.old, sale } }];
}
