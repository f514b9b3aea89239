// Whether an order was paid under a request that the till's secrets did not make: one of format 1, or of a key whose secret is lost.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ask, askWord } from "../client/archives.js";
import { fetchTotals } from "../client/bank.js";
import { ALL } from "../client/poll.js";
import { search } from "../client/search.js";
import type { Account } from "../protocol/account.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { AUTOMATIC, payBackOf } from "../protocol/payback.js";
import { isCancel, isTransfer, type Terms } from "../protocol/payment.js";
import type { Paid } from "../protocol/proof.js";
import { fitOfDates, type PaymentRequest, parseReference } from "../protocol/request.js";
import { cameAt, type Inquirer, orderQuery } from "./findings.js";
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
  signal: AbortSignal,
): Promise<BankWord> {
  const { paidBackUntil, allowance } = await fetchTotals(network, account, signal);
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

/**
 * The payments for a request's sale whose nonces fit no secret, if the account has had another key. Such a nonce cannot be checked, so a
 * payment must have come by the request's expiry: whoever makes one up gains nothing. The list is whole if most archives answer, and the bank if it is needed.
 */
export async function findSalesOfLostSecrets(
  till: Inquirer,
  saved: BankWord | undefined,
  request: PaymentRequest,
  isStray: (received: Received) => boolean,
  signal: AbortSignal,
): Promise<{ sales: Paid[]; isWhole: boolean }> {
  const [{ network }, { archives }] = [till, till.nodes];
  const [{ payee, amount, expiresAt }, found] = [request, new Map<Hex, Paid>()];
  const stem = parseReference(utf8ToBytes(request.reference))?.stem;
  if (!stem) return { sales: [], isWhole: true };
  let lacksOne = false;
  const isWanted = (id: Hex, terms: Terms): boolean => {
    lacksOne ||= till.isWanted(id, terms);
    const name = parseReference(terms.reference);
    const isOfSale = isTransfer(terms) && terms.payee === payee && terms.amount === amount;
    return isOfSale && name?.stem === stem && fitOfDates(name, terms) === "right" && isStray({ id, terms });
  };
  const onFound = (paid: Paid): unknown => cameAt(network, paid) <= expiresAt && found.set(paid.id, paid);
  const verdict = await ask(archives, {}, signal, (archive, signal) =>
    search(network, archive, { query: orderQuery(request), isWanted, onFound }, signal),
  );
  const isWhole = verdict.is === "absent";
  if (found.size === 0) return { sales: [], isWhole };
  // The till first takes the payments that it can check, since another till may have called one of them the sale.
  const checked = { query: orderQuery(request), isWanted: till.isWanted, onFound: till.onFound };
  if (lacksOne)
    await ask(archives, {}, signal, (archive, signal) => search(network, archive, checked, signal));
  const word = saved?.hasLaterKey
    ? saved
    : await fetchBankWord(network, payee, signal).catch(() => undefined);
  if (!word) return { sales: [], isWhole: false };
  const sales = [...found.values()]
    .filter(({ payment }) => word.hasLaterKey && payment.terms.issuedAt > word.paidBackUntil)
    .sort((a, b) => Number(a.timestamp - b.timestamp));
  return { sales, isWhole };
}
