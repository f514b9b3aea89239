// What a wallet learns of its own line from the archives. An archive can leave anything out, so nothing here is taken for
// complete. It can only bring payments and proofs that verify.

import { ask, callWhenFree, hasSkipped, haveSkipped } from "../client/archives.js";
import { fetchSettled } from "../client/bank.js";
import { cursorFrom, fromBase64 } from "../client/http.js";
import {
  ALL,
  type Basis,
  basisOf,
  type Coverage,
  type Covering,
  common,
  coverageOf,
  type Need,
} from "../client/poll.js";
import { until } from "../client/time.js";
import { ensure } from "../error.js";
import { verifyAllowance } from "../protocol/allowance.js";
import { decode, type Hex } from "../protocol/codec.js";
import { isTransfer, Payment, paymentId, rangeOf, verifyPayment } from "../protocol/payment.js";
import type { Paid } from "../protocol/proof.js";
import { greatest, joined, type Range, total } from "../protocol/range.js";
import type { Ledger } from "./ledger.js";
import { judgeOldPayments, readOldLine } from "./old-history.js";
import { Patience } from "./patience.js";
import { type ProofReader, takeProofs } from "./settled.js";

const PAGE = 500;
/** The newest transfer is sought among so many payments, since cancels may lie above it. */
const HEAD_PAGE = 16;
/** For how long one archive's page of proofs is taken in before another's has a turn. A liar's may be long and slow to check. */
const PAGE_TURN_MS = 500;
/** A bank revokes a key by cancels from here up, which no holder's limit reaches. */
const REVOKING_FROM = 1n << 63n;

/** A page of proofs, which settle every point from the one that was asked for up to `to`. */
type Settled = { proofs: string[]; to: string; more: boolean };

/** `mayBeLost` says that so many archives lack some history that the rest are no majority. */
type Read = { isHeard: boolean; basis: Basis | undefined; mayBeLost: boolean };

export interface HistoryReader extends ProofReader {
  ledger: Pick<Ledger, "known" | "settled" | "has" | "get" | "old" | "allowance">;
  /** How long an archive may go without showing anything new. So a history of any length is read, and a liar cannot go on for ever. */
  patienceMs: number;
  onListed: (id: Hex, payment: Payment) => void;
  onInherited: (id: Hex, payment: Payment, paid?: Paid) => void;
  onLapsed: (id: Hex) => void;
  /** Resolves once all that it has been given is durable. Whatever is signed or answered next waits for that, so no backlog may build up. */
  saved: () => Promise<void>;
}

/**
 * Reads the receipts and releases from `known` on, and then the payments beyond them. Says whether any archive came to the end,
 * and if it `wantsFresh` lists, it gives a basis once most have shown all that the account had paid before this call.
 */
export async function readHistory(
  archives: readonly string[],
  wallet: HistoryReader,
  wantsFresh: boolean,
  signal: AbortSignal,
): Promise<Read> {
  const need = { since: 0, ...(wantsFresh && { fresh: "required" as const }) };
  const read = await readLine(archives, wallet, need, signal);
  await judgeOldPayments(archives, wallet, signal);
  return read;
}

/**
 * Whether nobody will ever prove some of the account's points: a majority of the archives have skipped lost history, and the bank
 * knows of more settled points than the wallet's proofs and their lists explain.
 */
export async function hasHole(
  archives: readonly string[],
  wallet: HistoryReader,
  signal: AbortSignal,
): Promise<boolean> {
  if (!(await haveSkipped(archives, 0n, signal))) return false;
  // The bank comes first, so that the fresh lists have every payment which it has counted.
  const [{ network, account, ledger }, voted] = [wallet, [] as Range[]];
  const settled = await fetchSettled(network, account, signal);
  const onListed = (id: Hex, payment: Payment) => {
    voted.push(rangeOf(payment.terms));
    wallet.onListed(id, payment);
  };
  const { basis } = await readLine(archives, { ...wallet, onListed }, { fresh: "required" }, signal);
  const isBelowFloor = ledger.known < (ledger.allowance?.floor ?? 0n);
  return basis !== undefined && (isBelowFloor || total(voted.reduce(joined, ledger.settled)) < settled);
}

async function readLine(
  archives: readonly string[],
  wallet: HistoryReader,
  need: Need,
  signal: AbortSignal,
): Promise<Read> {
  const wantsFresh = need.fresh === "required";
  // One timer serves all the archives, since checking the proofs of one keeps this thread from hearing the others.
  const patience = new Patience(signal, wallet.patienceMs);
  const onProgress = patience.renew;
  const reader = { ...wallet, saved: () => patience.excusing(wallet.saved) };
  // One page at a time, so that no proof is checked for two archives at once.
  let taking: Promise<unknown> = Promise.resolve();
  const take = async (from: bigint, { proofs, to }: Settled, signal: AbortSignal) => {
    const steps = takeProofs(proofs, reader, signal);
    let lastKnown = from;
    const takeTurn = async () => {
      for (const endMs = performance.now() + PAGE_TURN_MS; performance.now() < endMs; ) {
        const { known } = reader.ledger;
        // Another archive has given the same page meanwhile.
        const isOvertaken = known > lastKnown && known >= BigInt(to);
        if (isOvertaken || (await patience.excusing(() => steps.next())).done) return true;
        lastKnown = reader.ledger.known;
        if (lastKnown > known) onProgress();
        await until(reader.saved(), signal);
      }
      return false;
    };
    for (let isDone = false; !isDone; ) {
      const turn = taking.then(takeTurn);
      taking = turn.catch(() => {});
      isDone = await turn;
    }
  };
  const verdict = await ask(archives, need, patience.signal, async (archive, signal) => {
    // A wallet that has yet to hear from its bank asks for format 1 just in case, and carries on without an answer.
    await readOldLine(archive, reader, signal, onProgress).catch((error) => {
      if (reader.ledger.old.isShort) throw error;
    });
    await readSettled(archive, reader, signal, take);
    const listed = await readList(archive, reader, wantsFresh, signal, onProgress);
    const mayBeSpared = listed.wholeSince > 0 && (listed.isFresh || !wantsFresh);
    const spared =
      mayBeSpared && (await isSpared(archive, listed.wholeSince - 1, reader, signal).catch(() => false));
    return spared ? { ...listed, wholeSince: 0 } : listed;
  }).finally(patience.end);
  if (verdict.is !== "unknown") return { isHeard: true, basis: basisOf(verdict), mayBeLost: false };
  return {
    isHeard: verdict.heard > 0,
    basis: basisOf(verdict),
    mayBeLost: verdict.why === "lost",
  };
}

/** Where the account's highest transfer ends, as far as most archives will say. */
export async function fetchHead(
  archives: readonly string[],
  { network, account, ledger }: HistoryReader,
  signal: AbortSignal,
): Promise<bigint> {
  let head = ledger.known;
  const path = `/v1/accounts/${account}/payments?direction=outgoing&above=${head}&limit=${HEAD_PAGE}`;
  await ask(archives, {}, signal, async (archive, signal) => {
    const page = await callWhenFree<Page>(archive, path, signal);
    const payment = page.payments
      .filter(({ votes }) => votes > 0)
      .map((listed) => decode(Payment, fromBase64(listed.payment)))
      .find(({ terms }) => terms.payer === account && terms.format === 2 && isTransfer(terms));
    if (!payment) return ALL;
    verifyPayment(network, payment);
    verifyAllowance(network, payment.terms);
    head = greatest(head, rangeOf(payment.terms).end);
    return ALL;
  });
  return head;
}

/** A skip's horizon never goes. It hides nothing of this account if all that the bank knows to be settled has been proved. */
async function isSpared(
  archive: string,
  horizon: number,
  { network, account, ledger }: HistoryReader,
  signal: AbortSignal,
): Promise<boolean> {
  if (!(await hasSkipped(archive, horizon, signal))) return false;
  return (await fetchSettled(network, account, signal)) <= ledger.known;
}

async function readSettled(
  archive: string,
  { account, ledger }: HistoryReader,
  signal: AbortSignal,
  take: (from: bigint, page: Settled, signal: AbortSignal) => Promise<void>,
): Promise<void> {
  for (let more = true; more; ) {
    const from = ledger.known;
    const path = `/v1/accounts/${account}/settled?from=${from}`;
    const page = await callWhenFree<Settled>(archive, path, signal);
    await take(from, page, signal);
    more = page.more;
    ensure(!more || ledger.known > from, "malformed", `the history at ${archive} does not go on`);
  }
}

type Page = Covering & { payments: { payment: string; votes: number }[]; next: string | null };

/** Reads the account's payments above `known`, and returns what the archive says that its list covers. */
async function readList(
  archive: string,
  reader: HistoryReader,
  wantsFresh: boolean,
  signal: AbortSignal,
  onProgress: () => void,
): Promise<Coverage> {
  let coverage = ALL;
  const [{ network, account, ledger }, seen] = [reader, new Set<Hex>()];
  const path = `/v1/accounts/${account}/payments?direction=outgoing&above=${ledger.known}&limit=${PAGE}`;
  for (let cursor: string | null = ""; cursor !== null; ) {
    // The later pages are read later still, so they are fresh if the first is.
    const query = new URLSearchParams({ cursor, fresh: String(wantsFresh && cursor === "") });
    const page: Page = await callWhenFree(archive, `${path}&${query}`, signal);
    coverage = common([coverage, coverageOf({ ...page, fresh: page.fresh || cursor !== "" })]);
    cursor = page.next === null ? null : cursorFrom(page.next);
    for (const listed of page.payments) {
      const payment = decode(Payment, fromBase64(listed.payment));
      const [id, { terms }] = [paymentId(network, payment.terms), payment];
      ensure(terms.payer === account, "wrong_account", `${archive} lists another account's payment`);
      ensure(!seen.has(id), "malformed", `${archive} repeats itself`);
      seen.add(id);
      if (!(listed.votes > 0) || terms.format !== 2 || terms.offset >= REVOKING_FROM) continue;
      // Ignore a payment beyond our limit under an older key of the bank. A thief of that key can sign any limit, and no cancel
      // of this wallet's would reach that far.
      const { term, limit } = ledger.allowance ?? terms.allowance;
      if (terms.allowance.term < term && terms.offset + terms.amount > limit + 1n) continue;
      if (!ledger.has(id)) {
        verifyPayment(network, payment);
        // Validity leaves out an added bank's signature, so check it here. Without it, anyone could name themselves as the
        // signer.
        verifyAllowance(network, terms);
      }
      reader.onListed(id, payment);
      onProgress();
      await until(reader.saved(), signal);
    }
  }
  return coverage;
}
