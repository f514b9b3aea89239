// All that a wallet remembers of its account's line. It changes only by entries, which are what the journal holds.

import { base64 } from "@scure/base";
import { ensure } from "../error.js";
import type { Account } from "../protocol/account.js";
import { Allowance } from "../protocol/allowance.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { payBackOf } from "../protocol/payback.js";
import { isCancel, Payment, paymentId, rangeOf } from "../protocol/payment.js";
import { covers, greatest, joined, overlap, type Range } from "../protocol/range.js";
import { appearance } from "../protocol/reference.js";
import { OldLine, type Opening } from "./old-line.js";

/** A payment from the wallet's account. */
export interface OutgoingPayment {
  readonly id: Hex;
  readonly payment: Payment;
  /** A cancel is `released` if it has no receipt, but the bank gives its amount back all the same. */
  state: "pending" | "confirmed" | "dead" | "released";
  settledAtMs?: number;
}

/** Payments, proofs and allowances are in base64, and points of the line in decimal. */
export type LedgerEntry =
  /** It is `held` if it is not to be sent until that is asked for. */
  | { signed: string[]; held?: true }
  /** Another copy of the wallet signed it. */
  | { adopted: string }
  /** A payment of format 1. It counts for its bill, and has no range on today's line. */
  | { inherited: string }
  /** Such a payment has ended with no proof. */
  | { lapsed: Hex }
  | { opening: Opening }
  | { sent: Hex }
  | { calledOff: Hex; by: "owner" | "wallet" }
  /** Whether a payment with no reference has lost its caller, who may ask for it again. */
  | { abandoned: Hex; is: boolean }
  | { id: Hex; state: "confirmed" | "dead"; atMs: number; proof: string }
  | { released: [start: string, end: string][]; atMs: number; proof: string }
  | { allowance: string }
  | { top: string }
  | { behind: boolean };

export const claimOf = ({ payment }: OutgoingPayment): Range => rangeOf(payment.terms);

/** The same for all the payments that are, or look as if they were, for one bill, and for all the pay-backs of one payment. */
export function subjectOf({ payee, reference }: { payee: Account; reference: Uint8Array }): string {
  return payBackOf({ reference })?.original ?? `${payee} ${appearance(reference)}`;
}

export class Ledger {
  /** The points that have a verified receipt or release. */
  settled: Range[] = [];
  /** Those of them that moved no money. */
  released: Range[] = [];
  /** The highest end of a payment that is said to have a yes. Validators refuse a new run below it. */
  top = 0n;
  /** There has been a sign that the account has payments which the wallet does not know, and no archive has listed them since. */
  isBehind = false;
  /** The newest so far, which a bank that is restored may not give again for a while. */
  allowance: Allowance | undefined;
  /** The pending payments to others, oldest first. */
  readonly transfers = new Set<OutgoingPayment>();
  /** The pending cancels. */
  readonly cancels = new Set<OutgoingPayment>();
  /** The payments, in any state, that reach beyond `known`. */
  readonly ahead = new Set<OutgoingPayment>();
  readonly old = new OldLine((id) => this.#payments.get(id));
  readonly held = new Set<Hex>();
  readonly adopted = new Set<Hex>();
  readonly abandoned = new Set<Hex>();
  readonly calledOff = new Map<Hex, "owner" | "wallet">();
  readonly #payments = new Map<Hex, OutgoingPayment>();
  readonly #bySubject = new Map<string, OutgoingPayment[]>();

  constructor(
    private readonly network: Network,
    /** Told of each payment that stops being pending. */
    private readonly onEnd: (id: Hex) => void = () => {},
  ) {}

  /** Every point below this is settled. The next run starts here. */
  get known(): bigint {
    return this.settled[0]?.start === 0n ? this.settled[0].end : 0n;
  }

  get payments(): OutgoingPayment[] {
    return [...this.#payments.values()];
  }

  has(id: Hex): boolean {
    return this.#payments.has(id);
  }

  get(id: Hex): OutgoingPayment {
    const outgoing = this.#payments.get(id);
    ensure(outgoing, "unknown_payment", `the wallet has no payment ${id}`);
    return outgoing;
  }

  /** The payments with a subject that are not dead. See `subjectOf`. */
  about(subject: string): OutgoingPayment[] {
    return this.#bySubject.get(subject)?.filter(({ state }) => state !== "dead") ?? [];
  }

  apply(entry: LedgerEntry): void {
    if ("signed" in entry) {
      for (const { id } of entry.signed.map((payment) => this.#add(payment)))
        if (entry.held) this.held.add(id);
    } else if ("adopted" in entry) {
      const outgoing = this.#add(entry.adopted);
      this.adopted.add(outgoing.id);
      this.#endIfOvertaken(outgoing);
    } else if ("inherited" in entry) this.#add(entry.inherited);
    else if ("lapsed" in entry) {
      const outgoing = this.get(entry.lapsed);
      this.#end(outgoing, isCancel(outgoing.payment.terms) ? "released" : "dead");
    } else if ("opening" in entry) this.old.opening = entry.opening;
    else if ("sent" in entry) this.held.delete(entry.sent);
    else if ("calledOff" in entry) this.calledOff.set(entry.calledOff, entry.by);
    else if ("abandoned" in entry) this.abandoned[entry.is ? "add" : "delete"](entry.abandoned);
    else if ("state" in entry) {
      const outgoing = this.get(entry.id);
      this.#end(outgoing, entry.state, entry.atMs);
      if (entry.state === "confirmed" && outgoing.payment.terms.format === 2)
        this.#settle(claimOf(outgoing), isCancel(outgoing.payment.terms), entry.atMs);
    } else if ("released" in entry) {
      for (const [start, end] of entry.released)
        this.#settle({ start: BigInt(start), end: BigInt(end) }, true, entry.atMs);
    } else if ("allowance" in entry) this.allowance = decode(Allowance, base64.decode(entry.allowance));
    else if ("top" in entry) this.top = greatest(this.top, BigInt(entry.top));
    else this.isBehind = entry.behind;
  }

  #add(encoded: string): OutgoingPayment {
    const payment = decode(Payment, base64.decode(encoded));
    const outgoing: OutgoingPayment = {
      id: paymentId(this.network, payment.terms),
      payment,
      state: "pending",
    };
    this.#payments.set(outgoing.id, outgoing);
    const sets =
      payment.terms.format === 1
        ? [this.old.pending]
        : [this.ahead, isCancel(payment.terms) ? this.cancels : this.transfers];
    for (const set of sets) set.add(outgoing);
    if (payment.terms.reference.length > 0 && !isCancel(payment.terms)) {
      const subject = subjectOf(payment.terms);
      this.#bySubject.set(subject, [...this.about(subject), outgoing]);
    }
    return outgoing;
  }

  #settle(range: Range, isReleased: boolean, atMs: number): void {
    this.settled = joined(this.settled, range);
    if (isReleased) this.released = joined(this.released, range);
    const { known } = this;
    for (const outgoing of this.ahead) {
      if (overlap(claimOf(outgoing), range)) this.#endIfOvertaken(outgoing, atMs);
      if (claimOf(outgoing).end <= known) this.ahead.delete(outgoing);
    }
  }

  /** A transfer is dead once any of its points is settled without it. A cancel is of use until all of them are. */
  #endIfOvertaken(outgoing: OutgoingPayment, atMs?: number): void {
    const claim = claimOf(outgoing);
    if (this.transfers.has(outgoing) && this.settled.some((range) => overlap(range, claim)))
      this.#end(outgoing, "dead", atMs);
    if (this.cancels.has(outgoing) && covers(this.settled, claim))
      this.#end(outgoing, covers(this.released, claim) ? "released" : "dead", atMs);
  }

  #end(outgoing: OutgoingPayment, state: OutgoingPayment["state"], settledAtMs?: number): void {
    Object.assign(outgoing, { state, settledAtMs });
    this.old.handleEnd(outgoing);
    this.transfers.delete(outgoing);
    this.cancels.delete(outgoing);
    this.held.delete(outgoing.id);
    this.onEnd(outgoing.id);
  }
}
