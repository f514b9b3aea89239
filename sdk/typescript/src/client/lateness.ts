// Which gateways have been slow. A lone payment has nothing to compare its gateway with, so the next one makes the comparison, at no cost in copies.

/** A gateway that brings a proof within this time is as good as any. */
const PROMPT_MS = 300;
/** Long enough for a wallet to which every gateway is slow to settle on one, and keep its connection. */
const REMEMBERED_MS = 3_600_000;

export class Lateness {
  readonly #last = new Map<string, { tookMs: number; atMs: number }>();

  /** A payment that went to this gateway first had its proof after so long. */
  note(gateway: string, tookMs: number): void {
    this.#last.set(gateway, { tookMs, atMs: performance.now() });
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
