// Which gateways have been slow. A lone payment has nothing to compare its gateway with, so the next one makes the comparison, at no cost in copies.

import { FIRST_DEADLINE_MS, PROMISED_MS } from "./retry.js";

/** A gateway that brings a proof within this time is as good as any. */
const PROMPT_MS = 300;
/** Long enough for a wallet to which every gateway is slow to settle on one, and keep its connection. */
const REMEMBERED_MS = 3_600_000;

export class Lateness {
  readonly #last = new Map<string, { tookMs: number; atMs: number }>();

  /**
   * A payment that began at `first` had its proof from `gateway` after so long. A gateway that another has beaten is the slowest.
   * But a copy that took a whole second has met an outage, which shows no gateway to be slow.
   */
  note(first: string, gateway: string, tookMs: number): void {
    const atMs = performance.now();
    if (tookMs < FIRST_DEADLINE_MS + PROMISED_MS)
      this.#last.set(first, { tookMs: Number.MAX_SAFE_INTEGER, atMs });
    this.#last.set(gateway, { tookMs: gateway === first && tookMs < PROMISED_MS ? tookMs : 0, atMs });
  }

  /** The first that has not been slow, or else the quickest. */
  best(gateways: readonly string[]): string | undefined {
    return [...gateways].sort((one, other) => this.#lateMs(one) - this.#lateMs(other))[0];
  }

  #lateMs(gateway: string): number {
    const last = this.#last.get(gateway);
    return last && performance.now() - last.atMs < REMEMBERED_MS ? Math.max(last.tookMs - PROMPT_MS, 0) : 0;
  }
}
