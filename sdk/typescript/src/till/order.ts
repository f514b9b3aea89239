// What a till remembers of one label, from which a sale is judged. No I/O and no clock.

import { type PayBacks, returnedBy } from "../client/search.js";
import { decode, encode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { AUTOMATIC, isABanksReturn, payBackOf } from "../protocol/payback.js";
import { Terms } from "../protocol/payment.js";
import { base64 } from "../protocol/platform.js";
import { referenceText } from "../protocol/reference.js";
import {
  type Fit,
  isRevocable,
  nameIn,
  type PaymentRequest,
  parseOldStem,
  parseReference,
  type RequestName,
} from "../protocol/request.js";
import {
  claims,
  type GivingUp,
  judge,
  type Lifetime,
  type Ruling,
  type Sale,
  type SalePayment,
  type Sight,
  type ToRefund,
  toRefund,
  type Verdict,
} from "./sale.js";

/** A payment whose receipt the till has saved. */
export interface Received {
  id: Hex;
  terms: Terms;
  /** An earlier release saved this time, and compared it with an expiry in place of the deadline. Its endings stand, so it still counts. */
  cameAt?: number;
}

/** All that a till knows of one label. */
export class OrderRecord {
  /** Oldest first. They all have one amount. */
  readonly requests: PaymentRequest[] = [];
  /** The references of those that are proved to have expired. */
  readonly expired = new Set<string>();
  /** The references of those that were saved as paid by a release in which any payment for the order paid them. */
  readonly werePaid = new Set<string>();
  /** The right payments, in the order of their numbers as takings. */
  readonly payments: (Received & { number: number })[] = [];
  /** Set if its one request is of format 1. Before the upgrade it may have expired, or been paid by the payment whose id starts with `sale`. */
  old: { sale?: Hex; hadExpired?: boolean } | undefined;
  /** The reference that the order would have had in format 1, until a sale under it is found. */
  former: string | undefined;

  /** `row` is what `toRow` gave. */
  constructor(
    private readonly payBacksOf: (id: Hex) => PayBacks,
    row?: string,
    private readonly savedGivingUp?: (reference: string) => GivingUp | undefined,
  ) {
    if (row === undefined) return;
    const { requests, expired, werePaid, payments, old, former } = JSON.parse(row);
    for (const it of requests)
      this.requests.push({ ...it, amount: BigInt(it.amount), expiresAt: BigInt(it.expiresAt) });
    for (const reference of expired) this.expired.add(reference);
    for (const reference of werePaid) this.werePaid.add(reference);
    for (const [id, terms, number, cameAt] of payments)
      this.payments.push({ id, number, cameAt, terms: decode(Terms, base64.decode(terms)) });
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
      werePaid: [...this.werePaid],
      payments: this.payments.map(({ id, terms, number, cameAt = 0 }) => [
        id,
        base64.encode(encode(Terms, terms)),
        number,
        cameAt,
      ]),
      old: this.old,
      former: this.former,
    });
  }

  /** The reference of format 1 under which it may yet turn out to have been paid. */
  get sought(): string | undefined {
    const hasEnded = this.old?.sale || this.old?.hadExpired || this.expired.size + this.payments.length > 0;
    return this.former ?? (this.old && !hasEnded ? this.requests[0]?.reference : undefined);
  }

  /** What a request asks for, if the till has opened it or has a right payment for it. */
  amountOf(reference: string | undefined): bigint | undefined {
    const paid = this.payments.find(({ terms }) => referenceText(terms.reference) === reference)?.terms;
    return (this.requests.find((it) => it.reference === reference) ?? paid)?.amount;
  }

  /** The right payments of this amount. */
  paymentsOf(amount: bigint): Received[] {
    return this.payments.filter(({ terms }) => terms.amount === amount);
  }

  /** Adds a right payment, unless it is there. */
  add({ id, terms, cameAt }: Received, number: number): void {
    if (this.payments.some((it) => it.id === id)) return;
    this.payments.push({ id, terms, cameAt, number });
    this.payments.sort((a, b) => a.number - b.number);
  }

  /** The judgement of a request's sale. By default it is by what the till holds. */
  verdict(
    { reference, amount, expiresAt }: PaymentRequest,
    lifetime: Lifetime = "unseen",
    sight: Sight = "disk",
  ): Verdict {
    const sale = this.#sale(amount, sight, reference);
    const asked = {
      expiresAt,
      givingUp: this.givingUpOf(reference),
      lifetime: this.expired.has(reference) ? "unpaid" : lifetime,
      wasPaid: this.werePaid.has(reference),
    };
    // Format 1 saved only the start of its sale's id, so nothing pays the request until that very payment is found.
    const lacksItsSale = sale.fixed && !sale.payments.some(({ id }) => id === sale.fixed);
    return judge(lacksItsSale ? { amount, asked, payments: [], sight } : { ...sale, asked });
  }

  /** What a refund by the label means. */
  toRefund(network: Network, amount: bigint): ToRefund {
    const byBank = (id: Hex) =>
      returnedBy(new Map([...this.payBacksOf(id)].filter(([, terms]) => isABanksReturn(network, terms))));
    const ids = this.paymentsOf(amount).map(({ id }) => id);
    return toRefund(
      this.#sale(amount, "disk"),
      ids.filter((id) => byBank(id) >= amount),
    );
  }

  /** What a payment is that names this order. */
  ruling(received: Received, fit: Fit, sight: Sight): Ruling {
    const sale = this.#sale(received.terms.amount, sight);
    if (!sale.payments.some(({ id }) => id === received.id))
      sale.payments.push(this.#describe(received, fit));
    return judge(sale).rulings[sale.payments.findIndex(({ id }) => id === received.id)] as Ruling;
  }

  givingUpOf(reference: string): GivingUp {
    const name = nameIn(reference);
    return name && isRevocable(name) ? (this.savedGivingUp?.(reference) ?? "possible") : "ruled_out";
  }

  /** The requests, opened here or paid, that may have been given up. */
  get inDoubt(): (RequestName & { reference: string })[] {
    const paid = this.payments.map(({ terms }) => referenceText(terms.reference));
    return [...new Set([...paid, ...this.requests.map((it) => it.reference)])].flatMap((reference = "") => {
      const name = nameIn(reference);
      return name && this.givingUpOf(reference) === "possible" ? [{ ...name, reference }] : [];
    });
  }

  /** A payment that keeps any till which finds it from giving this request up. */
  sureClaimant(reference: string, expiresAt: bigint): Hex | undefined {
    const own = this.payments.find(({ terms }) => referenceText(terms.reference) === reference);
    const request = this.requests.find((it) => it.reference === reference);
    const others = request ? this.#sale(request.amount, "disk").payments : [];
    return (own ?? others.find((it) => it.givingUp === "ruled_out" && claims(it, { expiresAt })))?.id;
  }

  /**
   * A reference of format 1 has no expiry, which only a till that holds the request knows. So if that was open at the upgrade,
   * a late payment is found to be the sale here as at any other till, unless the expiry is in the log.
   */
  fitToOld({ id, terms }: Received): Fit {
    const [request] = this.requests;
    if (request?.reference !== referenceText(terms.reference)) return "unrelated";
    if (request?.amount !== terms.amount) return "wrong_amount";
    if (this.old?.sale) return "right";
    const isInTime = (terms.format === 1 ? terms.issuedAt : terms.deadline) <= request.expiresAt;
    if (this.old?.hadExpired || this.#wasTurnedDown(id)) return "wrong_dates";
    return (isInTime || this.payments.some((it) => it.id === id)) && this.expired.size === 0
      ? "right"
      : "unrelated";
  }

  #sale(amount: bigint, sight: Sight, asked?: string): Sale {
    const payments = this.paymentsOf(amount).map((it) =>
      this.#describe(
        it,
        this.old && !parseReference(it.terms.reference) ? this.fitToOld(it) : "right",
        asked,
      ),
    );
    const start = this.old?.sale;
    return {
      amount,
      payments,
      sight,
      fixed: start && (payments.find(({ id }) => id.startsWith(start))?.id ?? start),
    };
  }

  #describe({ id, terms, cameAt }: Received, fit: Fit, asked?: string): SalePayment {
    const reference = referenceText(terms.reference) ?? "";
    // A bank too pays back unasked, and what names no request was turned down by no till.
    const namesOne = (parseReference(terms.reference) ?? parseOldStem(terms.reference)) !== undefined;
    return {
      id,
      // A reference of format 1 bounds no deadline.
      deadline: cameAt ? BigInt(cameAt) : parseReference(terms.reference) ? terms.deadline : terms.issuedAt,
      fit,
      namesAsked: reference === asked,
      givingUp: this.givingUpOf(reference),
      returned: returnedBy(this.payBacksOf(id)),
      wasTurnedDown: (namesOne || fit !== "unrelated") && this.#wasTurnedDown(id),
    };
  }

  #wasTurnedDown(id: Hex): boolean {
    return [...this.payBacksOf(id).values()].some((terms) => payBackOf(terms)?.number === AUTOMATIC);
  }
}
