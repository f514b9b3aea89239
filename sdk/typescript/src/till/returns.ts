// What has gone back of the payments to a till.
//
// None of it is saved. Any device with the account's key may refund at any time, so only the archives can say.

import { PATIENCE_MS } from "../client/archives.js";
import { type PayBacks, payBacksSearch, returnedBy, type Search } from "../client/search.js";
import { Scope } from "../client/time.js";
import { TallylineError } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import { AUTOMATIC, payBackOf } from "../protocol/payback.js";
import type { Paid } from "../protocol/proof.js";
import type { Wallet } from "../wallet/wallet.js";
import type { Received } from "./order.js";
import type { Disposition } from "./sale.js";

/** A part is a refund, which would make a duplicate the sale. */
const GOES_IN_PARTS: (Disposition | undefined)[] = ["late", "wrong_amount", "given_up"];

export class Returns {
  readonly #found = new Map<Hex, PayBacks>();

  constructor(private readonly wallet?: Wallet) {}

  /** The pay-backs that the wallet or the archives have shown so far. */
  payBacksOf(id: Hex): PayBacks {
    const own = this.wallet?.payBacksOf(id).map(({ id, payment }) => [id, payment.terms] as const) ?? [];
    return new Map([...(this.#found.get(id) ?? []), ...own]);
  }

  hasAllGoneBack({ id, terms }: Received): boolean {
    return returnedBy(this.payBacksOf(id)) >= terms.amount;
  }

  /** The search that adds a payment's other pay-backs. */
  searchFor(original: Received): Search {
    return {
      ...payBacksSearch(original, this.payBacksOf(original.id)),
      onFound: ({ id, payment }) =>
        this.#found.set(original.id, this.payBacksOf(original.id).set(id, payment.terms)),
    };
  }

  /** Resolves once all of the payment has gone back. That is read from receipts, and never from an error. */
  async payBack(wallet: Wallet, paid: Paid, whileKept: Hex | undefined, signal: AbortSignal): Promise<void> {
    const { terms } = paid.payment;
    // Wait only so long. A pay-back that has no receipt by then goes on by itself, and is asked about again.
    const scope = new Scope(signal).endAfter(PATIENCE_MS);
    const refund = {
      number: AUTOMATIC,
      isTurnedDown: true,
      whileKept: whileKept ? [{ id: whileKept, amount: terms.amount }] : undefined,
    };
    await wallet
      .refund(paid, refund, scope)
      .catch((error) => this.hasAllGoneBack({ id: paid.id, terms }) || Promise.reject(error))
      .finally(scope.end);
  }

  /** If the `refusal` of `payBack` shows that no day's limit is enough for the payment, this pays back a part, and leaves half of today's for other customers. */
  async payPart(
    wallet: Wallet,
    paid: Paid,
    disposition: Disposition | undefined,
    refusal: unknown,
    signal: AbortSignal,
  ): Promise<void> {
    if (!(refusal instanceof TallylineError) || refusal.code !== "insufficient") return;
    const { spendable, dailyLimit } = refusal.members;
    if (typeof spendable !== "string" || typeof dailyLimit !== "string") return;
    const amount = BigInt(spendable) - BigInt(dailyLimit) / 2n;
    if (
      amount <= 0n ||
      paid.payment.terms.amount <= BigInt(dailyLimit) ||
      !GOES_IN_PARTS.includes(disposition)
    )
      return;
    const numbers = wallet.payBacksOf(paid.id).map(({ payment }) => payBackOf(payment.terms)?.number ?? 0);
    const scope = new Scope(signal).endAfter(PATIENCE_MS);
    await wallet.refund(paid, { amount, number: 1 + Math.max(0, ...numbers) }, scope).finally(scope.end);
  }
}
