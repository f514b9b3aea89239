// Putting a question to all the archives at once, and the questions that wallets and tills share. `poll.ts` judges the answers.

import { ensure, TallylineError } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { checkFate, type Paid } from "../protocol/proof.js";
import { greatest } from "../protocol/range.js";
import { call, fromBase64 } from "./http.js";
import { PATIENCE_MS } from "./lines.js";
import { ALL, type Answer, type Coverage, coverageOf, type Need, Poll, type Verdict } from "./poll.js";
import { backoffMs, pause, Scope } from "./time.js";

export { PATIENCE_MS };
/** What an archive gets when its answer is useful, but not needed. */
export const GLANCE_MS = 1000;

/** Asks one archive. It throws if the archive gives no answer, and must end when the signal aborts. */
type Visit<T> = (archive: string, signal: AbortSignal) => Promise<T>;

/** Visits every archive at once, until the answers decide the poll or the signal aborts. The other visits are then cut short. */
export const ask = <T = never>(
  archives: readonly string[],
  need: Need,
  signal: AbortSignal | undefined,
  visit: Visit<Answer<T>>,
): Promise<Verdict<T>> => drive(new Poll<T>(archives.length, need), archives, signal, visit);

/** The same where no archive can bring a proof, so it ends as soon as a majority is out of reach. Says whether there is one. */
export async function askWord(
  archives: readonly string[],
  need: Need,
  signal: AbortSignal | undefined,
  visit: Visit<Coverage>,
): Promise<boolean> {
  return (await drive(new Poll(archives.length, need, false), archives, signal, visit)).is === "absent";
}

async function drive<T>(
  poll: Poll<T>,
  archives: readonly string[],
  signal: AbortSignal | undefined,
  visit: Visit<Answer<T>>,
): Promise<Verdict<T>> {
  const scope = new Scope(signal);
  const hear = async (archive: string, place: number) => {
    poll.handleAnswer(place, await visit(archive, scope.signal).catch(() => undefined));
    if (poll.isDecided) scope.end();
  };
  // The visits that are cut short end at once. They are awaited so that none gives its caller anything after the verdict.
  await Promise.all(archives.map(hear)).finally(scope.end);
  return poll.end();
}

/** A payment's receipt, unless the archives have none. It throws `no_archive` if that is not known. */
export async function fetchReceipt(
  network: Network,
  archives: readonly string[],
  id: Hex,
  signal?: AbortSignal,
): Promise<Paid | undefined> {
  const verdict = await ask<Paid>(archives, { since: 0, until: 1 }, signal, async (archive, signal) => {
    try {
      const { proof } = await call<{ proof: string }>(archive, `/v1/payments/${id}/receipt`, { signal });
      const fate = await checkFate(network, id, fromBase64(proof));
      ensure(fate.verdict === "confirmed", "malformed", `${archive} gives another proof for a receipt`);
      return { found: fate };
    } catch (error) {
      const { code, members } = error as TallylineError;
      if (code !== "unknown_payment" && code !== "not_confirmed") throw error;
      // An archive that has only some of the votes rules nothing out, since another may have been handed the receipt.
      return coverageOf(code === "unknown_payment" ? members : {});
    }
  });
  if (verdict.is === "unknown" && !verdict.ofAll) throw noArchive();
  return verdict.is === "found" ? verdict.found : undefined;
}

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
  let latest = 0n;
  const isHeard = await askWord(archives, {}, signal, async (archive, signal) => {
    const { now } = await call<{ now: number }>(archive, "/v1/status", { signal, withinMs: GLANCE_MS });
    latest = greatest(latest, BigInt(now));
    return ALL;
  });
  return isHeard ? latest : undefined;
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

/** Whether a majority of the archives say so. */
export const haveSkipped = (
  archives: readonly string[],
  horizon: bigint,
  signal?: AbortSignal,
): Promise<boolean> =>
  askWord(archives, {}, signal, async (archive, signal) => {
    if (await hasSkipped(archive, horizon, signal)) return ALL;
    throw noArchive();
  });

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
