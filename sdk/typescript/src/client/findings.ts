// What the archives can show of a request: the payments that name it, and whether a lost run has called it expired.
//
// Only receipts and the account's own signatures are believed. Each question has one deadline for each archive, so one
// that is down or lies costs a few seconds, and what it has shown by then still counts.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { keepReference } from "../protocol/payback.js";
import {
  type Account,
  isCancel,
  Payment,
  paymentId,
  type Terms,
  verifyPayment,
} from "../protocol/payment.js";
import { verifyFate } from "../protocol/proof.js";
import { call, fromBase64 } from "./http.js";
import type { Findings, Opened } from "./outcome.js";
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

/** Asks every archive, and gives each so long to answer and to catch up to `upTo`. */
export function ask(till: Archives, request: Opened, upTo: number, patienceMs: number): Promise<Findings[]> {
  const { network, account } = till;
  const reference = utf8ToBytes(request.reference);
  const expiry = hex.decode(keepReference(undefined, reference));
  const isRight = (terms: Terms) =>
    terms.payee === account && String(terms.amount) === request.amount && !isCancel(terms);
  const isOwn = (terms: Terms) => terms.payer === account && isCancel(terms);
  // Anyone may use these references, and what the till does not want must not lengthen a search or hold it back.
  const right = { query: { payee: account, amount: request.amount }, isWanted: isRight };
  const own = { query: { cancels_of: account }, isWanted: isOwn };
  const find = async (archive: string, findings: Findings, signal: AbortSignal) => {
    // How far the archive had come before this round, by a search that no customer's payment holds back.
    let reached = 0;
    for (let failures = 0; !signal.aborted; await pause(backoffMs(failures++), signal)) {
      const { listed, caughtUpTo, horizon } = await named(network, archive, reference, right, signal);
      for (const id of [...listed.keys()].filter((id) => !findings.payments.some((it) => it.id === id))) {
        const { proof } = await get<{ proof: string }>(archive, `/v1/payments/${id}/receipt`, signal);
        const fate = verifyFate(network, id, fromBase64(proof));
        ensure(fate.verdict === "confirmed", "malformed", `${archive} has no receipt for what it lists`);
        findings.payments.push(fate);
      }
      findings.caughtUpTo = caughtUpTo;
      findings.hasHorizon = horizon + CLOCK_SLACK >= request.openedAt;
      const unheld = await named(network, archive, expiry, own, signal);
      const [keep] = unheld.listed.values();
      findings.wasExpired = !!keep && !!verifyPayment(network, keep);
      if (caughtUpTo < upTo && reached >= upTo) findings.isHeld = true;
      // A payment may be pending for days, and the till has others to see to.
      if (findings.wasExpired || caughtUpTo >= upTo || findings.isHeld) return;
      reached = unheld.caughtUpTo;
    }
  };
  return Promise.all(
    till.archives.map(async (archive) => {
      const findings: Findings = { payments: [], wasExpired: false, caughtUpTo: 0, hasHorizon: false };
      const scope = new Scope(till.signal).endAfter(patienceMs);
      await find(archive, findings, scope.signal).catch(() => {});
      scope.end();
      return findings;
    }),
  );
}

/** The wanted payments that an archive lists with a reference, unverified, and the least that any of its pages claims. */
async function named(
  network: Network,
  archive: string,
  bytes: Uint8Array,
  { query, isWanted }: { query: Record<string, string>; isWanted: (terms: Terms) => boolean },
  signal: AbortSignal,
) {
  const [reference, listed] = [hex.encode(bytes), new Map<Hex, Payment>()];
  const read = (cursor: string) =>
    get<Page>(
      archive,
      `/v1/payments?${new URLSearchParams({ reference, ...query, cursor, limit: String(PAGE) })}`,
      signal,
    );
  let [caughtUpTo, horizon] = [Infinity, -Infinity];
  for (let page = await read(""); ; page = await read(page.next)) {
    caughtUpTo = Math.min(caughtUpTo, Number(page.caught_up_to) || 0);
    if (typeof page.horizon === "number") horizon = Math.max(horizon, page.horizon);
    for (const status of page.payments) {
      const payment = decode(Payment, fromBase64(status.payment));
      const fits = hex.encode(payment.terms.reference) === reference && listed.size < MAX_LISTED;
      ensure(fits, "malformed", `${archive} lists too much, or what was not asked for`);
      if (isWanted(payment.terms)) listed.set(paymentId(network, payment.terms), payment);
    }
    if (page.next === null) return { listed, caughtUpTo, horizon };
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
