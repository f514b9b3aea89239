// Whether an order is paid, and what each payment that names it is. No I/O and no clock.
//
// Whether a payment is right depends only on its terms and the shop's secret, so no till's disk or clock changes that. What a till
// remembers only chooses which of several right payments it calls the sale. Two tills may choose differently. That loses nothing,
// since a wallet returns a right payment only while another has not gone back.

import { base64 } from "@scure/base";
import { type PayBacks, returnedBy } from "../client/search.js";
import { decode, encode, type Hex } from "../protocol/codec.js";
import { AUTOMATIC, payBackOf } from "../protocol/payback.js";
import { Terms } from "../protocol/payment.js";
import { referenceText } from "../protocol/reference.js";
import { type Fit, type PaymentRequest, parseOldStem, parseReference } from "../protocol/request.js";

/**
 * What a payment is to a till. The last three are paid back. One that names no request is `doubtful` until the bank has ruled out
 * that it went back for coming before the account was opened. One is `late` if its payer let it outlive its request.
 */
export type Disposition = "unrequested" | "doubtful" | "paid" | "late" | "duplicate" | "wrong_amount";

/** A payment whose receipt the till has saved. */
export interface Received {
  id: Hex;
  terms: Terms;
}

/** All that a till knows of one label. */
export class OrderRecord {
  /** Oldest first. They all have one amount. */
  readonly requests: PaymentRequest[] = [];
  /** The references of those that are proved to have expired. */
  readonly expired = new Set<string>();
  /** The right payments, in the order in which they came. */
  readonly payments: Received[] = [];
  /** Set if its one request is of format 1. Before the upgrade it may have expired, or been paid by the payment whose id starts with `sale`. */
  old: { sale?: Hex; hadExpired?: boolean } | undefined;
  /** The reference that the order would have had in format 1, until a sale under it is found. */
  former: string | undefined;

  /** `row` is what `toRow` gave. */
  constructor(
    private readonly payBacksOf: (id: Hex) => PayBacks,
    row?: string,
  ) {
    if (row === undefined) return;
    const { requests, expired, payments, old, former } = JSON.parse(row);
    for (const it of requests)
      this.requests.push({ ...it, amount: BigInt(it.amount), expiresAt: BigInt(it.expiresAt) });
    for (const reference of expired) this.expired.add(reference);
    for (const [id, terms] of payments)
      this.payments.push({ id, terms: decode(Terms, base64.decode(terms)) });
    this.old = old;
    this.former = former;
  }

  toRow(): string {
    return JSON.stringify({
      requests: this.requests.map((it) => ({
        ...it,
        amount: String(it.amount),
        expiresAt: String(it.expiresAt),
      })),
      expired: [...this.expired],
      payments: this.payments.map(({ id, terms }) => [id, base64.encode(encode(Terms, terms))]),
      old: this.old,
      former: this.former,
    });
  }

  /** The right payments of this amount. */
  paymentsOf(amount: bigint): Received[] {
    return this.payments.filter(({ terms }) => terms.amount === amount);
  }

  /** The payment that the shop keeps. If it has kept none, this is one that it refunded and did not turn down. */
  sale(amount: bigint): Received | undefined {
    const right = this.paymentsOf(amount).filter((it) => !this.old || this.#canPayOld(it));
    const isKept = ({ id }: Received) => returnedBy(this.payBacksOf(id)) < amount;
    return right.find(isKept) ?? right.find(({ id }) => !this.#wasTurnedDown(id)) ?? right[0];
  }

  /**
   * A reference of format 1 has no expiry, which only a till that holds the request knows. So if that was open at the upgrade,
   * another may take a late payment for the sale, and it must not go back.
   */
  fitToOld({ id, terms }: Received): Fit {
    const [request] = this.requests;
    if (request?.reference !== referenceText(terms.reference)) return "unrelated";
    if (request?.amount !== terms.amount) return "wrong_amount";
    if (this.old?.sale) return "right";
    const isInTime = (terms.format === 1 ? terms.issuedAt : terms.deadline) <= request.expiresAt;
    if (this.old?.hadExpired || this.#wasTurnedDown(id)) return "wrong_dates";
    return isInTime && this.expired.size === 0 ? "right" : "unrelated";
  }

  disposition({ id, terms }: Received, fit: Fit): Disposition {
    if (fit === "wrong_dates") return "late";
    if (fit === "right")
      return this.sale(terms.amount)?.id === id && !this.#wasTurnedDown(id) ? "paid" : "duplicate";
    // If this till has lost a request of format 1, the pay-back shows that a till once held it. A bank also pays back what names none.
    const namesOne = parseReference(terms.reference) || parseOldStem(terms.reference) !== undefined;
    return fit === "wrong_amount" || (namesOne && this.#wasTurnedDown(id)) ? "wrong_amount" : "unrequested";
  }

  #canPayOld(received: Received): boolean {
    const isRight = parseReference(received.terms.reference) || this.fitToOld(received) === "right";
    return Boolean(isRight) && received.id.startsWith(this.old?.sale ?? "");
  }

  #wasTurnedDown(id: Hex): boolean {
    return [...this.payBacksOf(id).values()].some((terms) => payBackOf(terms)?.number === AUTOMATIC);
  }
}
