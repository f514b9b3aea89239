// Reading an account's payments from an archive. Each bears its payer's signature, so an archive can add none.

import { ensure, TallylineError } from "../error.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { type Account, Payment, verifyPayment } from "../protocol/payment.js";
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
  account: Account;
  /** Outgoing payments come highest range first, and incoming ones newest first. */
  direction: "outgoing" | "incoming";
  patienceMs?: number;
  signal?: AbortSignal;
}

type Page = { payments: { payment: string }[]; next: string | null };

/** Each payment once, verified, with its id. */
export async function* history(archive: string, options: HistoryOptions): AsyncGenerator<[Hex, Payment]> {
  const { network, account, direction, patienceMs = PATIENCE_MS } = options;
  const seen = new Set<Hex>();
  for (let cursor: string | null = "", waitedMs = 0; cursor !== null; ) {
    const earnedMs = patienceMs * (1 + Math.ceil(seen.size / PAYMENTS_PER_PATIENCE));
    ensure(waitedMs <= earnedMs, "malformed", `the history at ${archive} does not end`);
    const query = new URLSearchParams({ direction, cursor, limit: String(cursor ? PAGE : FIRST_PAGE) });
    const [scope, began] = [new Scope(options.signal).endAfter(patienceMs), performance.now()];
    const page: Page = await ask(archive, `/v1/accounts/${account}/payments?${query}`, scope.signal).finally(
      scope.end,
    );
    waitedMs += performance.now() - began;
    for (const listed of page.payments) {
      const payment = decode(Payment, fromBase64(listed.payment));
      const owner = direction === "outgoing" ? payment.terms.payer : payment.terms.payee;
      ensure(owner === account, "wrong_account", `${archive} lists another account's payment`);
      const id = verifyPayment(network, payment);
      if (!seen.has(id)) yield [id, payment];
      seen.add(id);
    }
    cursor = page.next;
  }
}

async function ask(archive: string, path: string, signal: AbortSignal): Promise<Page> {
  for (let failures = 0; ; await pause(backoffMs(failures++), signal)) {
    try {
      return await call<Page>(archive, path, { signal });
    } catch (error) {
      if (!(error instanceof TallylineError && ["busy", "rate_limited"].includes(error.code))) throw error;
    }
  }
}
