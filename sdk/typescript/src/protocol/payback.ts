// Pay-backs (protocol §9): ordinary payments whose reference names the payment that they return.

import { hex } from "@scure/base";
import { ensure } from "../error.js";
import { parseAccount, treasuryOf } from "./account.js";
import type { Hex } from "./codec.js";
import type { Network } from "./network.js";
import { isCancel, type Terms } from "./payment.js";

export interface PayBack {
  /** The payment that is returned, whole or in part. */
  original: Hex;
  /** Tells apart the pay-backs of one payment, so that asking for the same one again pays nothing more. */
  number: number;
}

/** The number of the pay-back that a till or a bank makes unasked. A merchant's refunds count from 1. */
export const AUTOMATIC = 0;

export function payBackReference({ original, number }: PayBack): Uint8Array {
  ensure(
    Number.isInteger(number) && number >= 0 && number <= 0xffff,
    "malformed",
    "a pay-back's number has 16 bits",
  );
  return hex.decode(`ff${original}${number.toString(16).padStart(4, "0")}`);
}

/** What a payment returns, if it is a pay-back. */
export function payBackOf({ reference }: Pick<Terms, "reference">): PayBack | undefined {
  if (reference[0] !== 0xff) return undefined;
  const [, original, number = ""] = hex.encode(reference).match(/^ff(.{64})(.{4})$/) ?? [];
  return original ? { original, number: Number.parseInt(number, 16) } : undefined;
}

/** What the bank has returned counts against the payment, and is none of the merchant's refunds, whatever its number. */
export function isABanksReturn(network: Network, terms: Terms): boolean {
  const { payer, allowance } = terms;
  if ((payBackOf(terms)?.number ?? AUTOMATIC) === AUTOMATIC || allowance.signer === null) return false;
  return allowance.signer === network.bankKey(parseAccount(payer).bank, allowance.term);
}

/** It is no cancel, pay-back or deposit. A deposit's would go to the treasury and stay there. */
export function canBePaidBack(terms: Terms): boolean {
  return !isCancel(terms) && terms.payer !== treasuryOf(terms.payer) && !payBackOf(terms);
}
