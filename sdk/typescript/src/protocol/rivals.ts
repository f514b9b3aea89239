// Rivals (protocol §4): two payments of one account, of which at most one can be confirmed.

import { Account } from "./account.js";
import { bytes, type Hex, type Output, struct, u64 } from "./codec.js";
import { isTransfer, rangeOf, type Terms } from "./payment.js";
import { overlap, type Range } from "./range.js";
import { digest } from "./signature.js";

/** For two different payments. They claim the same money, or may be for the same bill since neither's signer knew the other. */
export function areRivals(a: Terms, b: Terms): boolean {
  if (a.payer !== b.payer || a.format !== b.format) return false;
  const isBlind = rangeOf(a).end > b.known && rangeOf(b).end > a.known && (a.run === null || a.run !== b.run);
  return overlap(rangeOf(a), rangeOf(b)) || (isBlind && isTransfer(a) && isTransfer(b));
}

const PlacedBill = struct({ payee: Account, reference: bytes, start: u64, end: u64 });
type PlacedBill = Range & { payee: Account; reference: Uint8Array };

/** The name of bills that are signed together. It fixes them and their ranges, so not even a copy of the signer can add one. */
export function runOf(bills: PlacedBill[]): Hex {
  const write = (all: PlacedBill[], out: Output) => {
    for (const bill of all) PlacedBill.write(bill, out);
  };
  return digest("tl/run", { write }, bills).slice(0, 32);
}
