// What a wallet learns of its own line from the archives. An archive can leave anything out, so nothing here is taken for
// complete. It can only bring payments and proofs that verify.

import { callWhenFree, hearMost } from "../client/archives.js";
import { cursorFrom, fromBase64 } from "../client/http.js";
import { Scope } from "../client/time.js";
import { ensure } from "../error.js";
import type { Account } from "../protocol/account.js";
import { verifyAllowance } from "../protocol/allowance.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { Payment, paymentId, rangeOf, verifyPayment } from "../protocol/payment.js";
import { type Settlement, verifyProof, voidsIn } from "../protocol/proof.js";
import { covers } from "../protocol/range.js";
import type { Ledger } from "./ledger.js";

const PAGE = 500;
/** A bank revokes a key by cancels from here up, which no holder's limit reaches. */
const REVOKING_FROM = 1n << 63n;

export interface HistoryReader {
  network: Network;
  account: Account;
  ledger: Pick<Ledger, "known" | "settled" | "has">;
  /** How long an archive may go without showing anything new. So a history of any length is read, and a liar cannot go on for ever. */
  patienceMs: number;
  onSettlement: (settlement: Settlement) => void;
  onListed: (id: Hex, payment: Payment) => void;
}

/** Reads the receipts and releases from `known` on, and then the payments beyond them. Returns how many archives came to the end. */
export function readHistory(
  archives: readonly string[],
  reader: HistoryReader,
  signal: AbortSignal,
): Promise<number> {
  return hearMost(archives, signal, async (archive, signal) => {
    const scope = new Scope(signal).endAfter(reader.patienceMs);
    try {
      await readSettled(archive, reader, scope);
      await readList(archive, reader, scope);
    } finally {
      scope.end();
    }
  });
}

async function readSettled(archive: string, reader: HistoryReader, scope: Scope): Promise<void> {
  const { network, account, ledger } = reader;
  for (let more = true; more; ) {
    const from = ledger.known;
    const path = `/v1/accounts/${account}/settled?from=${from}`;
    const page = await callWhenFree<{ proofs: string[]; more: boolean }>(archive, path, scope.signal);
    for (const proof of page.proofs.map(fromBase64)) {
      const terms = voidsIn(network, proof).map(({ endorsement }) => endorsement.payment.terms);
      // Each archive gives the same proofs, and one check is enough.
      if (terms.every((it) => covers(ledger.settled, rangeOf(it)))) continue;
      const verdict = verifyProof(network, proof);
      const isOurs = terms.every(({ payer, format }) => payer === account && format === 2);
      const settles = verdict.verdict === "confirmed" || verdict.verdict === "released";
      ensure(
        isOurs && settles,
        "wrong_account",
        `${archive} gives a proof that settles nothing of this account's`,
      );
      reader.onSettlement(verdict);
    }
    more = page.more;
    ensure(!more || ledger.known > from, "malformed", `the history at ${archive} does not go on`);
    if (ledger.known > from) scope.endAfter(reader.patienceMs);
  }
}

type Page = { payments: { payment: string; votes: number }[]; next: string | null };

async function readList(archive: string, reader: HistoryReader, scope: Scope): Promise<void> {
  const [{ network, account, ledger }, seen] = [reader, new Set<Hex>()];
  const path = `/v1/accounts/${account}/payments?direction=outgoing&above=${ledger.known}&limit=${PAGE}`;
  for (let cursor: string | null = ""; cursor !== null; ) {
    const page: Page = await callWhenFree(
      archive,
      `${path}&${new URLSearchParams({ cursor })}`,
      scope.signal,
    );
    cursor = page.next === null ? null : cursorFrom(page.next);
    for (const listed of page.payments) {
      const payment = decode(Payment, fromBase64(listed.payment));
      const [id, { terms }] = [paymentId(network, payment.terms), payment];
      ensure(terms.payer === account, "wrong_account", `${archive} lists another account's payment`);
      ensure(!seen.has(id), "malformed", `${archive} repeats itself`);
      seen.add(id);
      if (!(listed.votes > 0) || terms.format !== 2 || terms.offset >= REVOKING_FROM) continue;
      if (!ledger.has(id)) {
        verifyPayment(network, payment);
        // That leaves out an added bank's signature, without which anyone could name himself as the signer.
        verifyAllowance(network, terms);
      }
      reader.onListed(id, payment);
      scope.endAfter(reader.patienceMs);
    }
  }
}
