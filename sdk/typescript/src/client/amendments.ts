// Learning from the archives which banks have been added, suspended or resumed.

import type { SignedAmendment } from "../protocol/amendment.js";
import type { Network } from "../protocol/network.js";
import { PATIENCE_MS } from "./archives.js";
import { call } from "./http.js";
import { Scope } from "./time.js";

/** The first archive to answer may be stale, so the others get this long to show a later amendment. It leaves a payment its second. */
const SECOND_OPINION_MS = 400;

/**
 * Takes into `network` the newest amendment of each of these banks that any archive can prove. Once `isEnough` says so,
 * it waits only a little for the other archives.
 */
export async function fetchAmendments(
  network: Network,
  banks: number[],
  signal?: AbortSignal,
  isEnough = () => false,
  archives: readonly string[] = network.archives.map(({ http }) => http),
): Promise<boolean> {
  const scope = new Scope(signal).endAfter(PATIENCE_MS);
  let wasEnough = false;
  const ask = async (archive: string, bank: number) => {
    network.amend(await call<SignedAmendment>(archive, `/v1/amendments/${bank}`, { signal: scope.signal }));
    if (!wasEnough && isEnough()) scope.endAfter(SECOND_OPINION_MS);
    wasEnough ||= isEnough();
  };
  const answers = await Promise.allSettled(archives.flatMap((it) => banks.map((bank) => ask(it, bank))));
  scope.end();
  signal?.throwIfAborted();
  // Whether there was an answer at all, or nobody to ask. An archive says `catching_up` for as long as another is away.
  const hasNone = (error?: { code?: string }) =>
    error?.code === "not_amended" || error?.code === "catching_up";
  return !answers.length || answers.some((it) => it.status === "fulfilled" || hasNone(it.reason));
}

/** What a journal holds of an amendment. */
export interface AmendmentEntry {
  amendment: SignedAmendment;
}

/** The amendments that a journal has, so that a restart needs no archive to learn them again. */
export class SavedAmendments {
  readonly #versions = new Map<number, number>();

  constructor(private readonly network: Network) {}

  /** Takes a journal's entry. */
  apply({ amendment: signed }: AmendmentEntry): void {
    const { bank, version } = signed.amendment;
    if (version > (this.network.amendment(bank)?.amendment.version ?? 0)) this.network.amend(signed);
    this.#versions.set(bank, version);
  }

  /** The entry that the journal lacks for this bank, if any. It is to be written, and is not given again. */
  takeUnsaved(bank: number): AmendmentEntry | undefined {
    const signed = this.network.amendment(bank);
    if (!signed || signed.amendment.version <= (this.#versions.get(bank) ?? 0)) return undefined;
    this.#versions.set(bank, signed.amendment.version);
    return { amendment: signed };
  }
}
