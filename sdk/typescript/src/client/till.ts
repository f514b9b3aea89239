// A payee's verified record of the payments made to it. Only requests and pay-backs need a secret key.
//
// It follows every archive at once, so one that is down or leaves a payment out costs nothing. Anyone can show an
// old receipt again, so each id counts once, by the journal, and is saved there before it is reported. A payer
// may also hand over a receipt. However a receipt came, the till sees it into every archive.

import { sha256 } from "@noble/hashes/sha2.js";
import { base64, hex } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { type Journal, JournalWriter, type Recall } from "../journal/journal.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { payBackOf } from "../protocol/payback.js";
import { type Account, isCancel, parseAccount, parseAddress } from "../protocol/payment.js";
import { type Paid, verifyProof } from "../protocol/proof.js";
import type { PaymentRequest } from "../protocol/request.js";
import { fetchAmendments } from "./amendments.js";
import { forward, isAhead, noArchive, PATIENCE_MS, type SavedReceipt } from "./archives.js";
import { cursorFrom, events, fromBase64, refusesCursor } from "./http.js";
import type { Disposition, Holdup, Outcome } from "./outcome.js";
import { type Progress, WorkQueue } from "./queue.js";
import { type Order, type RequestEntry, Requests } from "./requests.js";
import { MAX_ISSUED_AHEAD_MS } from "./state.js";
import { backoffMs, pause, Scope, until, type Waiting } from "./time.js";
import type { Wallet } from "./wallet.js";

export interface TillOptions {
  network: Network;
  account: Account;
  /** The till closes it. One that was written for another account or network is refused with `wrong_account`. */
  journal: Journal;
  /**
   * A second journal for the requests alone, best on another disk. Then either can be lost or put back from a backup, and
   * no request is forgotten. Give it every time. The till closes it.
   *
   * Its cost was not measured. It is off by default because it needs a second place to write. Turn it on for any shop that
   * restores from backups or snapshots. See journal/bugs/M8-restored-till-changes-outcome.md.
   */
  mirror?: Journal;
  /**
   * The `mark` of the last taking that was acted on. A journal that does not lead to it is refused with `other_till`.
   * It may be just the number of the first taking to report, but then only a journal with too few is refused.
   */
  from?: string | number;
  /** The account's wallet, which records how requests end and pays back what is late, duplicate or wrong. Requests need it. */
  wallet?: Wallet;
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
  /** If it is `undecided`, the request's `outcome` tells more later. Deliver nothing for a `doubtful` one: reading it again asks the bank again. */
  disposition: Disposition;
}

/** A receipt, with where each archive's stream had got to by then. */
type Received = SavedReceipt & { cursors: Record<string, string> };

type Entry = Received | Progress | RequestEntry;

/** A receipt that is durable. It stays in the journal, and is verified again when it is needed. */
type Saved = { id: Hex; mark: string; recall: Recall<SavedReceipt> };

type Incoming = { id: Hex; cursor: string; proof: string };

const PAY_BACKS = "pay-backs";
/** How many verified receipts are kept in memory, since each is needed a few times soon after it comes. */
const MAX_VERIFIED = 64;
const START = `0-${"0".repeat(32)}`;

export class Till {
  readonly #options: TillOptions;
  readonly #writer: JournalWriter<Entry>;
  readonly #mirror: JournalWriter<Entry> | undefined;
  readonly #archives: readonly string[];
  readonly #requests: Requests;
  readonly #forwarding: WorkQueue<Saved>[];
  readonly #queues: WorkQueue<Saved>[];
  readonly #scope = new Scope();
  readonly #takings: Saved[] = [];
  /** Those of the takings, and of the account's own cancels that have been verified. */
  readonly #ids = new Set<Hex>();
  readonly #verified = new Map<Hex, Paid>();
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
    const owner = `a till of ${account} on network ${network.id}`;
    const writer = new JournalWriter<Entry>(options.journal, owner);
    const write = (entry: Entry) => writer.write(entry);
    [this.#options, this.#archives, this.#writer] = [options, archives, writer];
    this.#mirror = options.mirror && new JournalWriter<Entry>(options.mirror, owner);
    const writers = this.#mirror ? [writer, this.#mirror] : [writer];
    const [{ signal }, onChange] = [this.#scope, () => this.#announce()];
    this.#requests = new Requests({
      network,
      account,
      archives,
      writers,
      signal,
      onChange,
      onReopened: () => payingBack[0]?.rewind(),
      onSetback,
      wallet,
    });
    const queue = (name: string, work: (saved: Saved, signal: AbortSignal) => Promise<void>) =>
      new WorkQueue({ name, work, items: this.#takings, save: write, onSetback });
    this.#forwarding = archives.map((archive) =>
      queue(archive, async ({ recall }, signal) => forward(archive, await recall(), signal)),
    );
    const payingBack = wallet
      ? [queue(PAY_BACKS, (saved, signal) => this.#payBack(wallet, saved, signal))]
      : [];
    this.#queues = [...this.#forwarding, ...payingBack];
    this.#announce();
  }

  /** Reads the journal, and starts following the archives. */
  static async open(options: TillOptions): Promise<Till> {
    try {
      const till = new Till({ ...options, account: parseAddress(options.account) });
      await till.#start();
      return till;
    } catch (error) {
      await Promise.all([options.journal.close(), options.mirror?.close()]);
      throw error;
    }
  }

  /** Whether the till can reach no archive, and so hears of a payment only if its payer hands over the receipt. */
  get isCutOff(): boolean {
    return this.#archives.every((archive) => this.#unreachable.has(archive));
  }

  /**
   * Opens a payment request, durably. Show the payer its `uri`, or `qrCode(uri)`. Its `reference` is the order's with an
   * ending that no payer can guess, and opening the same order again gives the first. So does a till that has lost the request,
   * and it comes to the same outcome. The bank must have said, now or before, that the account is open.
   */
  async request(order: Order): Promise<PaymentRequest & { uri: string }> {
    this.#ensureOpen();
    return this.#requests.open(order);
  }

  /**
   * Waits until a request is no longer open. It is named by its order's reference or its own. `paid` and `expired` are for
   * good, since the wallet first has the validators record them. A request expires only once an archive has shown that it was
   * not paid.
   */
  async outcome(reference: string, { signal }: Waiting = {}): Promise<Outcome> {
    const request = this.#requests.get(reference);
    for (let attempts = 0; ; ) {
      const outcome = await until(this.#requests.outcome(request), signal);
      if (outcome) return outcome;
      do {
        const isDue = this.#requests.isDue(request);
        const waitMs = isDue
          ? backoffMs(attempts++)
          : Math.min(request.expiresAt / 1000 - Date.now(), 2 ** 30);
        const scope = new Scope(this.#scope.signal);
        await until(Promise.race([this.#changed, pause(waitMs, scope.signal)]), signal).finally(scope.end);
        this.#ensureOpen();
      } while (!this.#requests.isDue(request));
    }
  }

  /** What kept a request from ending when the till last tried, as it does while `outcome` waits. `onSetback` is told too. */
  holdup(reference: string): Holdup | undefined {
    return this.#requests.holdup(this.#requests.get(reference));
  }

  /** The next payment from someone else: first those in the journal, then those it missed, then each as it comes. */
  async next({ signal }: Waiting = {}): Promise<Taking> {
    for (;;) {
      const [changed, number, saved] = [this.#changed, this.#next, this.#takings[this.#next]];
      if (saved) {
        const paid = await this.#paid(saved);
        const disposition = await until(this.#requests.dispose(paid), signal);
        if (number === this.#next) return { ...paid, number: this.#next++, mark: saved.mark, disposition };
      } else {
        await this.#requests.saved();
        this.#ensureOpen();
        await until(changed, signal);
      }
    }
  }

  /**
   * Takes a receipt that a payer hands over, and needs no archive to be up. The same receipt is accepted any number of
   * times, so act on `outcome` or `next`.
   */
  async accept(proof: Uint8Array | string): Promise<Paid> {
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
    await Promise.all([this.#writer.close(), this.#mirror?.close()]);
  }

  async #start(): Promise<void> {
    const { account, wallet, from = 0 } = this.#options;
    ensure(!wallet || wallet.account === account, "wrong_account", "the wallet is another account's");
    ensure(this.#archives.length > 0, "no_archive", "there is no archive to watch");
    const entries: Entry[] = [];
    await this.#writer.scan((entry) => {
      if ("queue" in entry) for (const queue of this.#queues) queue.apply(entry);
      else if ("proof" in entry) this.#apply(entry.id, this.#writer.recall(entry));
      else entries.push(entry);
      if ("cursors" in entry) Object.assign(this.#cursors, entry.cursors);
    });
    this.#next = [START, ...this.#takings.map(({ mark }) => mark)].findIndex((mark) => isAt(mark, from));
    const journals = this.#mirror ? [entries, await this.#mirror.read()] : [entries];
    const recorded = journals.map((it) =>
      it.filter((entry) => "request" in entry || "paidBackUntil" in entry || "unrequested" in entry),
    );
    await this.#requests.load(recorded, async () => {
      // Payments that named no request may name one of the mirror's.
      const note = { queue: PAY_BACKS, done: 0 };
      for (const queue of this.#queues) queue.apply(note);
      await this.#writer.write(note);
    });
    const advice = "it is new, or an old copy; read it from 0, and match the payments by id";
    ensure(this.#next >= 0, "other_till", `the journal does not lead to ${from}: ${advice}`);
    // Asked now, so that the first payment need not wait for the bank.
    this.#requests.paidBackUntil().catch(() => {});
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
        for await (const event of events<Incoming>(archive, path, signal, onOpen)) {
          // A repeat is not verified again, or else is waited out, so an archive cannot keep the till busy with one.
          const paid = this.#ids.has(event.id) ? undefined : this.#verify(fromBase64(event.proof));
          if (paid && this.#ids.has(paid.id)) await pause(backoffMs(failures++), signal);
          // It is saved with the next payment that is news, so an archive that repeats itself costs no writes.
          this.#cursors[archive] = cursorFrom(event.cursor);
          if (paid && isCancel(paid.payment.terms)) this.#ids.add(paid.id);
          else if (paid) await this.#take(paid, false);
          failures = 0;
        }
      } catch (error) {
        if (signal.aborted) return;
        // A cursor that the archive cannot read would stop its stream for ever.
        if (refusesCursor(error)) delete this.#cursors[archive];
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
    const entry = { id: paid.id, proof: base64.encode(paid.proof), handed, cursors: { ...this.#cursors } };
    try {
      // Its request hears first, so it cannot expire beside a taking that was saved in time.
      this.#requests.take(paid);
      const [written, recall] = [this.#writer.write(entry), this.#writer.recall(entry)];
      await written;
      this.#apply(this.#remember(paid).id, recall);
      for (const queue of this.#queues) void queue.run();
      await this.#requests.saved();
    } finally {
      this.#announce();
    }
  }

  /** Resolves once nothing of the payment is owed to its payer. That is read from the wallet, and never from an error. */
  async #payBack(wallet: Wallet, saved: Saved, signal: AbortSignal): Promise<void> {
    const paid = await this.#paid(saved);
    const refund = await this.#requests.payBack(paid);
    if (!refund) return;
    const [{ network }, { payer, payee }] = [this.#options, paid.payment.terms];
    const [own, other] = [parseAccount(payee).bank, parseAccount(payer).bank];
    // Any stranger can cause a pay-back, so the network file is not trusted to know of a suspension.
    if (own !== other && !(await fetchAmendments(network, [own], signal, undefined, this.#archives)))
      throw noArchive();
    const refusal = network.refusal(own, other);
    // The wallet finds out about a bank that has been added.
    if (refusal?.code === "suspended") throw refusal;
    // A postdated pay-back would hold up every later bill and keep. A fresh receipt shows that the clock is not fast.
    const nowMs = Date.now();
    const isFresh = nowMs - Number(paid.timestamp / 1000n) <= MAX_ISSUED_AHEAD_MS;
    if (!isFresh && (await isAhead(this.#archives, nowMs, signal))) {
      const advice = "so nothing is paid back; put it right";
      throw new TallylineError(
        "fast_clock",
        `this machine's clock is over 30 s ahead of the archives', ${advice}`,
        true,
      );
    }
    signal.throwIfAborted();
    const payBacks = (state: string) =>
      wallet.payments.filter((it) => it.state === state && payBackOf(it.payment.terms)?.original === paid.id);
    // One that has no receipt by then goes on by itself, and is asked after again.
    const scope = new Scope(signal).endAfter(PATIENCE_MS);
    try {
      // A merchant's refund counts against the pay-back, and may yet die.
      for (const { id } of payBacks("pending")) await wallet.fate(id, { signal: scope.signal });
      await wallet.refund(paid, refund, { signal: scope.signal });
    } catch (error) {
      const returned = payBacks("confirmed").reduce((sum, { payment }) => sum + payment.terms.amount, 0n);
      if (returned < paid.payment.terms.amount) throw error;
    } finally {
      scope.end();
    }
  }

  #apply(id: Hex, recall: Recall<SavedReceipt>): void {
    this.#ids.add(id);
    this.#takings.push({ id, recall, mark: markAfter(this.#takings.at(-1)?.mark ?? START, id) });
  }

  async #paid({ id, recall }: Saved): Promise<Paid> {
    return this.#verified.get(id) ?? this.#remember(this.#verify(fromBase64((await recall()).proof)));
  }

  #remember(paid: Paid): Paid {
    this.#verified.set(paid.id, paid);
    for (const oldest of [...this.#verified.keys()].slice(0, -MAX_VERIFIED)) this.#verified.delete(oldest);
    return paid;
  }

  #verify(proof: Uint8Array | string): Paid {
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
