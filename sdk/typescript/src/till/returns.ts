// What has gone back of the payments to a till.
//
// None of it is saved. Any device with the account's key may refund at any time, so only the archives can say.

import { PATIENCE_MS } from "../client/archives.js";
import { type PayBacks, payBacksSearch, returnedBy, type Search } from "../client/search.js";
import { Scope } from "../client/time.js";
import { TallylineError } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import { AUTOMATIC } from "../protocol/payback.js";
import type { Paid } from "../protocol/proof.js";
import type { Wallet } from "../wallet/wallet.js";
import type { Received } from "./order.js";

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

  /**
   * Resolves once all of the payment has gone back. That is read from receipts, and never from an error. If no day's limit is enough,
   * it pays back a part, and throws.
   */
  async payBack(wallet: Wallet, paid: Paid, kept: Hex | undefined, signal: AbortSignal): Promise<void> {
    const { terms } = paid.payment;
    const whileKept = kept ? [{ id: kept, amount: terms.amount }] : undefined;
    const pay = (amount?: bigint) => {
      // Wait only so long. A pay-back that has no receipt by then goes on by itself, and is asked about again.
      const scope = new Scope(signal).endAfter(PATIENCE_MS);
      return wallet
        .refund(paid, { amount, number: AUTOMATIC, isTurnedDown: true, whileKept }, scope)
        .finally(scope.end);
    };
    try {
      await pay();
    } catch (error) {
      if (this.hasAllGoneBack({ id: paid.id, terms })) return;
      const part = partAllowed(error, terms.amount);
      if (part > 0n) await pay(part);
      throw error;
    }
  }
}

/** How much to pay back today, if the `refusal` shows that no day's limit covers `amount`. Half of the limit is left for other customers. */
function partAllowed(refusal: unknown, amount: bigint): bigint {
  if (!(refusal instanceof TallylineError) || refusal.code !== "insufficient") return 0n;
  const { spendable, dailyLimit } = refusal.members;
  if (typeof spendable !== "string" || typeof dailyLimit !== "string") return 0n;
  return amount > BigInt(dailyLimit) ? BigInt(spendable) - BigInt(dailyLimit) / 2n : 0n;
}
