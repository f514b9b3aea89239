// How far away the gateways are. A hedge counts from when the first copy is written, and `fetch` does not tell when that is. So a
// wallet remembers how long a request takes on a new connection, which is three round trips, and allows for the handshakes.

import { touch } from "./http.js";
import { FIRST_DEADLINE_MS, LONGEST_BACKOFF_MS, PROMISED_MS, ROUND_MS } from "./retry.js";
import { Scope } from "./time.js";

/** Where the estimate lasts between launches. */
export interface DistanceMemory {
  /** How long a request takes on a new connection, or 0 if that has never set off a hedge. */
  recall(): number;
  keep(coldMs: number): void;
  /** Ends the measuring, and the keeping. */
  signal?: AbortSignal;
}

/** A payment that took longer has met an outage, which says nothing about the line. */
const LONGEST_MS = 2 * PROMISED_MS;

export class Distance {
  readonly #answeredAtMs = new Map<string, number>();
  #isMeasuring = false;
  #coldMs = 0;

  constructor(
    private readonly memory: DistanceMemory = {
      recall: () => this.#coldMs,
      keep: (coldMs) => {
        this.#coldMs = coldMs;
      },
    },
  ) {}

  /** By how much a request to this gateway takes longer than the retry rule allows for: its handshakes, and a long round trip. */
  leadMs(gateway: string): number {
    const roundTripMs = this.memory.recall() / 3;
    return Math.max(roundTripMs - ROUND_MS, 0) + (this.#isWarm(gateway) ? 0 : 2 * roundTripMs);
  }

  /** Awaits a request. An answer can only shorten the estimate, and does so only by more than noise, since each change is saved. */
  async time<T>(gateway: string, request: Promise<T>): Promise<T> {
    const [beganMs, isFirst] = [performance.now(), !this.#answeredAtMs.has(gateway)];
    const answer = await request;
    const tookMs = performance.now() - beganMs;
    if (isFirst && tookMs + ROUND_MS < this.memory.recall()) this.#keep(tookMs);
    this.#answeredAtMs.set(gateway, performance.now());
    return answer;
  }

  /** Opens a connection to a gateway, and throws unless that is ready. */
  touch(gateway: string, signal: AbortSignal): Promise<void> {
    return this.time(gateway, touch(gateway, "/ready", signal));
  }

  /**
   * A first copy took so long that it was hedged, and still won. The line may be slow. But so may the validators be, or that gateway may
   * lie, so the estimate rises only as far as a question to `another` gateway bears it out.
   */
  doubt(another: string, tookMs: number): void {
    if (this.#isMeasuring || tookMs < FIRST_DEADLINE_MS || tookMs > LONGEST_MS) return;
    this.#isMeasuring = true;
    const [beganMs, scale] = [performance.now(), this.#isWarm(another) ? 3 : 1];
    const scope = new Scope(this.memory.signal).endAfter(LONGEST_MS);
    const learn = () => {
      const coldMs = Math.min(scale * (performance.now() - beganMs), tookMs);
      if (coldMs > ROUND_MS + this.memory.recall()) this.#keep(coldMs);
    };
    void this.touch(another, scope.signal)
      .then(learn, () => {})
      .finally(() => {
        scope.end();
        this.#isMeasuring = false;
      });
  }

  #keep(coldMs: number): void {
    if (!this.memory.signal?.aborted) this.memory.keep(Math.round(coldMs));
  }

  /** Some platforms close a connection that has been idle for only this long. */
  #isWarm(gateway: string): boolean {
    return performance.now() - (this.#answeredAtMs.get(gateway) ?? -Infinity) < LONGEST_BACKOFF_MS;
  }
}
