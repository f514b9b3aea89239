// A payment as a wallet remembers it.

import type { Hex } from "../protocol/codec.js";
import type { Payment } from "../protocol/payment.js";

/** A payment from the wallet's account. */
export interface OutgoingPayment {
  readonly id: Hex;
  readonly payment: Payment;
  /** A cancel is `released` if it has no receipt, but the bank gives its amount back all the same. */
  state: "pending" | "confirmed" | "dead" | "released";
  settledAtMs?: number;
}
