// What came before a till: the bank's word on the account's past, and whether an order was paid under format 1.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { askWord } from "../client/archives.js";
import { type Freshness, fetchTotals } from "../client/bank.js";
import { ALL } from "../client/poll.js";
import { search } from "../client/search.js";
import type { Account } from "../protocol/account.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { AUTOMATIC, payBackOf } from "../protocol/payback.js";
import { isCancel, type Terms } from "../protocol/payment.js";
import type { PaymentRequest } from "../protocol/request.js";
import type { Inquirer } from "./findings.js";
import type { Received } from "./order.js";

export interface BankWord {
  /** The latest `issuedAt` of a payment that the bank can have paid back. */
  paidBackUntil: number;
  /** Whether the account has had another key than its first. That stays true. */
  hasLaterKey?: boolean;
}

export async function fetchBankWord(
  network: Network,
  account: Account,
  freshness: Freshness,
): Promise<BankWord> {
  const { paidBackUntil, allowance } = await fetchTotals(network, account, freshness);
  return { paidBackUntil, ...(allowance.signer !== null && { hasLaterKey: true }) };
}

/** A till ends a request of format 1 with no sale by a cancel that has this reference. */
export function oldExpiryMark(request: string): Hex {
  return `fd${hex.encode(utf8ToBytes(request)).slice(-26)}${"00".repeat(22)}`;
}

/** The payments with this old reference that the shop did not turn down. It is undefined if too few archives answer. */
export async function findFormerSales(
  { network, nodes: { archives } }: Pick<Inquirer, "network" | "nodes">,
  { payee, amount }: PaymentRequest,
  former: string,
  signal: AbortSignal,
): Promise<Received[] | undefined> {
  const reference = hex.encode(utf8ToBytes(former));
  const expiry = oldExpiryMark(former);
  const [payments, turnedDown] = [new Map<Hex, Received>(), new Set<Hex>()];
  // Nobody knows when such a payment was made, so no horizon can be judged. Otherwise one skip would stop every sale for good.
  const isHeard = await askWord(archives, {}, signal, async (archive, signal) => {
    const find = async (query: Record<string, string>, fits: (terms: Terms) => boolean) => {
      const found: Received[] = [];
      await search(
        network,
        archive,
        {
          query,
          isWanted: (_, terms) => fits(terms),
          onFound: ({ id, payment }) => found.push({ id, terms: payment.terms }),
        },
        signal,
      );
      return found;
    };
    const has = (it: Terms, wanted: Hex) => it.payee === payee && hex.encode(it.reference) === wanted;
    const paysIt = (it: Terms) => has(it, reference) && it.amount === amount && !isCancel(it);
    for (const payment of await find({ reference, payee, amount: String(amount) }, paysIt)) {
      const returnsIt = (it: Terms) =>
        it.payer === payee && payBackOf(it)?.original === payment.id && payBackOf(it)?.number === AUTOMATIC;
      const refusals = await Promise.all([
        find({ reference: expiry, cancels_of: payee }, (it) => has(it, expiry) && isCancel(it)),
        find({ pays_back: payment.id }, returnsIt),
      ]);
      payments.set(payment.id, payment);
      if (refusals.flat().length > 0) turnedDown.add(payment.id);
    }
    return ALL;
  });
  if (!isHeard) return undefined;
  // A search lists the last issued first.
  return [...payments.values()].filter(({ id }) => !turnedDown.has(id)).reverse();
}
