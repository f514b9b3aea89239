// What the archives can show of a request: the payments that name it, and which of them have gone back or have a keep.
//
// Only receipts and the account's own signatures are believed. Each question has one deadline for each archive, so one
// that is down or lies costs a few seconds, and what it has shown by then still counts.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { AUTOMATIC, keepReference, payBackReference } from "../protocol/payback.js";
import {
  type Account,
  isCancel,
  Payment,
  paymentId,
  type Terms,
  verifyPayment,
} from "../protocol/payment.js";
import { type Paid, verifyFate } from "../protocol/proof.js";
import { PATIENCE_MS } from "./archives.js";
import { call, fromBase64 } from "./http.js";
import { type Findings, kept, type Opened } from "./outcome.js";
import { backoffMs, pause, Scope } from "./time.js";

const PAGE = 500;
/** More than this many cannot be checked in time, so no more are held. */
const MAX_LISTED = 4096;
/** How far a payer's clock may be out, in microseconds. */
const CLOCK_SLACK = 30_000_000;

export interface Archives {
  network: Network;
  account: Account;
  archives: readonly string[];
  /** Aborts when the till closes. */
  signal: AbortSignal;
}

type Page = {
  payments: { payment: string }[];
  next: string | null;
  caught_up_to: number;
  horizon: number | null;
};

/** Asks every archive, and gives each a moment to catch up to `upTo`. */
export async function ask(till: Archives, request: Opened, upTo: number): Promise<Findings> {
  const { network, account, archives } = till;
  const [payments, caughtUpTo] = [[] as Paid[], archives.map(() => 0)];
  const [returned, claimed] = [[] as Hex[], [] as Hex[]];
  const each = (work: (archive: string, index: number, signal: AbortSignal) => Promise<void>) =>
    Promise.allSettled(
      archives.map((archive, index) => {
        const scope = new Scope(till.signal).endAfter(PATIENCE_MS);
        return work(archive, index, scope.signal).finally(scope.end);
      }),
    );
  const isRight = (terms: Terms) =>
    terms.payee === account && String(terms.amount) === request.amount && !isCancel(terms);
  await each(async (archive, index, signal) => {
    const found = new Set<Hex>();
    for (let failures = 0; !signal.aborted; await pause(backoffMs(failures++), signal)) {
      const { listed, first } = await named(
        network,
        archive,
        utf8ToBytes(request.reference),
        isRight,
        signal,
      );
      for (const id of [...listed.keys()].filter((id) => !found.has(id))) {
        const { proof } = await get<{ proof: string }>(archive, `/v1/payments/${id}/receipt`, signal);
        const fate = verifyFate(network, id, fromBase64(proof));
        ensure(fate.verdict === "confirmed", "malformed", `${archive} has no receipt for what it lists`);
        payments.push(fate);
        found.add(id);
      }
      // An archive that has lost history from the request's time can show payments, but not that there are no more.
      const hasHole = typeof first.horizon === "number" && first.horizon + CLOCK_SLACK >= request.openedAt;
      const time = hasHole ? 1 : Number(first.caught_up_to) || 0;
      caughtUpTo[index] = time;
      if (hasHole || time >= upTo) return;
    }
  });
  const asked = [...new Set([...kept(request), ...payments].map(({ id }) => id))];
  const checks = await each(async (archive, index, signal) => {
    for (const original of caughtUpTo[index] ? asked : []) {
      const has = async (reference: Uint8Array) => {
        const { listed } = await named(network, archive, reference, ({ payer }) => payer === account, signal);
        const [signed] = listed.values();
        return signed && verifyPayment(network, signed);
      };
      if (await has(payBackReference({ original, number: AUTOMATIC }))) returned.push(original);
      if (await has(hex.decode(keepReference(original, utf8ToBytes(request.reference)))))
        claimed.push(original);
    }
  });
  const whole = caughtUpTo.map((time, index) => (checks[index]?.status === "fulfilled" ? time : 0));
  return { payments, asked, returned, claimed, caughtUpTo: whole };
}

/** The wanted payments that an archive lists with a reference, unverified, and its first page. */
async function named(
  network: Network,
  archive: string,
  bytes: Uint8Array,
  isWanted: (terms: Terms) => boolean,
  signal: AbortSignal,
) {
  const [reference, listed] = [hex.encode(bytes), new Map<Hex, Payment>()];
  const read = (cursor: string) =>
    get<Page>(
      archive,
      `/v1/payments?${new URLSearchParams({ reference, cursor, limit: String(PAGE) })}`,
      signal,
    );
  const first = await read("");
  for (let page = first; ; page = await read(page.next)) {
    for (const status of page.payments) {
      const payment = decode(Payment, fromBase64(status.payment));
      const fits = hex.encode(payment.terms.reference) === reference && listed.size < MAX_LISTED;
      ensure(fits, "malformed", `${archive} lists too much, or what was not asked for`);
      if (isWanted(payment.terms)) listed.set(paymentId(network, payment.terms), payment);
    }
    if (page.next === null) return { listed, first };
  }
}

async function get<T>(archive: string, path: string, signal: AbortSignal): Promise<T> {
  for (let failures = 0; ; await pause(backoffMs(failures++), signal)) {
    try {
      return await call<T>(archive, path, { signal });
    } catch (error) {
      if (!(error instanceof TallylineError && ["busy", "rate_limited"].includes(error.code))) throw error;
    }
  }
}
