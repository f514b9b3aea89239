// What wallets and tills ask of the archives. They believe only what is signed.

import { ensure, TallylineError } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { type Paid, verifyFate } from "../protocol/proof.js";
import { call, fromBase64 } from "./http.js";
import { MAX_ISSUED_AHEAD_MS } from "./state.js";

/** An archive that takes longer than this over a page has not answered. */
export const PATIENCE_MS = 3000;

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

/** Whether some archive has a proof of the payment's death. */
export function isProvedDead(
  network: Network,
  archives: readonly string[],
  id: Hex,
  signal?: AbortSignal,
): Promise<boolean> {
  const prove = async (archive: string) => {
    const { proof } = await call<{ proof: string }>(archive, `/v1/payments/${id}/death`, { signal });
    ensure(verifyFate(network, id, fromBase64(proof)).verdict === "dead", "malformed", "it is another proof");
    return true;
  };
  return Promise.any(archives.map(prove)).catch(() => false);
}

/** Whether the archives say that validators would refuse this date. Nothing proves it, so it takes two, and none that disagrees. */
export function isAhead(archives: readonly string[], nowMs: number, signal?: AbortSignal): Promise<boolean> {
  let agreeing = 0;
  const disagrees = async (archive: string) => {
    const { now } = await call<{ now: number }>(archive, "/v1/status", { signal, withinMs: PATIENCE_MS });
    ensure(Number.isFinite(now), "malformed", `${archive} gives no time`);
    if (nowMs - now / 1000 <= MAX_ISSUED_AHEAD_MS) return false;
    agreeing++;
    throw new TallylineError("fast_clock", `the clock is ahead of ${archive}`);
  };
  return Promise.any(archives.map(disagrees)).catch(() => agreeing >= 2);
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

export const noArchive = () => new TallylineError("no_archive", "no archive answered", true);
