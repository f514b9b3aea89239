// A payee's verified record of the payments made to it. It needs no secret key.
//
// It follows every archive at once, so one that is down or leaves a payment out costs nothing. Anyone can show an
// old receipt again, so each id counts once, by the journal, and is saved there before it is reported. A payer
// may also hand over a receipt. However a receipt came, the till sees it into every archive.

import { sha256 } from "@noble/hashes/sha2.js";
import { base64, hex } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { type Journal, Scribe } from "../journal/journal.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { type Account, isCancel, parseAccount } from "../protocol/payment.js";
import { type Paid, verifyProof } from "../protocol/proof.js";
import { type Forwarded, Forwarder } from "./forwarder.js";
import { events, fromBase64 } from "./http.js";
import { backoffMs, pause, Scope, until, type Waiting } from "./time.js";

export interface TillOptions {
  network: Network;
  account: Account;
  /** The till closes it. */
  journal: Journal;
  /**
   * The `mark` of the last taking that was acted on. A journal that does not lead to it is refused with `other_till`.
   * It may be just the number of the first taking to report, but then only a journal with too few is refused.
   */
  from?: string | number;
  /** Base URLs. By default, the network file's archives. */
  archives?: readonly string[];
  /** Told when a stream breaks or brings a false receipt, for logs. */
  onSetback?: (server: string, error: unknown) => void;
}

export interface Taking extends Paid {
  /** Its place in this till, from zero. */
  number: number;
  /**
   * Save it with whatever the payment bought, and start `from` it: then each payment is acted on exactly once, across
   * crashes too, and an old copy of the journal is refused.
   */
  mark: string;
}

/** A receipt, with where each archive's stream had got to by then. */
type Received = { id: Hex; proof: string; cursors: Record<string, string> };

type Entry = Received | Forwarded;

const MAX_CURSOR_CHARACTERS = 256;
const START = `0-${"0".repeat(32)}`;

export class Till {
  readonly #options: TillOptions;
  readonly #scribe: Scribe<Entry>;
  readonly #forwarder: Forwarder;
  readonly #archives: readonly string[];
  readonly #scope = new Scope();
  /** Durable ones only. */
  readonly #takings: { proof: string; mark: string }[] = [];
  readonly #ids = new Set<Hex>();
  readonly #cursors: Record<string, string> = {};
  #next = 0;
  #changed = Promise.resolve();
  #wake = () => {};

  private constructor(options: TillOptions) {
    this.#options = options;
    this.#archives = options.archives ?? options.network.archives.map(({ http }) => http);
    this.#scribe = new Scribe(options.journal);
    this.#forwarder = new Forwarder(this.#archives, (note) => this.#scribe.write(note), options.onSetback);
    this.#announce();
  }

  /** Reads the journal, and starts following the archives. */
  static async open(options: TillOptions): Promise<Till> {
    try {
      const till = new Till(options);
      await till.#start();
      return till;
    } catch (error) {
      await options.journal.close();
      throw error;
    }
  }

  /** The next payment from someone else: first those in the journal, then those it missed, then each as it comes. */
  async next({ signal }: Waiting = {}): Promise<Taking> {
    for (;;) {
      const [changed, taking] = [this.#changed, this.#takings[this.#next]];
      if (taking)
        return { ...this.#verify(fromBase64(taking.proof)), number: this.#next++, mark: taking.mark };
      await this.#scribe.saved();
      ensure(!this.#scope.signal.aborted, "closed", "the till is closed");
      await until(changed, signal);
    }
  }

  /**
   * Takes a receipt that a payer hands over, and needs no archive to be up. The same receipt is accepted any number of
   * times, so act on `next`, which gives each payment once.
   */
  async accept(proof: Uint8Array): Promise<Paid> {
    const paid = this.#verify(proof);
    ensure(!isCancel(paid.payment.terms), "wrong_payment", "the receipt is for a cancel");
    await this.#take(paid);
    return paid;
  }

  /** Resolves once an archive has the receipt of every taking. The till hands them over by itself while it is open. */
  async forwarded({ signal }: Waiting = {}): Promise<void> {
    await until(this.#forwarder.forward(0), signal);
    await this.#scribe.saved();
    ensure(!this.#scope.signal.aborted, "closed", "the till is closed");
  }

  async close(): Promise<void> {
    this.#scope.end();
    this.#announce();
    await this.#forwarder.close();
    await this.#scribe.close();
  }

  async #start(): Promise<void> {
    const { account, from = 0 } = this.#options;
    parseAccount(account);
    ensure(this.#archives.length > 0, "no_archive", "there is no archive to watch");
    for (const entry of await this.#scribe.read()) {
      if ("forwarded" in entry) this.#forwarder.apply(entry);
      else this.#apply(entry);
      if ("cursors" in entry) Object.assign(this.#cursors, entry.cursors);
    }
    this.#next = [START, ...this.#takings.map(({ mark }) => mark)].findIndex((mark) => isAt(mark, from));
    const advice = "it is new, or an old copy; read it from 0, and match the payments by id";
    ensure(this.#next >= 0, "other_till", `the journal does not lead to ${from}: ${advice}`);
    for (const archive of this.#archives) void this.#follow(archive);
    void this.#forwarder.forward(0);
  }

  async #follow(archive: string): Promise<void> {
    const [{ account, onSetback }, { signal }] = [this.#options, this.#scope];
    for (let failures = 0; !signal.aborted; await pause(backoffMs(failures++), signal)) {
      try {
        const query = new URLSearchParams({ cursor: this.#cursors[archive] ?? "" });
        const path = `/v1/accounts/${account}/incoming?${query}`;
        for await (const event of events<{ cursor: string; proof: string }>(archive, path, signal)) {
          const paid = this.#verify(fromBase64(event.proof));
          // It is saved with the next payment that is news, so an archive that repeats itself costs no writes.
          this.#cursors[archive] = String(event.cursor).slice(0, MAX_CURSOR_CHARACTERS);
          if (!isCancel(paid.payment.terms)) await this.#take(paid);
          failures = 0;
        }
      } catch (error) {
        // A cursor that the archive cannot read would stop its stream for ever.
        if (error instanceof TallylineError && error.code === "bad_request") delete this.#cursors[archive];
        if (!signal.aborted) onSetback?.(archive, error);
      }
    }
  }

  async #take({ id, proof }: Paid): Promise<void> {
    ensure(!this.#scope.signal.aborted, "closed", "the till is closed");
    if (this.#ids.has(id)) return this.#scribe.saved();
    this.#ids.add(id);
    const entry = { id, proof: base64.encode(proof), cursors: { ...this.#cursors } };
    try {
      await this.#scribe.write(entry);
      this.#apply(entry);
      void this.#forwarder.forward();
    } finally {
      this.#announce();
    }
  }

  #apply({ id, proof }: Received): void {
    this.#ids.add(id);
    this.#takings.push({ proof, mark: markAfter(this.#takings.at(-1)?.mark ?? START, id) });
    this.#forwarder.apply({ id, proof });
  }

  #verify(proof: Uint8Array): Paid {
    const verdict = verifyProof(this.#options.network, proof);
    const ours = verdict.verdict === "confirmed" && verdict.payment.terms.payee === this.#options.account;
    ensure(ours, "wrong_payment", "the proof is not a receipt for a payment to this account");
    return verdict;
  }

  /** Wakes whoever waits for a change. */
  #announce(): void {
    this.#wake();
    this.#changed = new Promise((resolve) => {
      this.#wake = resolve;
    });
  }
}

/** Opens a till, yields its takings, and closes it when the loop ends. The signal ends the loop, by throwing. */
export async function* watchIncoming(options: TillOptions & Waiting): AsyncGenerator<Taking> {
  const till = await Till.open(options);
  try {
    for (;;) yield await till.next(options);
  } finally {
    await till.close();
  }
}

/** The number of the next taking, a dash, and a digest of all before it. */
function markAfter(mark: string, id: Hex): string {
  const [next, digest] = mark.split("-");
  return `${Number(next) + 1}-${hex.encode(sha256(hex.decode(digest + id)).subarray(0, 16))}`;
}

function isAt(mark: string, from: string | number): boolean {
  return mark === from || mark.startsWith(`${from}-`);
}
