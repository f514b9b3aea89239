// A wallet's decisions (protocol §9): which range to claim, and what to cancel. No I/O, and time is an argument.
//
// The next payment starts above every range that the wallet has ever held, so only a cancel can compete with
// another of its payments, and only when asked to.

import { hex } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { type Hex, U64_MAX } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { AUTOMATIC, canBePaidBack, payBackOf, payBackReference } from "../protocol/payback.js";
import {
  type Account,
  type Allowance,
  compete,
  isCancel,
  type Payment,
  parseAccount,
  paymentId,
  rangeOf,
  signPayment,
  type Terms,
  verifyPayment,
} from "../protocol/payment.js";
import { greatest, least, type Range, uncovered } from "../protocol/range.js";
import type { SecretKey } from "../protocol/signature.js";

const FLOOR_AGE_MS = 3_600_000;

/** A payment that this key has signed. */
export interface OutgoingPayment {
  readonly id: Hex;
  readonly payment: Payment;
  state: "pending" | "confirmed" | "dead";
  settledAtMs?: number;
}

export interface Bill {
  payee: Account;
  /** In minor units. */
  amount: bigint;
  /** Up to 36 bytes. With the payee it names the bill, so that asking to pay it again pays nothing more. */
  reference?: string | Uint8Array;
  /** Microseconds since the Unix epoch. From then on, nothing is signed for it. */
  expiresAt?: bigint;
}

export interface Refund {
  /** In minor units. By default, all that has not been paid back. */
  amount?: bigint;
  /**
   * From 1. Asking for the same number again pays nothing more. By default it is that of an unfinished refund of the same
   * amount, or else the next.
   */
  number?: number;
  /** Sign nothing new if this other payment has a pay-back number 0. So a till never returns both of two payments. */
  unlessReturned?: Hex;
}

const bytesOf = (reference: string | Uint8Array) =>
  typeof reference === "string" ? new TextEncoder().encode(reference) : reference.slice();

export class WalletState {
  readonly #outgoing = new Map<Hex, OutgoingPayment>();
  #next = 0n;
  #allowance: Allowance = { limit: 0n, signature: "00".repeat(64) };

  constructor(
    private readonly network: Network,
    private readonly key: SecretKey,
    private readonly account: Account,
  ) {}

  get payments(): OutgoingPayment[] {
    return [...this.#outgoing.values()];
  }

  get spendable(): bigint {
    return this.#allowance.limit - this.#next;
  }

  /** Where the next payment starts. */
  get next(): bigint {
    return this.#next;
  }

  has(id: Hex): boolean {
    return this.#outgoing.has(id);
  }

  get(id: Hex): OutgoingPayment {
    const outgoing = this.#outgoing.get(id);
    ensure(outgoing, "unknown_payment", `the wallet has no payment ${id}`);
    return outgoing;
  }

  /** Takes a verified allowance. Limits only grow, so the highest is the newest. */
  allow(allowance: Allowance): void {
    if (allowance.limit > this.#allowance.limit) this.#allowance = allowance;
  }

  /** Takes a valid payment, and returns its id. */
  hold(payment: Payment): Hex {
    const { terms } = payment;
    const ours = terms.payer === this.account && terms.network === this.network.tag;
    ensure(ours, "wrong_account", "the payment is from another account or network");
    const id = paymentId(this.network, terms);
    if (!this.has(id)) this.#outgoing.set(id, { id, payment, state: "pending" });
    this.#next = greatest(this.#next, rangeOf(terms).end);
    this.allow(terms.allowance);
    return id;
  }

  settle(id: Hex, state: "confirmed" | "dead", settledAtMs: number): void {
    Object.assign(this.get(id), { state, settledAtMs });
  }

  /** The payment for a bill: the one that it already has unless that is dead, or else a new one to `hold`. */
  pay(nowMs: number, bill: Bill): Payment {
    const isForged = typeof bill.reference === "object" && payBackOf({ reference: bill.reference });
    ensure(!isForged, "malformed", "that is a pay-back's reference, and only `refund` may use one");
    return this.#pay(nowMs, bill);
  }

  /** As `pay`, for a pay-back of the payment `id` to this account. Together, those of one payment never exceed it. */
  payBack(nowMs: number, id: Hex, original: Terms, { amount, number, unlessReturned }: Refund): Payment {
    ensure(original.payee === this.account, "wrong_payment", `payment ${id} was not to this account`);
    ensure(canBePaidBack(original), "not_refundable", `payment ${id} is itself a pay-back, or a cancel`);
    const earlier = this.payBacks(id);
    const left = earlier.reduce((left, { payment }) => left - payment.terms.amount, original.amount);
    const numberOf = ({ payment }: OutgoingPayment) => payBackOf(payment.terms)?.number ?? AUTOMATIC;
    const isAskedFor = (outgoing: OutgoingPayment) =>
      amount === undefined || outgoing.payment.terms.amount === amount;
    const isUnfinished = (outgoing: OutgoingPayment) =>
      outgoing.state === "pending" &&
      numberOf(outgoing) !== AUTOMATIC &&
      (amount === undefined ? left <= 0n : isAskedFor(outgoing));
    const same = earlier.find((outgoing) =>
      number === undefined ? isUnfinished(outgoing) : numberOf(outgoing) === number,
    );
    if (same) {
      ensure(isAskedFor(same), "reference_taken", `payment ${same.id} has that number, but another amount`);
      return same.payment;
    }
    ensure(
      left > 0n && (amount ?? left) <= left,
      "too_much",
      `only ${this.network.format(greatest(left, 0n))} of payment ${id} is left to pay back`,
    );
    const isReturned =
      unlessReturned && this.payBacks(unlessReturned).some((it) => numberOf(it) === AUTOMATIC);
    ensure(!isReturned, "returned", `payment ${unlessReturned}, which was to be kept, is paid back`);
    const reference = payBackReference({
      original: id,
      number: number ?? 1 + Math.max(0, ...earlier.map(numberOf)),
    });
    return this.#pay(nowMs, { payee: original.payer, amount: amount ?? left, reference });
  }

  /** The pay-backs of a payment that are not dead. */
  payBacks(original: Hex): OutgoingPayment[] {
    return this.payments.filter(
      ({ state, payment }) => state !== "dead" && payBackOf(payment.terms)?.original === original,
    );
  }

  #pay(nowMs: number, { payee, amount, reference = "", expiresAt }: Bill): Payment {
    ensure(typeof amount === "bigint", "malformed", "an amount is a bigint, such as 350n");
    ensure(payee !== this.account, "to_self", "a payment to oneself is a cancel, and moves no money");
    const [bytes, earlier] = [bytesOf(reference), this.paymentFor({ payee, reference })];
    if (earlier) {
      const same = earlier.payment.terms.amount === amount;
      ensure(same, "reference_taken", `payment ${earlier.id} is for the same bill, but another amount`);
      return earlier.payment;
    }
    const isInTime = expiresAt === undefined || BigInt(nowMs) * 1000n < expiresAt;
    ensure(isInTime, "expired", "the request has expired, and nothing was paid; ask for a new one");
    // A payment that no validator will stamp would hold its money until it was cancelled. A pay-back is owed anyway.
    const refusal = this.network.refusal(parseAccount(this.account).bank, parseAccount(payee).bank);
    if (refusal && !payBackOf({ reference: bytes })) throw refusal;
    if (amount > this.spendable) {
      throw new TallylineError(
        "insufficient",
        `only ${this.network.format(this.spendable)} can be spent`,
        true,
      );
    }
    return this.#sign(nowMs, payee, { start: this.#next, end: this.#next + amount }, bytes);
  }

  /** The cancels, old and new, for whatever of a payment's range is not spent. */
  cancel(nowMs: number, id: Hex): Payment[] {
    const { payment, state } = this.get(id);
    // A second cancel beside one that is on its way could only split the vote.
    if (state === "confirmed" || (state === "pending" && isCancel(payment.terms))) return [];
    const rivals = this.#rivals(id);
    const cancels = rivals.filter((rival) => rival.state === "pending" && isCancel(rival.payment.terms));
    // A dead payment's rivals are not the ones being called off.
    const spared = rivals.filter((rival) => rival.state === "confirmed" || state === "dead");
    const taken = [...cancels, ...spared].map((rival) => rangeOf(rival.payment.terms));
    const sign = (range: Range) => this.#sign(nowMs, this.account, range, new Uint8Array());
    return [
      ...cancels.map((cancel) => cancel.payment),
      ...uncovered(rangeOf(payment.terms), taken).map(sign),
    ];
  }

  /** Whether sending the payment would work against a cancel of it. */
  isWithheld(id: Hex): boolean {
    const { payment, state } = this.get(id);
    const cancelled = () => this.#rivals(id).some((rival) => isCancel(rival.payment.terms));
    return state !== "confirmed" && !isCancel(payment.terms) && cancelled();
  }

  #rivals(id: Hex): OutgoingPayment[] {
    const { terms } = this.get(id).payment;
    return this.payments.filter(
      (other) => other.id !== id && other.state !== "dead" && compete(other.payment.terms, terms),
    );
  }

  /** The payment that is not dead, if there is one, for the same bill as a dead one. */
  successor(id: Hex): OutgoingPayment | undefined {
    return this.paymentFor(this.get(id).payment.terms);
  }

  /** The payment that is not dead, if there is one, for a bill. An empty reference names no bill. */
  paymentFor({ payee, reference = "" }: Pick<Bill, "payee" | "reference">): OutgoingPayment | undefined {
    if (reference.length === 0) return undefined;
    const name = hex.encode(bytesOf(reference));
    const alive = this.payments.filter(
      ({ state, payment: { terms } }) =>
        state !== "dead" && terms.payee === payee && hex.encode(terms.reference) === name,
    );
    return alive.find(({ state }) => state === "confirmed") ?? alive[0];
  }

  /** The lowest point that was not confirmed over an hour ago. */
  #floor(nowMs: number): bigint {
    const old = this.payments.filter(
      ({ state, settledAtMs = nowMs }) => state === "confirmed" && nowMs - settledAtMs > FLOOR_AGE_MS,
    );
    const open = uncovered(
      { start: 0n, end: U64_MAX },
      old.map(({ payment }) => rangeOf(payment.terms)),
    );
    return open[0]?.start ?? 0n;
  }

  #sign(nowMs: number, payee: Account, { start, end }: Range, reference: Uint8Array): Payment {
    const payment = signPayment(this.network, this.key, {
      network: this.network.tag,
      payer: this.account,
      payee,
      offset: start,
      amount: end - start,
      floor: least(this.#floor(nowMs), start),
      issuedAt: BigInt(nowMs) * 1000n,
      reference,
      allowance: this.#allowance,
    });
    verifyPayment(this.network, payment);
    return payment;
  }
}
