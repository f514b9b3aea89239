// What wallets and tills ask of the archives. They believe only what is signed.

import { ensure, TallylineError } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { checkFate, type Paid } from "../protocol/proof.js";
import { call, fromBase64 } from "./http.js";
import { backoffMs, pause, Scope } from "./time.js";

/** An archive that takes longer than this over a page has not answered. */
export const PATIENCE_MS = 3000;
/** What an archive gets when its answer is useful, but not needed. */
export const GLANCE_MS = 1000;

/** A payment's receipt, unless every archive says that it has none. It throws `no_archive` if that is not known. */
export async function fetchReceipt(
  network: Network,
  archives: readonly string[],
  id: Hex,
  signal?: AbortSignal,
): Promise<Paid | undefined> {
  const fetchFrom = async (archive: string) => {
    const { proof } = await call<{ proof: string }>(archive, `/v1/payments/${id}/receipt`, { signal });
    const fate = await checkFate(network, id, fromBase64(proof));
    ensure(fate.verdict === "confirmed", "malformed", `${archive} gives another proof for a receipt`);
    return fate;
  };
  return Promise.any(archives.map(fetchFrom)).catch(({ errors }: AggregateError) => {
    const isLacking = ({ code }: TallylineError) => code === "unknown_payment" || code === "not_confirmed";
    if (errors.length > 0 && errors.every(isLacking)) return undefined;
    throw noArchive();
  });
}

/** Asks every archive, until a majority have answered or all have ended. Returns how many answered. */
export async function hearMost(
  archives: readonly string[],
  signal: AbortSignal,
  ask: (archive: string, signal: AbortSignal) => Promise<unknown>,
): Promise<number> {
  const scope = new Scope(signal);
  let heard = 0;
  const hear = async (archive: string) => {
    await ask(archive, scope.signal);
    if (2 * ++heard > archives.length) scope.end();
  };
  await Promise.allSettled(archives.map(hear));
  scope.end();
  return heard;
}

/** Whether so many archives include an honest one, if most are honest. */
export const isMost = (heard: number, archives: readonly string[]): boolean => 2 * heard >= archives.length;

/** As `call`, but it waits for an archive that is busy. */
export async function callWhenFree<T>(
  archive: string,
  path: string,
  signal: AbortSignal,
  withinMs?: number,
): Promise<T> {
  for (let failures = 0; ; await pause(backoffMs(failures++), signal)) {
    try {
      return await call<T>(archive, path, { signal, withinMs });
    } catch (error) {
      if (!(error instanceof TallylineError && ["busy", "rate_limited"].includes(error.code))) throw error;
    }
  }
}

/** A time that a majority of the archives say they have not passed, if so many answer. */
export async function fetchTime(
  archives: readonly string[],
  signal: AbortSignal,
): Promise<bigint | undefined> {
  const times: bigint[] = [];
  const ask = async (archive: string) =>
    times.push(
      BigInt((await call<{ now: number }>(archive, "/v1/status", { signal, withinMs: GLANCE_MS })).now),
    );
  await Promise.allSettled(archives.map(ask));
  return times.sort((a, b) => Number(a - b))[archives.length >> 1];
}

/** Whether an archive says that it has skipped lost history up to this horizon. No wait will then end the horizon. */
export async function hasSkipped(
  archive: string,
  horizon: number | bigint,
  signal?: AbortSignal,
): Promise<boolean> {
  type Status = { horizon: number | null; validators: { whole_since: number | null }[] };
  return call<Status>(archive, "/v1/status", { signal })
    .then((it) => it.validators.some((log) => log.whole_since !== null) && horizon <= (it.horizon ?? -1))
    .catch(() => false);
}

/** A receipt, or with no `id` a release. */
export interface SavedProof {
  id?: Hex;
  proof: string;
  /** It came from its payer, and not from a gateway or an archive. */
  handed?: boolean;
}

/**
 * Makes sure that an archive has a release, or a payment as confirmed: a liar's vote in the proof may be in no log. A receipt that was
 * handed over goes to the archive in any case, since such a vote is evidence.
 */
export async function forward(
  archive: string,
  { id, proof, handed }: SavedProof,
  signal: AbortSignal,
): Promise<void> {
  if (!id) return void (await call(archive, "/v1/releases", { body: { proof }, signal }));
  if (!handed && (await hasConfirmed(archive, id, signal))) return;
  const taken = await call<Status>(archive, "/v1/receipts", { body: { proof }, signal });
  ensure(taken?.state === "confirmed", "malformed", "the archive takes a receipt, and confirms nothing");
}

type Status = { state?: string } | null;

/** Whether an archive says that a payment is confirmed. That costs it far less than checking a receipt. */
export async function hasConfirmed(archive: string, id: Hex, signal: AbortSignal): Promise<boolean> {
  const known = await call<Status>(archive, `/v1/payments/${id}`, { signal }).catch((error) => {
    if (error.code === "unreachable") throw error;
  });
  return known?.state === "confirmed";
}

export const noArchive = () => new TallylineError("no_archive", "no archive answered", true);
