// Whether an order was paid under its request of format 1, before the upgrade or since.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { hearMost } from "../client/archives.js";
import { search } from "../client/search.js";
import type { Hex } from "../protocol/codec.js";
import { AUTOMATIC, payBackOf } from "../protocol/payback.js";
import { isCancel, type Terms } from "../protocol/payment.js";
import type { PaymentRequest } from "../protocol/request.js";
import type { Inquirer } from "./findings.js";
import type { Received } from "./order.js";

/** The payments with this old reference that the shop did not turn down. It is undefined if too few archives answer. */
export async function findFormerSales(
  { network, nodes: { archives } }: Pick<Inquirer, "network" | "nodes">,
  { payee, amount }: PaymentRequest,
  former: string,
  signal: AbortSignal,
): Promise<Received[] | undefined> {
  const reference = hex.encode(utf8ToBytes(former));
  // A till of format 1 ended a request with no sale by a cancel that had this reference.
  const expiry = `fd${reference.slice(-26)}${"00".repeat(22)}`;
  const [payments, turnedDown] = [new Map<Hex, Received>(), new Set<Hex>()];
  const heard = await hearMost(archives, signal, async (archive, signal) => {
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
        find(
          { reference: expiry, cancels_of: payee },
          (it) => it.format === 1 && has(it, expiry) && isCancel(it),
        ),
        find({ pays_back: payment.id }, returnsIt),
      ]);
      payments.set(payment.id, payment);
      if (refusals.flat().length > 0) turnedDown.add(payment.id);
    }
  });
  if (2 * heard <= archives.length) return undefined;
  // A search lists the last issued first.
  return [...payments.values()].filter(({ id }) => !turnedDown.has(id)).reverse();
}
