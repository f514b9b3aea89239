// A payee's verified record of the payments made to it. Only paying back needs a secret key.
//
// It follows every archive at once, so one that is down or leaves a payment out costs nothing. Anyone can show an
// old receipt again, so each id counts once, by the journal, and is saved there before it is reported. A payer
// may also hand over a receipt. However a receipt came, the till sees it into every archive.

import { sha256 } from "@noble/hashes/sha2.js";
import { base64, hex } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { type Journal, JournalWriter } from "../journal/journal.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { AUTOMATIC } from "../protocol/payback.js";
import { type Account, isCancel, parseAccount } from "../protocol/payment.js";
import { type Paid, verifyProof } from "../protocol/proof.js";
import type { PaymentRequest } from "../protocol/request.js";
import { forward, PATIENCE_MS, type SavedReceipt } from "./archives.js";
import { events, fromBase64 } from "./http.js";
import { type Progress, WorkQueue } from "./queue.js";
import { type Disposition, type Order, type Outcome, type RequestEntry, Requests } from "./requests.js";
import { backoffMs, pause, Scope, until, type Waiting } from "./time.js";
import type { Wallet } from "./wallet.js";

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
  /** The account's wallet, which pays back what is late, duplicate or wrong. Without it, those wait until it is given. */
  wallet?: Wallet;
  /**
   * Says that the journal is from a backup, and so may have lost outcomes. The till can tell by itself if `from` does not
   * fit, or if a `FileJournal` was copied, but not if a snapshot of the whole disk was put back.
   */
  restored?: boolean;
  /** Told when the till can no longer reach any archive, and so hears of no payment, and when it can again. */
  onCutOff?: (isCutOff: boolean) => void;
  /** Base URLs. By default, the network file's archives. */
  archives?: readonly string[];
  /** Told of whatever fails and will be tried again, for logs. */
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
  disposition: Disposition;
}

/** A receipt, and the request that it named when it came. One that is opened later cannot claim it. */
type Named = SavedReceipt & { request?: string };

/** With where each archive's stream had got to by then. */
type Received = Named & { cursors: Record<string, string> };

type Entry = Received | Progress | RequestEntry | { identity: string };

/** A receipt that is durable. It is verified again when it is first needed. */
type Saved = Named & { mark: string; paid?: Paid };

const MAX_CURSOR_CHARACTERS = 256;
const START = `0-${"0".repeat(32)}`;

export class Till {
  readonly #options: TillOptions;
  readonly #writer: JournalWriter<Entry>;
  readonly #archives: readonly string[];
  readonly #requests: Requests;
  readonly #forwarding: WorkQueue<Saved>[];
  readonly #queues: WorkQueue<Saved>[];
  readonly #scope = new Scope();
  readonly #takings: Saved[] = [];
  readonly #ids = new Set<Hex>();
  readonly #cursors: Record<string, string> = {};
  readonly #unreachable = new Set<string>();
  #next = 0;
  #changed = Promise.resolve();
  #wake = () => {};

  private constructor(options: TillOptions) {
    const {
      network,
      account,
      wallet,
      onSetback,
      archives = network.archives.map(({ http }) => http),
    } = options;
    const writer = new JournalWriter<Entry>(options.journal);
    const write = (entry: Entry) => writer.write(entry);
    [this.#options, this.#archives, this.#writer] = [options, archives, writer];
    const saved = () => writer.saved();
    const isUnrequested = (id: Hex) => this.#takings.some((taking) => taking.id === id && !taking.request);
    this.#requests = new Requests({ network, account, archives, write, saved, isUnrequested });
    const queue = (name: string, work: (saved: Saved, signal: AbortSignal) => Promise<void>) =>
      new WorkQueue({ name, work, items: this.#takings, save: write, onSetback });
    this.#forwarding = archives.map((archive) =>
      queue(archive, (saved, signal) => forward(archive, saved, signal)),
    );
    const payingBack = wallet
      ? [queue("pay-backs", (saved, signal) => this.#payBack(wallet, saved, signal))]
      : [];
    this.#queues = [...this.#forwarding, ...payingBack];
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

  /** Whether the till can reach no archive, and so hears of a payment only if its payer hands over the receipt. */
  get isCutOff(): boolean {
    return this.#archives.every((archive) => this.#unreachable.has(archive));
  }

  /** Opens a payment request, durably. Show the payer its `uri`, or `qrCode(uri)`. Opening it again gives the first. */
  async request(order: Order): Promise<PaymentRequest & { uri: string }> {
    this.#ensureOpen();
    return this.#requests.open(order);
  }

  /** Waits for a request's outcome, which never changes: paid if the till saved a right payment before the expiry. */
  async outcome(reference: string, { signal }: Waiting = {}): Promise<Outcome> {
    for (;;) {
      const changed = this.#changed;
      const outcome = await this.#insist(async (signal) => {
        // A crash may have come between saving a payment and deciding its request.
        const payments = this.#takings.filter(({ request }) => request === reference);
        for (const saved of payments) await this.#dispose(saved, signal);
        return this.#requests.settle(reference, undefined, signal);
      }, signal);
      if (outcome) return outcome;
      const leftMs = Number(this.#requests.get(reference).expiresAt / 1000n) - Date.now();
      const scope = new Scope();
      await until(Promise.race([changed, pause(Math.min(leftMs, 2 ** 30), scope.signal)]), signal).finally(
        scope.end,
      );
    }
  }

  /** The next payment from someone else: first those in the journal, then those it missed, then each as it comes. */
  async next({ signal }: Waiting = {}): Promise<Taking> {
    for (;;) {
      const [changed, number, saved] = [this.#changed, this.#next, this.#takings[this.#next]];
      if (saved) {
        const paid = this.#paid(saved);
        const disposition = await this.#insist((signal) => this.#dispose(saved, signal), signal);
        if (number === this.#next) return { ...paid, number: this.#next++, mark: saved.mark, disposition };
      } else {
        await this.#writer.saved();
        this.#ensureOpen();
        await until(changed, signal);
      }
    }
  }

  /**
   * Takes a receipt that a payer hands over, and needs no archive to be up. The same receipt is accepted any number of
   * times, so act on `outcome` or `next`.
   */
  async accept(proof: Uint8Array): Promise<Paid> {
    const paid = this.#verify(proof);
    ensure(!isCancel(paid.payment.terms), "wrong_payment", "the receipt is for a cancel");
    await this.#take(paid, true);
    return paid;
  }

  /** Resolves once an archive has the receipt of every taking. The till hands them over by itself while it is open. */
  async forwarded({ signal }: Waiting = {}): Promise<void> {
    await until(Promise.race(this.#forwarding.map((queue) => queue.run(0))), signal);
    await this.#writer.saved();
    this.#ensureOpen();
  }

  /** It leaves the wallet open. */
  async close(): Promise<void> {
    this.#scope.end();
    this.#announce();
    await Promise.all(this.#queues.map((queue) => queue.close()));
    await this.#writer.close();
  }

  async #start(): Promise<void> {
    const { account, wallet, journal, restored, from = 0 } = this.#options;
    parseAccount(account);
    ensure(!wallet || wallet.account === account, "wrong_account", "the wallet is another account's");
    ensure(this.#archives.length > 0, "no_archive", "there is no archive to watch");
    let identity: string | undefined;
    for (const entry of await this.#writer.read()) {
      if ("identity" in entry) identity = entry.identity;
      else if ("queue" in entry) for (const queue of this.#queues) queue.apply(entry);
      else if ("proof" in entry) this.#apply(entry);
      else this.#requests.apply(entry);
      if ("cursors" in entry) Object.assign(this.#cursors, entry.cursors);
    }
    this.#next = [START, ...this.#takings.map(({ mark }) => mark)].findIndex((mark) => isAt(mark, from));
    if (restored || this.#next < 0 || identity !== journal.identity) {
      this.#requests.apply({ restored: true });
      await this.#writer.write({ restored: true });
      if (journal.identity) await this.#writer.write({ identity: journal.identity });
    }
    const advice = "it is new, or an old copy; read it from 0, and match the payments by id";
    ensure(this.#next >= 0, "other_till", `the journal does not lead to ${from}: ${advice}`);
    for (const archive of this.#archives) void this.#follow(archive);
    for (const queue of this.#queues) void queue.run(0);
  }

  async #follow(archive: string): Promise<void> {
    const [{ account, onSetback }, { signal }] = [this.#options, this.#scope];
    const onOpen = () => this.#reach(archive, true);
    for (let failures = 0; !signal.aborted; await pause(backoffMs(failures++), signal)) {
      try {
        const query = new URLSearchParams({ cursor: this.#cursors[archive] ?? "" });
        const path = `/v1/accounts/${account}/incoming?${query}`;
        for await (const event of events<{ cursor: string; proof: string }>(archive, path, signal, onOpen)) {
          const paid = this.#verify(fromBase64(event.proof));
          // It is saved with the next payment that is news, so an archive that repeats itself costs no writes.
          this.#cursors[archive] = String(event.cursor).slice(0, MAX_CURSOR_CHARACTERS);
          if (!isCancel(paid.payment.terms)) await this.#take(paid, false);
          failures = 0;
        }
      } catch (error) {
        if (signal.aborted) return;
        // A cursor that the archive cannot read would stop its stream for ever.
        if (error instanceof TallylineError && error.code === "bad_request") delete this.#cursors[archive];
        this.#reach(archive, false);
        onSetback?.(archive, error);
      }
    }
  }

  #reach(archive: string, isReached: boolean): void {
    const wasCutOff = this.isCutOff;
    if (isReached) this.#unreachable.delete(archive);
    else this.#unreachable.add(archive);
    if (this.isCutOff !== wasCutOff) this.#options.onCutOff?.(this.isCutOff);
  }

  async #take(paid: Paid, handed: boolean): Promise<void> {
    this.#ensureOpen();
    if (this.#ids.has(paid.id)) return this.#writer.saved();
    this.#ids.add(paid.id);
    const [request, cursors] = [this.#requests.namedBy(paid), { ...this.#cursors }];
    const entry = { id: paid.id, proof: base64.encode(paid.proof), handed, request, cursors };
    try {
      await this.#writer.write(entry);
      const saved = this.#apply(entry, paid);
      // Whether it is in time is decided now, however late the caller asks. Any failure shows when it does.
      this.#dispose(saved, this.#scope.signal).catch(() => {});
      for (const queue of this.#queues) void queue.run();
      await this.#writer.saved();
    } finally {
      this.#announce();
    }
  }

  async #dispose(saved: Saved, signal: AbortSignal): Promise<Disposition> {
    return saved.request ? this.#requests.dispose(saved.request, this.#paid(saved), signal) : "unrequested";
  }

  async #payBack(wallet: Wallet, saved: Saved, signal: AbortSignal): Promise<void> {
    if (["paid", "unrequested"].includes(await this.#dispose(saved, signal))) return;
    // One that has no receipt by then goes on by itself, and is asked after again.
    const scope = new Scope(signal).endAfter(PATIENCE_MS);
    try {
      await wallet.refund(this.#paid(saved), { number: AUTOMATIC }, { signal: scope.signal });
    } catch (error) {
      // The merchant has refunded all of it already.
      if (!(error instanceof TallylineError && error.code === "too_much")) throw error;
    } finally {
      scope.end();
    }
  }

  /** Tries again for as long as the work needs an archive and none answers. */
  async #insist<T>(work: (signal: AbortSignal) => Promise<T>, signal?: AbortSignal): Promise<T> {
    for (let failures = 0; ; await until(pause(backoffMs(failures++), this.#scope.signal), signal)) {
      this.#ensureOpen();
      try {
        return await until(work(this.#scope.signal), signal);
      } catch (error) {
        if (!(error instanceof TallylineError && error.code === "no_archive")) throw error;
      }
    }
  }

  #apply({ id, proof, handed, request }: Received, paid?: Paid): Saved {
    const saved = {
      id,
      proof,
      handed,
      request,
      paid,
      mark: markAfter(this.#takings.at(-1)?.mark ?? START, id),
    };
    this.#ids.add(id);
    this.#takings.push(saved);
    return saved;
  }

  #paid(saved: Saved): Paid {
    saved.paid ??= this.#verify(fromBase64(saved.proof));
    return saved.paid;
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

  #ensureOpen(): void {
    ensure(!this.#scope.signal.aborted, "closed", "the till is closed");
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
