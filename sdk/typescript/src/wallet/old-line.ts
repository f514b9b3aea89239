// What a wallet knows of the line that its account had under format 1 (protocol §12). No I/O.
//
// Validators no longer guard that line, so only the bank's total shows that the wallet knows every bill which was paid on it.

import { TallylineError } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import { isCancel } from "../protocol/payment.js";
import type { OutgoingPayment } from "./outgoing.js";

/** The bank's word on how the line closed. `paid` is in decimal, and leaves out the `unsettled` payments. */
export interface Opening {
  paid: string;
  unsettled: { payment: Hex; held: boolean }[];
}

export class OldLine {
  opening: Opening | undefined;
  /** The sum of the confirmed payments to others. */
  paid = 0n;
  readonly pending = new Set<OutgoingPayment>();

  constructor(private readonly find: (id: Hex) => OutgoingPayment | undefined) {}

  /** Whether the account has paid a bill, or may have, that the wallet does not know. */
  get isShort(): boolean {
    const { paid = "0", unsettled = [] } = this.opening ?? {};
    const confirmed = unsettled
      .flatMap((it) => this.find(it.payment) ?? [])
      .filter((it) => it.state === "confirmed");
    const beyond = confirmed.reduce((sum, { payment }) => sum + payment.terms.amount, 0n);
    return this.paid - beyond < BigInt(paid) || this.unsettled.some((id) => !this.find(id));
  }

  /** The payments that the bank calls unsettled, and that have not ended. */
  get unsettled(): Hex[] {
    const all = this.opening?.unsettled.map(({ payment }) => payment) ?? [];
    return all.filter((id) => (this.find(id)?.state ?? "pending") === "pending");
  }

  /** Whether the bank holds a payment's amount back. */
  isHeld(id: Hex): boolean {
    return this.opening?.unsettled.some(({ payment, held }) => held && payment === id) ?? false;
  }

  /** The pending payments whose amounts the bank seems neither to have taken nor to hold. Sums cannot show that they are dead. */
  get uncounted(): OutgoingPayment[] {
    return this.pending.size === 0 || this.isShort
      ? []
      : [...this.pending].filter(({ id }) => !this.isHeld(id));
  }

  /** Whether the archives have yet to give some receipt, or their word on this pending payment. */
  awaitsArchives(id: Hex): boolean {
    return this.isShort || (!!this.opening && this.find(id)?.state === "pending" && !this.isHeld(id));
  }

  /**
   * Whether most archives' receipts must be read before the bank's first word is taken. Where history is lost, a receipt that the
   * bank has not counted can stand in for one that the wallet lacks.
   */
  doubts({ paid }: Opening, hasLostHistory: boolean): boolean {
    return !this.opening && (hasLostHistory || this.paid > BigInt(paid));
  }

  handleEnd(outgoing: OutgoingPayment): void {
    const { state, payment } = outgoing;
    if (this.pending.delete(outgoing) && state === "confirmed" && !isCancel(payment.terms))
      this.paid += payment.terms.amount;
  }
}

export function heldBack(id: Hex): TallylineError {
  const advice = "the bank holds its amount back, so ask the bank whether it was paid";
  return new TallylineError(
    "held_back",
    `payment ${id} may have been confirmed just before the network's upgrade; ${advice}`,
    true,
  );
}
