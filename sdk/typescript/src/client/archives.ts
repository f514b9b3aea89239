// What wallets and tills ask of the archives. They believe only what is signed.

import { hex } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { type Account, Payment, verifyPayment } from "../protocol/payment.js";
import { type Paid, verifyFate } from "../protocol/proof.js";
import { call, fromBase64 } from "./http.js";
import { backoffMs, pause, Scope } from "./time.js";

/** An archive that takes longer than this over a page has not answered. */
export const PATIENCE_MS = 3000;
/** Usually the newest payment shows that nothing is new, so the first page is short. */
const FIRST_PAGE = 8;
const PAGE = 500;
/**
 * Each so many payments that an archive lists earn it the same patience again. So a history of any length is read to
 * its end, while a liar cannot go on for ever with pages that are empty or repeat themselves.
 */
const PAYMENTS_PER_PATIENCE = 100;

export interface HistoryOptions {
  network: Network;
  /** An account's outgoing payments, highest range first, or else anyone's confirmed ones with a reference. */
  of: { payer: Account } | { reference: Hex };
  /** Ends the reading after a page that has only payments issued before this time. */
  since?: bigint;
  /** The archive has not answered until it has caught up to this time. */
  upTo?: bigint;
  patienceMs?: number;
  signal?: AbortSignal;
}

type Page = {
  payments: { payment: string }[];
  next: string | null;
  caught_up_to: number;
};

/** Each payment once, verified, with its id. */
export async function* history(archive: string, options: HistoryOptions): AsyncGenerator<[Hex, Payment]> {
  const { network, of, patienceMs = PATIENCE_MS } = options;
  const seen = new Set<Hex>();
  for (let cursor: string | null = "", waitedMs = 0; cursor !== null; ) {
    const earnedMs = patienceMs * (1 + Math.ceil(seen.size / PAYMENTS_PER_PATIENCE));
    ensure(waitedMs <= earnedMs, "malformed", `the history at ${archive} does not end`);
    const query = new URLSearchParams({ cursor, limit: String(cursor ? PAGE : FIRST_PAGE) });
    const path =
      "payer" in of
        ? `/v1/accounts/${of.payer}/payments?direction=outgoing&${query}`
        : `/v1/payments?reference=${of.reference}&${query}`;
    const [scope, began] = [new Scope(options.signal).endAfter(patienceMs), performance.now()];
    const page: Page = await ask(archive, path, options.upTo ?? 0n, scope.signal).finally(scope.end);
    waitedMs += performance.now() - began;
    let isAllOld = page.payments.length > 0;
    for (const listed of page.payments) {
      const payment = decode(Payment, fromBase64(listed.payment));
      const fits =
        "payer" in of
          ? payment.terms.payer === of.payer
          : hex.encode(payment.terms.reference) === of.reference;
      ensure(fits, "wrong_account", `${archive} lists a payment that was not asked for`);
      const id = verifyPayment(network, payment);
      if (!seen.has(id)) yield [id, payment];
      seen.add(id);
      isAllOld &&= payment.terms.issuedAt < (options.since ?? 0n);
    }
    cursor = isAllOld ? null : page.next;
  }
}

async function ask(archive: string, path: string, upTo: bigint, signal: AbortSignal): Promise<Page> {
  for (let failures = 0; ; await pause(backoffMs(failures++), signal)) {
    try {
      const page = await call<Page>(archive, path, { signal });
      if (upTo === 0n || page.caught_up_to >= upTo) return page;
    } catch (error) {
      if (!(error instanceof TallylineError && ["busy", "rate_limited"].includes(error.code))) throw error;
    }
  }
}

/** A payment's receipt, unless every archive says that it has none. It throws `no_archive` if that is not known. */
export async function fetchReceipt(
  network: Network,
  archives: readonly string[],
  id: Hex,
  signal?: AbortSignal,
): Promise<Paid | undefined> {
  const fetchFrom = async (archive: string) => {
    const { proof } = await call<{ proof: string }>(archive, `/v1/payments/${id}/receipt`, { signal });
    const fate = verifyFate(network, id, fromBase64(proof));
    ensure(fate.verdict === "confirmed", "malformed", `${archive} gives another proof for a receipt`);
    return fate;
  };
  return Promise.any(archives.map(fetchFrom)).catch(({ errors }: AggregateError) => {
    const isLacking = ({ code }: TallylineError) => code === "unknown_payment" || code === "not_confirmed";
    if (errors.length > 0 && errors.every(isLacking)) return undefined;
    throw noArchive();
  });
}

export interface SavedReceipt {
  id: Hex;
  proof: string;
  /** It came from its payer, and not from a gateway or an archive. */
  handed?: boolean;
}

/**
 * Makes sure that an archive has a payment as confirmed: a liar's vote in its receipt may be in no log. A receipt that was
 * handed over goes to the archive in any case, since such a vote is evidence.
 */
export async function forward(
  archive: string,
  { id, proof, handed }: SavedReceipt,
  signal: AbortSignal,
): Promise<void> {
  type Status = { state?: string } | null;
  if (!handed) {
    const known = await call<Status>(archive, `/v1/payments/${id}`, { signal }).catch((error) => {
      if (error.code === "unreachable") throw error;
    });
    if (known?.state === "confirmed") return;
  }
  const taken = await call<Status>(archive, "/v1/receipts", { body: { proof }, signal });
  ensure(taken?.state === "confirmed", "malformed", "the archive takes a receipt, and confirms nothing");
}

export const noArchive = () =>
  new TallylineError(
    "no_archive",
    "an archive did not answer; if it is gone for good, leave it out of `archives`",
    true,
  );
