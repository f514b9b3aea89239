// Searching the archives for confirmed payments. Anyone can use any reference, so only receipts are believed.

import { ensure, TallylineError } from "../error.js";
import { paysBackFrom } from "../protocol/account.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { payBackOf } from "../protocol/payback.js";
import { Payment, paymentId, type Terms } from "../protocol/payment.js";
import { checkFate, type Paid } from "../protocol/proof.js";
import { callWhenFree, hearMost } from "./archives.js";
import { ANSWER_WITHIN_MS, cursorFrom, fromBase64 } from "./http.js";
import { pause, Scope } from "./time.js";

const PAGE = 500;
/** The pause between pages, so that a liar's endless pages cost little. */
const BETWEEN_PAGES_MS = 20;

export interface Search {
  query: Record<string, string>;
  /** Whether a listed payment's receipt is to be fetched. */
  isWanted: (id: Hex, terms: Terms) => boolean;
  onFound: (paid: Paid) => unknown;
}

type Page = {
  payments: { payment: string }[];
  next: string | null;
  caught_up_to: number;
  horizon?: number | null;
  fresh?: boolean;
};

/** An archive's list is complete up to `caughtUpTo`, but may lack what was confirmed by its `horizon`. */
export interface Extent {
  caughtUpTo: number;
  horizon: number;
  /** Whether it has all else that was confirmed before it was asked. It is false unless the query has `fresh`. */
  isFresh: boolean;
}

/** Reads one archive's answer to its end, and returns how complete that is. An archive that is slow is given ever longer. */
export async function search(
  network: Network,
  archive: string,
  { query, isWanted, onFound }: Search,
  signal: AbortSignal,
): Promise<Extent> {
  const extent = { caughtUpTo: Infinity, horizon: -Infinity, isFresh: true };
  let withinMs = ANSWER_WITHIN_MS;
  const get = <T>(path: string): Promise<T> =>
    callWhenFree<T>(archive, path, signal, withinMs).catch((error) => {
      if (!(error instanceof TallylineError && error.code === "unreachable" && error.members.isLate))
        throw error;
      withinMs *= 2;
      return get(path);
    });
  for (let cursor = ""; ; await pause(BETWEEN_PAGES_MS, signal)) {
    const { payments, next, caught_up_to, horizon, fresh } = await get<Page>(
      `/v1/payments?${new URLSearchParams({ ...query, cursor, limit: String(PAGE) })}`,
    );
    ensure(payments.length <= PAGE, "malformed", `${archive} lists too much`);
    for (const { terms } of payments.map(({ payment }) => decode(Payment, fromBase64(payment)))) {
      const id = paymentId(network, terms);
      if (!isWanted(id, terms)) continue;
      const fate = await checkFate(
        network,
        id,
        fromBase64((await get<{ proof: string }>(`/v1/payments/${id}/receipt`)).proof),
      );
      ensure(fate.verdict === "confirmed", "malformed", `${archive} has no receipt for what it lists`);
      await onFound(fate);
    }
    extent.caughtUpTo = Math.min(extent.caughtUpTo, caught_up_to);
    extent.horizon = Math.max(extent.horizon, horizon ?? -Infinity);
    extent.isFresh &&= fresh === true;
    if (next === null) return extent;
    cursor = cursorFrom(next);
  }
}

/** The same, but it throws unless the list has all that was confirmed before the call, above its horizon. */
export async function searchFresh(
  network: Network,
  archive: string,
  wanted: Search,
  signal: AbortSignal,
): Promise<Extent> {
  const extent = await search(
    network,
    archive,
    { ...wanted, query: { ...wanted.query, fresh: "true" } },
    signal,
  );
  ensure(extent.isFresh, "catching_up", `${archive} may lack the latest payments`);
  return extent;
}

/** The terms of one payment's confirmed pay-backs, by their ids. */
export type PayBacks = Map<Hex, Terms>;

export const returnedBy = (payBacks: PayBacks): bigint =>
  [...payBacks.values()].reduce((sum, { amount }) => sum + amount, 0n);

/** The search that adds a payment's other pay-backs to `found`. */
export function payBacksSearch(original: { id: Hex; terms: Terms }, found: PayBacks): Search {
  const { payer, payee } = original.terms;
  return {
    query: { pays_back: original.id },
    isWanted: (id, terms) =>
      !found.has(id) &&
      terms.payer === paysBackFrom(payee) &&
      terms.payee === payer &&
      payBackOf(terms)?.original === original.id,
    onFound: ({ id, payment }) => found.set(id, payment.terms),
  };
}

/** Adds to `found` the pay-backs of a payment that the archives have. Returns how many of them showed in time that there are no more. */
export async function fetchPayBacks(
  network: Network,
  archives: readonly string[],
  original: { id: Hex; terms: Terms },
  found: PayBacks,
  patienceMs: number,
  signal?: AbortSignal,
): Promise<number> {
  const wanted = payBacksSearch(original, found);
  const scope = new Scope(signal).endAfter(patienceMs);
  const heard = await hearMost(archives, scope.signal, async (archive, signal) => {
    const { horizon } = await searchFresh(network, archive, wanted, signal);
    ensure(horizon < original.terms.issuedAt, "catching_up", `${archive} may lack pay-backs`);
  });
  scope.end();
  return heard;
}
