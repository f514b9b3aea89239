// Searching the archives for confirmed payments. Anyone can use any reference, so only receipts are believed.

import { ensure, TallylineError } from "../error.js";
import { paysBackFrom } from "../protocol/account.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { payBackOf } from "../protocol/payback.js";
import { Payment, paymentId, type Terms } from "../protocol/payment.js";
import { checkFate, type Paid } from "../protocol/proof.js";
import { ask, callWhenFree } from "./archives.js";
import { ANSWER_WITHIN_MS, cursorFrom, fromBase64 } from "./http.js";
import { ALL, type Coverage, type Covering, common, coverageOf } from "./poll.js";
import { pause, Scope } from "./time.js";

/** The most payments that an archive puts on a page. */
export const PAGE = 500;
/** The pause between pages, so that a liar's endless pages cost little. */
const BETWEEN_PAGES_MS = 20;

export interface Search {
  query: Record<string, string>;
  /** Whether a listed payment's receipt is to be fetched. */
  isWanted: (id: Hex, terms: Terms) => boolean;
  onFound: (paid: Paid) => unknown;
}

type Page = Covering & { payments: { payment: string }[]; next: string | null };

/** Reads one archive's answer to its end, and returns how complete that is. An archive that is slow is given ever longer. */
export async function search(
  network: Network,
  archive: string,
  { query, isWanted, onFound }: Search,
  signal: AbortSignal,
): Promise<Coverage> {
  let coverage = ALL;
  let withinMs = ANSWER_WITHIN_MS;
  const get = <T>(path: string): Promise<T> =>
    callWhenFree<T>(archive, path, signal, withinMs).catch((error) => {
      if (!(error instanceof TallylineError && error.code === "unreachable" && error.members.isLate))
        throw error;
      withinMs *= 2;
      return get(path);
    });
  for (let cursor = ""; ; await pause(BETWEEN_PAGES_MS, signal)) {
    const { payments, next, ...covering } = await get<Page>(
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
    coverage = common([coverage, coverageOf(covering)]);
    if (next === null) return coverage;
    cursor = cursorFrom(next);
  }
}

/** The same search, for a list that has all that was confirmed before it is asked for. Its coverage says whether it has. */
export const freshly = (wanted: Search): Search => ({ ...wanted, query: { ...wanted.query, fresh: "true" } });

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

/**
 * Adds to `found` the pay-backs of a payment that the archives have. Says whether those are all: they come to its whole amount, or a
 * majority showed in time that there are no more, or there is no archive to ask.
 */
export async function fetchPayBacks(
  network: Network,
  archives: readonly string[],
  original: { id: Hex; terms: Terms },
  found: PayBacks,
  patienceMs: number,
  signal?: AbortSignal,
): Promise<boolean> {
  const [wanted, { amount, issuedAt }] = [freshly(payBacksSearch(original, found)), original.terms];
  const scope = new Scope(signal).endAfter(patienceMs);
  const verdict = await ask(
    archives,
    { since: issuedAt, fresh: "required" },
    scope.signal,
    async (archive, signal) => {
      const coverage = await search(network, archive, wanted, signal);
      return returnedBy(found) >= amount ? { found } : coverage;
    },
  ).finally(scope.end);
  return verdict.is !== "unknown" || verdict.why === "no_archive" || returnedBy(found) >= amount;
}
