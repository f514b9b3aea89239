// What a wallet learns of its own payments from the archives. An archive can leave anything out, so nothing here is
// taken for complete. It can only bring payments and votes that verify.

import { ensure, TallylineError } from "../error.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { type Account, Payment, paymentId, rangeOf, verifyPayment } from "../protocol/payment.js";
import { Endorsement, verifyEndorsement } from "../protocol/receipt.js";
import { call, fromBase64 } from "./http.js";
import { backoffMs, pause, Scope } from "./time.js";

/** Usually the newest payment shows that nothing is new, so the first page is short. */
const FIRST_PAGE = 8;
const PAGE = 500;
/**
 * Each so many payments that an archive lists earn it the same patience again. So a history of any length is read to
 * its end, while a liar cannot go on for ever with pages that are empty.
 */
const PAYMENTS_PER_PATIENCE = 100;

export interface Listing {
  network: Network;
  payer: Account;
  /** Payments that end at or below this point are not wanted. */
  from: bigint;
  isKnown: (id: Hex) => boolean;
  patienceMs: number;
  signal: AbortSignal;
}

/**
 * The account's unknown payments, verified, and whether any archive came to the end of its list. It asks them all, since
 * one that is quick may be behind, or lie.
 */
export async function listOutgoing(archives: readonly string[], listing: Listing) {
  const found = new Map<Hex, Payment>();
  const endings = await Promise.allSettled(archives.map((archive) => listAt(archive, listing, found)));
  return { payments: [...found.values()], isWhole: endings.some(({ status }) => status === "fulfilled") };
}

async function listAt(archive: string, listing: Listing, found: Map<Hex, Payment>): Promise<void> {
  const [{ network, payer }, seen, began] = [listing, new Set<Hex>(), performance.now()];
  for (let cursor: string | null = ""; cursor !== null; ) {
    const earnedMs = listing.patienceMs * (1 + Math.ceil(seen.size / PAYMENTS_PER_PATIENCE));
    const leftMs = began + earnedMs - performance.now();
    ensure(leftMs > 0, "malformed", `the history at ${archive} does not end`);
    const query = new URLSearchParams({ cursor, limit: String(cursor ? PAGE : FIRST_PAGE) });
    const scope = new Scope(listing.signal).endAfter(leftMs);
    const path = `/v1/accounts/${payer}/payments?direction=outgoing&${query}`;
    const page: Page = await ask(archive, path, scope.signal).finally(scope.end);
    cursor = page.next;
    for (const listed of page.payments) {
      const payment = decode(Payment, fromBase64(listed.payment));
      const id = paymentId(network, payment.terms);
      ensure(payment.terms.payer === payer, "wrong_account", `${archive} lists another account's payment`);
      ensure(!seen.has(id), "malformed", `${archive} repeats itself`);
      if (!listing.isKnown(id) && !found.has(id)) found.set(verifyPayment(network, payment), payment);
      seen.add(id);
      if (rangeOf(payment.terms).end <= listing.from) cursor = null;
    }
  }
}

type Page = { payments: { payment: string }[]; next: string | null };

async function ask(archive: string, path: string, signal: AbortSignal): Promise<Page> {
  for (let failures = 0; ; await pause(backoffMs(failures++), signal)) {
    try {
      return await call<Page>(archive, path, { signal });
    } catch (error) {
      if (!(error instanceof TallylineError && ["busy", "rate_limited"].includes(error.code))) throw error;
    }
  }
}

/** The votes that an archive has for a payment, verified. */
export async function fetchVotes(
  network: Network,
  archive: string,
  id: Hex,
  signal: AbortSignal,
): Promise<Endorsement> {
  const answer = await call<{ endorsement: string }>(archive, `/v1/payments/${id}/endorsement`, { signal });
  const votes = decode(Endorsement, fromBase64(answer.endorsement));
  ensure(verifyEndorsement(network, votes).id === id, "wrong_payment", "the votes are another payment's");
  return votes;
}
