// What has gone back of the payments to a till, and what is still to go back.
//
// None of it is saved. Any device with the account's key may refund at any time, so only the archives can say.

import { GLANCE_MS, isMost, PATIENCE_MS } from "../client/archives.js";
import { fetchPayBacks, type PayBacks, returnedBy } from "../client/search.js";
import { backoffMs, pause, Scope } from "../client/time.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { AUTOMATIC, canBePaidBack } from "../protocol/payback.js";
import type { Paid } from "../protocol/proof.js";
import type { Wallet } from "../wallet/wallet.js";
import type { Received } from "./order.js";

/** A payment that was confirmed so lately is reported without asking what has gone back of it. */
const FRESH_MS = 2000;

export class Returns {
  readonly #found = new Map<Hex, PayBacks>();
  /** When the latest payments were confirmed. */
  readonly #confirmedAtMs = new Map<Hex, number>();
  readonly #startedAtMs = Date.now();

  constructor(
    private readonly network: Network,
    private readonly archives: readonly string[],
    private readonly signal: AbortSignal,
    private readonly wallet?: Wallet,
  ) {}

  /** The till has just been given a receipt. */
  handlePayment({ id, timestamp }: Paid): void {
    this.#confirmedAtMs.set(id, Number(timestamp / 1000n));
    for (const id of this.#confirmedAtMs.keys()) if (!this.#isFresh(id)) this.#confirmedAtMs.delete(id);
  }

  /** The pay-backs that the wallet or the archives have shown so far. */
  payBacksOf(id: Hex): PayBacks {
    const own = this.wallet?.payBacksOf(id).map(({ id, payment }) => [id, payment.terms] as const) ?? [];
    return new Map([...(this.#found.get(id) ?? []), ...own]);
  }

  /** Asks the archives how much of a payment has gone back. It is null if too few of them answer. */
  async ask(received: Received): Promise<bigint | null> {
    return (await this.#ask(received, GLANCE_MS)).returned;
  }

  /**
   * Asks again about what looks like a sale, if it was made before the till started. A till cannot tell a restart from an old journal, which may have forgotten that an earlier
   * payment went back as a duplicate. So this waits until an archive answers.
   */
  async askOfSale({ id, payment: { terms }, timestamp }: Paid, signal: AbortSignal): Promise<bigint | null> {
    const atMs = Number(timestamp / 1000n);
    if (atMs >= this.#startedAtMs && atMs < Date.now() + FRESH_MS) return null;
    for (let failures = 0, patienceMs = GLANCE_MS; ; await pause(backoffMs(failures++), signal)) {
      signal.throwIfAborted();
      const began = performance.now();
      const { returned, heard } = await this.#ask({ id, terms }, patienceMs);
      if (heard > 0) return returned;
      if (performance.now() - began >= patienceMs / 2) patienceMs *= 2;
    }
  }

  /** Resolves once all of the payment has gone back. That is read from receipts, and never from an error. */
  async payBack(
    wallet: Wallet,
    paid: Paid,
    whileKept: Received[] | undefined,
    signal: AbortSignal,
  ): Promise<void> {
    const isDone = () => returnedBy(this.payBacksOf(paid.id)) >= paid.payment.terms.amount;
    if (isDone()) return;
    // Wait only so long. A pay-back that has no receipt by then goes on by itself, and is asked about again.
    const scope = new Scope(signal).endAfter(PATIENCE_MS);
    const refund = {
      number: AUTOMATIC,
      whileKept: whileKept?.map(({ id, terms }) => ({ id, amount: terms.amount })),
    };
    await wallet
      .refund(paid, refund, scope)
      .catch((error) => isDone() || Promise.reject(error))
      .finally(scope.end);
  }

  async #ask(received: Received, patienceMs: number): Promise<{ returned: bigint | null; heard: number }> {
    const [{ id, terms }, found] = [received, this.payBacksOf(received.id)];
    const isKnown = this.#isFresh(id) || !canBePaidBack(terms) || returnedBy(found) >= terms.amount;
    const heard = isKnown
      ? this.archives.length
      : await fetchPayBacks(this.network, this.archives, received, found, patienceMs, this.signal);
    if (found.size > 0) this.#found.set(id, new Map([...this.payBacksOf(id), ...found]));
    const returned = returnedBy(this.payBacksOf(id));
    return { returned: isMost(heard, this.archives) || returned >= terms.amount ? returned : null, heard };
  }

  #isFresh(id: Hex): boolean {
    const atMs = this.#confirmedAtMs.get(id) ?? 0;
    return atMs >= this.#startedAtMs && Math.abs(Date.now() - atMs) < FRESH_MS;
  }
}
