// Seeing saved receipts into the archives.
//
// A receipt is final, but a liar's vote in it may be in no log. Then no archive has the payment as confirmed, and the
// payee's bank never credits it. So whoever keeps receipts makes sure that every archive has each of them.

import { ensure, TallylineError } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import { call } from "./http.js";
import { pause, Scope } from "./time.js";

/** The pause before each round. An archive nearly always has a payment from the logs by then. */
const PAUSE_MS = 1000;
/** How many receipts that an archive has refused are offered again in one round. */
const AGAIN = 16;

/** A journal's note that an archive has the first so many receipts. */
export interface Forwarded {
  archive: string;
  forwarded: number;
}

export class Forwarder {
  readonly #receipts: { id: Hex; proof: string }[] = [];
  readonly #held = new Map<string, number>();
  readonly #busy = new Map<string, Promise<void>>();
  readonly #scope = new Scope();

  constructor(
    private readonly archives: readonly string[],
    private readonly save: (note: Forwarded) => Promise<void>,
    private readonly onSetback?: (server: string, error: unknown) => void,
  ) {}

  /** Takes the journal's receipts and notes, in order, and then each new receipt once it is durable. */
  apply(entry: Forwarded | { id: Hex; proof: string }): void {
    if ("forwarded" in entry) this.#held.set(entry.archive, entry.forwarded);
    else this.#receipts.push(entry);
  }

  /** Works on every archive that lacks a receipt, until it has them all. It resolves once one archive has. */
  async forward(afterMs = PAUSE_MS): Promise<void> {
    if (this.archives.length === 0) return;
    for (const archive of this.archives.filter((archive) => !this.#busy.has(archive))) {
      const work = this.#serve(archive, afterMs).catch((error) => this.onSetback?.(archive, error));
      this.#busy.set(archive, work);
    }
    await Promise.race(this.#busy.values());
  }

  async close(): Promise<void> {
    this.#scope.end();
    await Promise.all(this.#busy.values());
  }

  async #serve(archive: string, afterMs: number): Promise<void> {
    const { signal } = this.#scope;
    let [next, waitMs] = [this.#held.get(archive) ?? 0, afterMs];
    const refused: number[] = [];
    // The caller must have noted this work before it can end.
    await Promise.resolve();
    while (!signal.aborted && (next < this.#receipts.length || refused.length > 0)) {
      const end = this.#receipts.length;
      await pause(waitMs, signal);
      waitMs = PAUSE_MS;
      // New receipts go first, so that one which is refused cannot stand in front of another.
      for (let again = Math.min(refused.length, AGAIN); !signal.aborted && (next < end || again-- > 0); ) {
        const number = next < end ? next++ : (refused.shift() ?? 0);
        try {
          await this.#offer(archive, number, signal);
        } catch (error) {
          refused.push(number);
          if (!signal.aborted) this.onSetback?.(archive, error);
          if (isUnreachable(error)) break;
        }
      }
      const forwarded = refused.reduce((least, number) => Math.min(least, number), next);
      if (forwarded > (this.#held.get(archive) ?? 0)) await this.save({ archive, forwarded });
      this.#held.set(archive, forwarded);
    }
    this.#busy.delete(archive);
  }

  async #offer(archive: string, number: number, signal: AbortSignal): Promise<void> {
    type Status = { state?: string } | null;
    const { id, proof } = this.#receipts[number] ?? {};
    const known = await call<Status>(archive, `/v1/payments/${id}`, { signal }).catch((error) => {
      if (isUnreachable(error)) throw error;
    });
    if (known?.state === "confirmed") return;
    const taken = await call<Status>(archive, "/v1/receipts", { body: { proof }, signal });
    ensure(taken?.state === "confirmed", "malformed", "the archive takes a receipt, and confirms nothing");
  }
}

const isUnreachable = (error: unknown) => error instanceof TallylineError && error.code === "unreachable";
