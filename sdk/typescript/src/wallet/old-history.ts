// What a wallet learns from the archives of the line that it had under format 1 (protocol §12).

import { ask, askWord, callWhenFree, noArchive, PATIENCE_MS } from "../client/archives.js";
import { call, fromBase64 } from "../client/http.js";
import { ALL } from "../client/poll.js";
import { pause } from "../client/time.js";
import { ensure } from "../error.js";
import { decode, encode } from "../protocol/codec.js";
import { isCancel, Payment, paymentId, rangeOf, verifyPayment } from "../protocol/payment.js";
import { base64 } from "../protocol/platform.js";
import { checkProof, voidsIn } from "../protocol/proof.js";
import { greatest } from "../protocol/range.js";
import { Endorsement } from "../protocol/receipt.js";
import type { HistoryReader } from "./history.js";

type Status = { state: string; proof: string };

/** Reads the receipts if some may be missing, and the payments that the bank calls unsettled. */
export async function readOldLine(
  archive: string,
  reader: HistoryReader,
  signal: AbortSignal,
  onProgress: () => void,
): Promise<void> {
  const { allowance, old } = reader.ledger;
  const isUntold = !allowance && old.paid === 0n;
  if (isUntold || old.isShort) await readOldReceipts(archive, reader, signal, onProgress);
  for (const id of old.unsettled) {
    const path = `/v1/payments/${id}`;
    const status = await callWhenFree<Status>(archive, `${path}?proof=true`, signal).catch(() => undefined);
    // While a validator is away, an archive may not say where a payment stands. It gives the votes at any time.
    const { endorsement } = await callWhenFree<{ endorsement: string }>(
      archive,
      `${path}/endorsement`,
      signal,
    );
    await take(reader, decode(Endorsement, fromBase64(endorsement)).payment, receiptIn(status), signal);
    onProgress();
  }
}

/** Throws `no_archive` unless most archives have given all their receipts of the account. */
export async function readMostOldReceipts(
  archives: readonly string[],
  reader: HistoryReader,
  signal: AbortSignal,
): Promise<void> {
  const read = (archive: string, signal: AbortSignal) =>
    readOldReceipts(archive, reader, signal).then(() => ALL);
  if (!(await askWord(archives, {}, signal, read))) throw noArchive();
}

/** Ends each pending payment that an archive has a receipt for, or that most archives rule out. */
export async function judgeOldPayments(
  archives: readonly string[],
  reader: HistoryReader,
  signal: AbortSignal,
): Promise<void> {
  const { allowance, old } = reader.ledger;
  for (const { id, payment } of allowance ? old.uncounted : []) {
    const ruleOut = async (archive: string, signal: AbortSignal) => {
      const body = { payment: base64.encode(encode(Payment, payment)) };
      const status = await call<Status>(archive, "/v1/payments/lookup", {
        body,
        signal,
        withinMs: PATIENCE_MS,
      });
      await take(reader, payment, receiptIn(status), signal);
      if (reader.ledger.get(id).state === "confirmed") return { found: id };
      // An archive calls no payment pending while a log that it lacks could confirm it. Whether a liar's hidden vote did so is for
      // the bank to decide.
      const states = ["lapsed", "dead", ...(old.unsettled.includes(id) ? ["pending", "contested"] : [])];
      if (!states.includes(status.state)) throw noArchive();
      return ALL;
    };
    if (isCancel(payment.terms) || (await ask(archives, {}, signal, ruleOut)).is === "absent")
      reader.onLapsed(id);
  }
}

async function readOldReceipts(
  archive: string,
  reader: HistoryReader,
  signal: AbortSignal,
  onProgress?: () => void,
): Promise<void> {
  for (let [from, more] = [0n, true]; more; ) {
    const path = `/v1/accounts/${reader.account}/old-receipts?from=${from}`;
    const page = await callWhenFree<{ proofs: string[]; to: string; more: boolean }>(archive, path, signal);
    for (const proof of page.proofs.map(fromBase64)) {
      const payment = voidsIn(reader.network, proof)[0]?.endorsement.payment;
      ensure(payment && rangeOf(payment.terms).end > from, "malformed", `${archive} repeats itself`);
      await take(reader, payment, proof, signal);
      // An old copy has the first receipts already, and there may be very many.
      from = rangeOf(payment.terms).end;
      onProgress?.();
      await pause(0, signal);
      signal.throwIfAborted();
    }
    [from, more] = [greatest(from, BigInt(page.to)), page.more];
  }
}

const receiptIn = (status: Status | undefined): Uint8Array | undefined =>
  status?.state === "confirmed" ? fromBase64(status.proof) : undefined;

async function take(
  { network, account, ledger, onInherited }: HistoryReader,
  payment: Payment,
  proof: Uint8Array | undefined,
  signal: AbortSignal,
): Promise<void> {
  const [id, { payer, format }] = [paymentId(network, payment.terms), payment.terms];
  ensure(payer === account && format === 1, "wrong_account", "an archive gives a payment of another line");
  if (ledger.has(id) && (!proof || ledger.get(id).state !== "pending")) return;
  const verdict = proof ? await checkProof(network, proof) : void verifyPayment(network, payment);
  signal.throwIfAborted();
  onInherited(id, payment, verdict?.verdict === "confirmed" && verdict.id === id ? verdict : undefined);
}
