// Following an account's incoming payments at every archive at once, so that one which is down or leaves a payment out costs nothing.

import { cursorFrom, events, fromBase64, refusesCursor } from "../client/http.js";
import { backoffMs, pause } from "../client/time.js";
import type { Account } from "../protocol/account.js";
import type { Hex } from "../protocol/codec.js";

export interface Listener {
  account: Account;
  archives: readonly string[];
  has: (id: Hex) => boolean;
  /** Verifies a proof and saves it. Says whether it was news. */
  take: (proof: Uint8Array) => Promise<boolean>;
  onCutOff?: (isCutOff: boolean) => void;
  onSetback?: (server: string, error: unknown) => void;
}

type Incoming = { id: Hex; cursor: string; proof: string };

export class Streams {
  /** Where each archive's stream has got to. They are saved with the next payment that is news, so an archive that repeats itself costs no writes. */
  readonly cursors: Record<string, string> = {};
  readonly #unreachable = new Set<string>();

  constructor(private readonly listener: Listener) {}

  get isCutOff(): boolean {
    return this.listener.archives.every((archive) => this.#unreachable.has(archive));
  }

  start(signal: AbortSignal): void {
    for (const archive of this.listener.archives) void this.#follow(archive, signal);
  }

  async #follow(archive: string, signal: AbortSignal): Promise<void> {
    const { account, has, take, onSetback } = this.listener;
    for (let failures = 0; !signal.aborted; await pause(backoffMs(failures++), signal)) {
      try {
        const path = `/v1/accounts/${account}/incoming?${new URLSearchParams({ cursor: this.cursors[archive] ?? "" })}`;
        for await (const event of events<Incoming>(archive, path, signal, () => this.#reach(archive, true))) {
          const cursor = cursorFrom(event.cursor);
          // A repeat is not verified again, or else is waited out, so an archive cannot keep the till busy with one.
          if (has(event.id) || (await take(fromBase64(event.proof)))) failures = 0;
          else await pause(backoffMs(failures++), signal);
          this.cursors[archive] = cursor;
        }
      } catch (error) {
        if (signal.aborted) return;
        // A cursor that cannot be read would stop the stream for ever.
        if (refusesCursor(error)) delete this.cursors[archive];
        this.#reach(archive, false);
        onSetback?.(archive, error);
      }
    }
  }

  #reach(archive: string, isReached: boolean): void {
    const wasCutOff = this.isCutOff;
    if (isReached) this.#unreachable.delete(archive);
    else this.#unreachable.add(archive);
    if (this.isCutOff !== wasCutOff) this.listener.onCutOff?.(this.isCutOff);
  }
}
