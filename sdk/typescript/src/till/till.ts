// A payee's verified record of the payments made to it. Only pay-backs need the account's key.
//
// Anyone can show an old receipt again, so each id counts once, by the journal, and is saved there before it is reported. A payer
// may also hand over a receipt. However a receipt came, the till sees it into every archive.

import { type AmendmentEntry, learnKeysOnDemand, SavedAmendments } from "../client/amendments.js";
import { forward, PATIENCE_MS, type SavedProof } from "../client/archives.js";
import { fetchCredit } from "../client/bank.js";
import { ArchiveQueues, Nodes } from "../client/nodes.js";
import { NO_WARRANT, type PassEntry, Passes } from "../client/passes.js";
import { type Progress, WorkQueue } from "../client/queue.js";
import { pause, Scope, until, type Waiting } from "../client/time.js";
import { ensure, TallylineError } from "../error.js";
import { fromOldTill } from "../journal/format1.js";
import { type Journal, JournalWriter } from "../journal/journal.js";
import { RowList } from "../journal/rows.js";
import { type Account, parseAddress } from "../protocol/account.js";
import { decode, encode, fixed, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { isOfTheFirstKey } from "../protocol/pass.js";
import { parseId } from "../protocol/pasted.js";
import { isCancel, Payment } from "../protocol/payment.js";
import { base64, platform } from "../protocol/platform.js";
import { checkProof, type Paid, readAgain } from "../protocol/proof.js";
import { Recent } from "../protocol/recent.js";
import { referenceText } from "../protocol/reference.js";
import { type PaymentRequest, parseReference, requestUri } from "../protocol/request.js";
import type { Refund } from "../wallet/refunds.js";
import { laterKeys, noteWriters, requestSecrets, type Wallet } from "../wallet/wallet.js";
import { Checkup } from "./checkup.js";
import { type Holdup, SHUT_OUT } from "./findings.js";
import { type BankWord, fetchBankWord } from "./former.js";
import { Judge, type Outcome } from "./judging.js";
import { type Order, type RequestEntry, Requests } from "./requests.js";
import { Returns } from "./returns.js";
import type { Disposition } from "./sale.js";
import { Streams } from "./streams.js";

export interface TillOptions {
  network: Network;
  account: Account;
  /** The till closes it. One that was written for another account or network is refused with `wrong_account`. */
  journal: Journal;
  /** The `mark` of the last taking that was acted on, or 0 for all. A journal that does not lead to it is refused with `other_till`. */
  from?: string | 0;
  /** The account's wallet, with which the till opens requests, and pays back what is late, duplicate or wrong. */
  wallet?: Wallet;
  /**
   * For a terminal that has no wallet: what `wallet.requestSecret()` gives. It opens requests and tells how they end, and can spend nothing.
   * Beside a `wallet`, it is that of an earlier key. The journal keeps every secret that it has been opened with.
   */
  requestSecret?: Hex;
  /** On a closed network, a terminal also needs what `wallet.warrant()` gives. */
  warrant?: Hex;
  /** Told when the till can no longer reach any delivery node or archive, and so hears of no payment, and when it can again. */
  onCutOff?: (isCutOff: boolean) => void;
  /** Base URLs. By default, the network file's archives. */
  archives?: readonly string[];
  /** Base URLs. By default, the network file's delivery nodes, or none if `archives` is given. */
  delivery?: readonly string[];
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
  /** Deliver nothing for a `doubtful` one: reading it again judges it again. */
  disposition: Disposition;
  /** How much of it has been paid back. It is null if none is known to have been, and too few archives can say. */
  returned: bigint | null;
}

/** A receipt, its payment apart, and where each archive's stream had got to by then. */
type ReceiptEntry = SavedProof & {
  id: Hex;
  payment: string;
  /** Only an earlier release wrote this. */
  cameAt?: number;
  cursors: Record<string, string>;
};

type Entry =
  | ReceiptEntry
  | PassEntry
  | AmendmentEntry
  | Progress
  | RequestEntry
  | BankWord
  | { secret: Hex }
  | { isClosed: true };

/** A receipt. It stays in this line of the journal, and is read again when it is needed. */
type Saved = { id: Hex; mark: string; line: number; payer?: string };

const PAY_BACKS = "pay-backs";
/** Names what the index's rows hold. An index that has other rows is made again. */
const ROWS = "orders by every secret, with what was saved as paid, and strays of both formats by label";
/** So many verified receipts are kept in memory, and up to twice as many, since each is needed a few times soon after it comes. */
const MAX_VERIFIED = 1024;
/** While more takings than this wait for the caller, one question to the archives answers for all. */
const BACKLOG = 8;
/** A timer does not notice that the clock has been set, or that the machine has slept. */
const LOOK_AT_CLOCK_MS = 1000;
const START = `0-${"0".repeat(32)}`;

export class Till {
  readonly #options: TillOptions;
  readonly #writer: JournalWriter<Entry>;
  readonly #passes: Passes;
  readonly #amendments: SavedAmendments;
  readonly #streams: Streams;
  readonly #requests: Requests;
  readonly #returns: Returns;
  readonly #judge: Judge;
  readonly #checkup: Checkup;
  readonly #forwarding: ArchiveQueues<Saved>;
  readonly #payingBack: WorkQueue<Saved>[];
  readonly #scope = new Scope();
  readonly #takings: RowList<Saved>;
  /** How many of them are durable. */
  #durable = 0;
  /** The account's own cancels that have been verified. */
  readonly #cancels = new Set<Hex>();
  /** Each queue's last note, and the cursors that were saved last. */
  readonly #notes = new Map<string, Progress>();
  #cursors: Record<string, string> = {};
  readonly #secret: Hex | undefined;
  readonly #verified = new Recent<Paid>(MAX_VERIFIED);
  /** How many takings are from earlier runs. Only those are verified again when they are read. */
  #inherited = Infinity;
  /** The takings below this number may have come while the till was behind. */
  #firstLive = 0;
  /** Set once the bank has said that the account is open. */
  #bankSaid: BankWord | undefined;
  #next = 0;
  #changed = Promise.resolve();
  #wake = () => {};

  private constructor(options: TillOptions) {
    const { network, account, wallet, requestSecret } = options;
    const nodes = new Nodes(network, options);
    ensure(!wallet || wallet.account === account, "wrong_account", "the wallet is another account's");
    ensure(nodes.archives.length > 0, "no_archive", "there is no archive to watch");
    ensure(!network.isClosed || wallet || (requestSecret && options.warrant), "no_warrant", NO_WARRANT);
    const { signal } = this.#scope;
    this.#options = options;
    learnKeysOnDemand(network, { archives: options.archives });
    this.#amendments = new SavedAmendments(network);
    this.#passes = new Passes({
      network,
      account,
      nodes,
      saveAmendments: () => this.#saveAmendments(),
      askBank: (signal) => this.#checkup.ask(signal),
      applicant: () => {
        const warrant = wallet?.warrant() ?? options.warrant?.trim();
        return this.#secret && warrant ? { requestSecret: this.#secret, warrant } : undefined;
      },
      save: (entry) => void this.#writer.write(entry).catch(() => {}),
    });
    this.#scope.showing(this.#passes);
    this.#writer = new JournalWriter<Entry>(options.journal, `a till of ${account} on network ${network.id}`);
    this.#takings = new RowList(this.#writer.rows, "takings");
    this.#secret = wallet
      ? requestSecrets.get(wallet)
      : requestSecret === undefined
        ? undefined
        : parseId(requestSecret);
    const onSetback = (server: string, error: unknown) => {
      // No retry mends the index, so whoever waits must hear of it.
      if (this.#writer.rows.failure) this.#announce();
      options.onSetback?.(server, error);
    };
    const take = (paid: Paid) => this.#take(paid, false);
    this.#streams = new Streams({
      ...options,
      nodes,
      has: (id) => this.#has(id),
      take,
      onSetback,
    });
    this.#checkup = new Checkup(
      network,
      account,
      signal,
      (count) => {
        if (nodes.followsNetwork) this.#passes.compareNodeChanges(count);
      },
      () => void (signal.aborted || this.#writer.write({ isClosed: true }).catch(() => {})),
    );
    this.#returns = new Returns(wallet);
    this.#requests = new Requests({
      ...options,
      nodes,
      signal,
      onSetback,
      secret: this.#secret,
      rows: this.#writer.rows,
      save: (entry) => {
        this.#writer.write(entry).catch(() => {});
        this.#announce();
      },
      putInLog: wallet && noteWriters.get(wallet),
      payBacksOf: (id) => this.#returns.payBacksOf(id),
      isAbreast: () => this.#streams.roles.isAbreast,
      onFound: async (paid) => void (await this.#take(paid, false)),
    });
    this.#judge = new Judge({
      network,
      account,
      nodes,
      requests: this.#requests,
      returns: this.#returns,
      isAbreast: () => this.#streams.roles.isAbreast,
      wasMissed: (id) => Number(this.#writer.rows.get(`taken ${id}`)) < this.#firstLive,
      receiptOf: (id) => this.#receiptOf(id),
    });
    const queue = (name: string, work: (saved: Saved, signal: AbortSignal) => Promise<void>) =>
      new WorkQueue({
        name,
        work,
        items: this.#takings,
        laneOf: name === PAY_BACKS ? ({ payer }) => payer : undefined,
        save: (note) => {
          this.#notes.set(name, note);
          return this.#writer.write(note);
        },
        onSetback,
      });
    this.#forwarding = new ArchiveQueues(
      nodes,
      (archive) =>
        queue(archive, async ({ id, line }, signal) => {
          if (await this.#streams.isListed(archive, id, signal)) return;
          this.#passes.vet(archive, network.isClosed);
          await forward(archive, await this.#writer.recall(line), signal);
        }),
      (archive) => this.#notes.get(archive),
    );
    // The till's own signal carries its passes, and a queue's does not.
    this.#payingBack = wallet ? [queue(PAY_BACKS, (saved) => this.#payBack(wallet, saved, signal))] : [];
    this.#announce();
  }

  get #queues(): WorkQueue<Saved>[] {
    return [...this.#forwarding.all, ...this.#payingBack];
  }

  /** Reads the journal, and starts listening for payments. */
  static async open(options: TillOptions): Promise<Till> {
    try {
      const till = new Till({ ...options, account: parseAddress(options.account) });
      await till.#start();
      return till;
    } catch (error) {
      await options.journal.close();
      throw error;
    }
  }

  /** Whether the till can reach no delivery node and no archive, and so hears of a payment only if its payer hands over the receipt. */
  get isCutOff(): boolean {
    return this.#streams.isCutOff;
  }

  /**
   * Opens a payment request, durably. Show the payer its `uri`, or `qrCode(uri)`. Opening the same order again gives the same
   * request. If the till has a wallet, the bank must have said, now or before, that the account is open. It throws
   * `doubtful_payment` for an order that may have been paid under a secret which the till lacks.
   */
  async request(order: Order): Promise<PaymentRequest & { uri: string }> {
    this.#ensureOpen();
    // A bank pays back whatever comes to an account that it has not opened.
    if (this.#options.wallet) await this.#askBank();
    const latest = this.#requests.find(order.reference);
    const isNew = !latest || (order.expiresAt ?? latest.expiresAt) !== latest.expiresAt;
    const isClosed = isNew && (await this.#checkup.isClosed());
    this.#ensureOpen();
    ensure(!isClosed, "account_closed", "the bank has closed this account, so it could pay nothing back");
    ensure(!isNew || !this.#passes.isShutOut, "other_key", SHUT_OUT.message);
    if (isNew) await this.#refuseIfDoubtful(order);
    this.#ensureOpen();
    const request = this.#requests.open(order);
    await this.#writer.saved();
    return { ...request, uri: requestUri(this.#options.network, request) };
  }

  /**
   * Waits until a request is no longer open. It is named by its order's reference or its own. It is `paid` once the till has the
   * receipt of a right payment for its order, and `expired` once a majority of the archives have signed that it can get none.
   *
   * `returned` is as of some moment of this call. So call it before the customer pays: the till then needs no question to an archive.
   * About any earlier payment it asks them.
   */
  async outcome(reference: string, { signal }: Waiting = {}): Promise<Outcome> {
    const request = this.#requests.get(reference);
    const [scope, call] = [new Scope(this.#scope.signal), this.#judge.beginCall(request)];
    try {
      for (;;) {
        const changed = this.#changed;
        const outcome = await until(this.#judge.outcome(call, scope.signal), signal);
        await this.#writer.saved();
        this.#ensureOpen();
        if (outcome) return printable(outcome);
        const leftMs = Number(request.expiresAt / 1000n) + 1 - Date.now();
        const nap = new Scope(scope.signal);
        const later = pause(leftMs >= 0 ? Math.min(leftMs, LOOK_AT_CLOCK_MS) : LOOK_AT_CLOCK_MS, nap.signal);
        await until(Promise.race([changed, later]), signal).finally(nap.end);
      }
    } finally {
      scope.end();
    }
  }

  /**
   * Refunds all or part of a sale, as `wallet.refund` does a payment. If the sale was paid twice, it throws `duplicate_owed` until the
   * till has paid one back, and `paid_twice` if you have refunded one in full. The till needs its `wallet`.
   */
  async refund(
    reference: string,
    { amount, number }: Pick<Refund, "amount" | "number"> = {},
    waiting: Waiting = {},
  ): Promise<Paid> {
    const { wallet } = this.#options;
    ensure(wallet, "no_wallet", "only a till that has the account's `wallet` can refund");
    const scope = new Scope(this.#scope.signal);
    const choosing = this.#judge.toRefund(this.#requests.get(reference), scope.signal);
    const id = await until(choosing, waiting.signal).finally(scope.end);
    this.#ensureOpen();
    return wallet.refund((await this.#receiptOf(id)) ?? id, { amount, number }, waiting);
  }

  /**
   * Why a request that may have ended is still open, as any may while the till is behind. The till learns that from the archives, and asking here has it go to them
   * soon, if its delivery nodes keep it waiting. Once `outcome` has found its time to be up, `onSetback` is told too.
   */
  holdup(reference: string): Holdup | undefined {
    const holdup = this.#requests.holdup(
      this.#requests.get(reference),
      !this.#streams.roles.isAbreast || this.#passes.isShutOut,
    );
    return holdup && this.#passes.isShutOut ? SHUT_OUT : holdup;
  }

  /** Whether the till holds a right payment for a request's order. Show its code no more, even if `outcome` has yet to answer. */
  hasPayment(reference: string): boolean {
    return this.#requests.hasPayment(this.#requests.get(reference));
  }

  /**
   * The next payment from someone else: first those in the journal, then those it missed, then each as it comes. One that was made
   * before the till started is called `paid` only once an archive has answered. A second payment for an order is a `duplicate` once it
   * has gone back, which is waited for.
   */
  async next({ signal }: Waiting = {}): Promise<Taking> {
    for (;;) {
      const [changed, number] = [this.#changed, this.#next];
      if (number < this.#durable) {
        const saved = this.#takings.at(number);
        const paid = await this.#paid(saved);
        // Only a caller who may give up needs a scope, which takes as long to make as the rest of a judgement.
        const scope = signal && new Scope(this.#scope.signal);
        const isOfBacklog = this.#takings.length - number > BACKLOG;
        const judging = this.#describe(paid, isOfBacklog, (scope ?? this.#scope).signal);
        const { disposition, returned } = await until(judging, signal).finally(scope?.end);
        // The receipt is durable, and the archives can show the rest again. So a backlog need not wait for a write at each taking.
        if (!isOfBacklog) await this.#writer.saved();
        if (number !== this.#next) continue;
        const [{ verdict, id, payment, round, timestamp, sway, votes, proof }, { mark }] = [paid, saved];
        this.#next++;
        return {
          verdict,
          id,
          payment,
          round,
          timestamp,
          sway,
          votes,
          proof,
          disposition,
          returned,
          number,
          mark,
        };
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
  async accept(proof: Uint8Array | string): Promise<Paid> {
    const paid = await this.#verify(proof);
    ensure(!isCancel(paid.payment.terms), "wrong_payment", "the receipt is for a cancel");
    await this.#take(paid, true);
    // The network may lack this receipt, so it must not wait behind those that the archives have yet to list.
    this.#streams.hurry();
    return paid;
  }

  /** Resolves once an archive has the receipt of every taking. The till hands them over by itself while it is open. */
  async forwarded({ signal }: Waiting = {}): Promise<void> {
    this.#streams.hurry();
    await until(Promise.race(this.#forwarding.all.map((queue) => queue.run(0))), signal);
    await this.#writer.saved();
    this.#ensureOpen();
  }

  /** It leaves the wallet open. */
  async close(): Promise<void> {
    this.#scope.end();
    this.#announce();
    await Promise.all(this.#queues.map((queue) => queue.close()));
    await this.#passes.close();
    await this.#writer.close();
  }

  async #start(): Promise<void> {
    const given = String(this.#options.from ?? 0);
    const from = given === "0" ? START : given;
    const rule = "`from` is 0, or the `mark` of a taking; a bare number could skip a payment or repeat one";
    ensure(/^\d+-[0-9a-f]{32}$/.test(from), "malformed", rule);
    const visit = (entry: Entry) => {
      if ("queue" in entry) this.#applyNote(entry);
      else if ("paidBackUntil" in entry) this.#bankSaid = entry;
      else if ("isClosed" in entry) this.#checkup.wasClosed = true;
      else if ("pass" in entry) this.#passes.apply(entry);
      else if ("amendment" in entry) this.#amendments.apply(entry);
      else if ("proof" in entry) this.#apply(entry, decode(Payment, base64.decode(entry.payment)));
      else if ("secret" in entry) this.#applySecret(entry.secret);
      else this.#requests.apply(entry);
    };
    const snapshot = () => ({
      notes: [...this.#notes.values(), ...this.#passes.entries, ...this.#amendments.entries],
      cursors: this.#cursors,
      secrets: [...this.#requests.secrets],
      wasClosed: this.#checkup.wasClosed,
      ...this.#bankSaid,
    });
    const saved = await this.#writer.resume(snapshot, ROWS);
    if (saved) this.#cursors = saved.cursors;
    if (saved?.wasClosed) this.#checkup.wasClosed = true;
    if (saved?.paidBackUntil !== undefined)
      this.#bankSaid = { paidBackUntil: saved.paidBackUntil, hasLaterKey: saved.hasLaterKey };
    for (const secret of saved?.secrets ?? []) this.#requests.secrets.add(secret);
    saved?.notes.forEach(visit);
    await this.#writer.scan(visit, (old) => fromOldTill(this.#options.network, old));
    Object.assign(this.#streams.cursors, this.#cursors);
    [this.#durable, this.#next] = [this.#takings.length, Number.parseInt(from, 10)];
    this.#inherited = this.#durable;
    const advice = "it is new, or an old copy; read it from 0, and match the payments by id";
    const leadsThere = this.#next <= this.#durable && this.#markAt(this.#next) === from;
    ensure(leadsThere, "other_till", `the journal does not lead to ${from}: ${advice}`);
    this.#saveSecrets();
    // Asked now, so that the first payment need not wait for the bank.
    this.#askBank().catch(() => {});
    this.#streams.start(this.#scope.signal);
    void this.#checkup.keepAsking();
    for (const queue of this.#queues) void queue.run(0);
  }

  #saveSecrets(): void {
    const { requestSecret } = this.#options;
    for (const secret of [requestSecret && parseId(requestSecret), this.#secret]) {
      if (!secret || this.#requests.secrets.has(secret)) continue;
      this.#writer.write({ secret }).catch(() => {});
      this.#applySecret(secret);
    }
  }

  #applySecret(secret: Hex): void {
    const [isNewKey, first] = [this.#requests.secrets.size > 0, this.#requests.addSecret(secret)];
    // Other tills may have had the new key first, and this one has passed their payments as naming no request.
    if (isNewKey && first < (this.#notes.get(PAY_BACKS)?.done ?? 0))
      this.#applyNote({ queue: PAY_BACKS, done: first });
  }

  #applyNote(note: Progress): void {
    this.#notes.set(note.queue, note);
    for (const queue of this.#queues) queue.apply(note);
  }

  #saveAmendments(): void {
    for (const entry of this.#amendments.takeUnsaved()) this.#writer.write(entry).catch(() => {});
  }

  /** Says whether the payment was news. */
  async #take(paid: Paid, handed: boolean): Promise<boolean> {
    this.#ensureOpen();
    const { id, payment, proof } = paid;
    if (this.#has(id)) return this.#writer.saved().then(() => false);
    if (isCancel(payment.terms)) return this.#cancels.add(id).has(id);
    const encoded = { proof: base64.encode(proof), payment: base64.encode(encode(Payment, payment)) };
    const entry = {
      id,
      ...encoded,
      handed,
      cursors: { ...this.#streams.cursors },
    };
    // The receipt may rest on a key that has just been learned.
    this.#saveAmendments();
    try {
      const written = this.#writer.write(entry);
      written.catch(() => {});
      this.#verified.set(id, paid);
      this.#apply(entry, payment);
      const count = this.#takings.length;
      if (!handed && !this.#streams.roles.isAbreast) this.#firstLive = count;
      await written;
      this.#durable = count;
      for (const queue of this.#queues) void queue.run();
      return true;
    } finally {
      this.#announce();
    }
  }

  async #describe(
    paid: Paid,
    isOfBacklog: boolean,
    signal: AbortSignal,
  ): Promise<Pick<Taking, "disposition" | "returned">> {
    const { disposition, returned } = await this.#judge.taking(paid, isOfBacklog, signal).catch((error) => {
      this.#ensureOpen();
      throw error;
    });
    return {
      returned,
      disposition: disposition === "unrequested" && !(await this.#stays(paid)) ? "doubtful" : disposition,
    };
  }

  /**
   * Throws if a payment may have paid this order under a secret that the shop has lost, and has not gone back. Only that secret says
   * what its code asked for, so the merchant must decide. An account that has had only one key has lost none.
   */
  async #refuseIfDoubtful({ amount, reference: label }: Order): Promise<void> {
    const { network, account, wallet } = this.#options;
    const isBehind = !this.#streams.roles.isAbreast;
    const warrant = isBehind ? this.#options.warrant?.trim() : undefined;
    if (isBehind && !warrant) await this.#askBank().catch(() => {});
    const isKeyLater =
      this.#bankSaid?.hasLaterKey ||
      (wallet && laterKeys.has(wallet)) ||
      (warrant && this.#secret && !isOfTheFirstKey(account, { requestSecret: this.#secret, warrant }));
    const briefly = <T>(work: (signal: AbortSignal) => Promise<T>): Promise<T> => {
      const scope = new Scope(this.#scope.signal).endAfter(PATIENCE_MS);
      return work(scope.signal).finally(scope.end);
    };
    const isUnchecked =
      isBehind &&
      isKeyLater &&
      !(await briefly((signal) => this.#requests.seekStrays(label, amount, signal)));
    for (const stray of this.#requests.straysOf(label)) {
      const word = isKeyLater
        ? undefined
        : await briefly((signal) => fetchBankWord(network, account, { fresh: true, signal })).catch(
            () => undefined,
          );
      if (word && !word.hasLaterKey) return;
      if (await this.#judge.hasGoneBack(stray, this.#scope.signal)) continue;
      const advice = "if it did, the sale is paid; otherwise refund it, or use another label";
      const message = `payment ${stray.id} names ${label}, and may have paid it under an earlier key whose secret this till lacks; ${advice}`;
      throw new TallylineError("doubtful_payment", message, false, { id: stray.id });
    }
    // With every secret, a till pays a second payment back once it hears of the first. Without one, both would stay.
    const why = `too few archives have shown whether ${label} was paid under an earlier key, whose secret this till may lack`;
    if (isUnchecked) throw new TallylineError("no_archive", why, true);
  }

  /** Resolves once nothing of the payment is owed to its payer. */
  async #payBack(wallet: Wallet, saved: Saved, signal: AbortSignal): Promise<void> {
    const paid = await this.#paid(saved);
    const debt = await this.#judge.debt({ id: paid.id, terms: paid.payment.terms }, signal);
    this.#ensureOpen();
    if (debt === "unknown")
      throw new TallylineError(
        "undecided",
        `too few archives have shown whether payment ${paid.id} is to go back`,
        true,
      );
    if (debt === "nothing") return;
    if (debt === "all") return this.#returns.payBack(wallet, paid, undefined, signal);
    if ("whileKept" in debt) return this.#returns.payBack(wallet, paid, debt.whileKept, signal);
    const displaced = await this.#receiptOf(debt.displaces);
    if (!displaced) throw new TallylineError("undecided", `the till has yet to take ${debt.displaces}`, true);
    await this.#returns.payBack(wallet, displaced, paid.id, signal);
    return this.#payBack(wallet, saved, signal);
  }

  async #receiptOf(id: Hex): Promise<Paid | undefined> {
    const number = this.#writer.rows.get(`taken ${id}`);
    return number === undefined ? undefined : this.#paid(this.#takings.at(Number(number)));
  }

  /**
   * Whether neither another till nor the bank pays this payment back. Both times that are compared are some payment's own
   * `issuedAt`, so it does not matter whose clock is wrong.
   */
  async #stays(paid: Paid): Promise<boolean> {
    // A till with the secret of another of the account's keys may know the request, and pay this back.
    if (this.#requests.secrets.size > 0 && parseReference(paid.payment.terms.reference)) return false;
    // A request of format 1 has no expiry in its reference, so another till may take a late payment for the sale.
    const [order, reference] = [
      this.#requests.orderPaidBy(paid.payment.terms),
      referenceText(paid.payment.terms.reference),
    ];
    if (reference && (order.sought === reference || order.amountOf(reference) !== undefined)) return false;
    try {
      if (paid.payment.terms.issuedAt > (await this.#askBank())) return true;
      const scope = new Scope(this.#scope.signal).endAfter(PATIENCE_MS);
      await fetchCredit(this.#options.network, paid, scope.signal).finally(scope.end);
      return true;
    } catch {
      return false;
    }
  }

  /** It throws unless the bank has said, now or before, that the account is open. */
  async #askBank(): Promise<number> {
    if (this.#bankSaid) return this.#bankSaid.paidBackUntil;
    const { network, account } = this.#options;
    const scope = new Scope(this.#scope.signal).endAfter(PATIENCE_MS);
    const word = await fetchBankWord(network, account, { fresh: false, signal: scope.signal }).finally(
      scope.end,
    );
    this.#ensureOpen();
    if (!this.#bankSaid) this.#writer.write(word).catch(() => {});
    this.#bankSaid ??= word;
    return this.#bankSaid.paidBackUntil;
  }

  /** Takes in the journal's last entry. */
  #apply(entry: ReceiptEntry, { terms }: Payment): void {
    const [{ id, cameAt }, number] = [entry, this.#takings.length];
    this.#writer.rows.set(`taken ${id}`, String(number));
    this.#takings.push({
      id,
      line: this.#writer.keep(entry),
      mark: markAfter(this.#markAt(number), id),
      // The end of an address is its checksum, which is enough for taking turns.
      payer: terms.payer.slice(-6),
    });
    Object.assign(this.#cursors, entry.cursors);
    this.#requests.handlePayment({ id, terms, cameAt }, number);
  }

  #has(id: Hex): boolean {
    return this.#cancels.has(id) || this.#writer.rows.has(`taken ${id}`);
  }

  #markAt(next: number): string {
    return next === 0 ? START : this.#takings.at(next - 1).mark;
  }

  async #paid({ id, mark, line }: Saved): Promise<Paid> {
    const held = this.#verified.get(id);
    if (held) return held;
    const proof = base64.decode((await this.#writer.recall<SavedProof>(line)).proof);
    const isOfThisRun = Number.parseInt(mark, 10) > this.#inherited;
    return this.#verified.set(
      id,
      isOfThisRun ? readAgain(this.#options.network, id, proof) : await this.#verify(proof),
    );
  }

  async #verify(proof: Uint8Array | string): Promise<Paid> {
    const verdict = await checkProof(this.#options.network, proof);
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
    if (this.#writer.rows.failure) throw this.#writer.rows.failure;
  }
}

/** Lets `JSON.stringify` take an outcome, as shops do to log or serve one. Its bigints become decimal strings. */
function printable(outcome: Outcome): Outcome {
  const text = () =>
    JSON.stringify({ ...outcome }, (_, value) => (typeof value === "bigint" ? String(value) : value));
  return Object.defineProperty(outcome, "toJSON", { value: () => JSON.parse(text()) });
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

const Marked = fixed(16 + 32);

/** The number of the next taking, a dash, and a digest of all before it. */
function markAfter(mark: string, id: Hex): string {
  const [next, digest] = mark.split("-");
  return `${Number(next) + 1}-${platform.sha256(encode(Marked, digest + id)).slice(0, 32)}`;
}
