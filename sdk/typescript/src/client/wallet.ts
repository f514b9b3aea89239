// A wallet: its state, the journal that it is rebuilt from, and a courier.
//
// Nothing is sent before the journal has it. So after a crash the wallet knows every range that it may have
// claimed, and a retry sends the same bytes.

import { base64 } from "@scure/base";
import { ensure, TallylineError, TimedOut } from "../error.js";
import { type Journal, JournalWriter } from "../journal/journal.js";
import { decode, encode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import {
  type Account,
  accountOf,
  isCancel,
  Payment,
  parseAccount,
  paymentId,
  rangeOf,
} from "../protocol/payment.js";
import { type Fate, type Paid, verifyFate } from "../protocol/proof.js";
import { overlap, type Range } from "../protocol/range.js";
import { parseRequest } from "../protocol/request.js";
import type { SecretKey } from "../protocol/signature.js";
import { fetchAmendments } from "./amendments.js";
import { fetchReceipt, forward, history, noArchive, PATIENCE_MS, type SavedReceipt } from "./archives.js";
import { fetchAllowance, fetchCredit } from "./bank.js";
import { Courier, type CourierOptions } from "./courier.js";
import { type Progress, WorkQueue } from "./queue.js";
import { type Bill, type OutgoingPayment, type Refund, WalletState } from "./state.js";
import { backoffMs, Scope, until, type Waiting } from "./time.js";

export interface WalletOptions extends CourierOptions {
  network: Network;
  key: SecretKey;
  /** The index of the account's bank. */
  bank: number;
  /** The wallet closes it. A key must have one journal only, or its payments will compete. */
  journal: Journal;
  /**
   * How long the first bill after opening waits for each archive to show a payment that the journal lacks, which shows
   * that it is an old copy. If none answers, the bill is paid, and the next asks again. It is 750 unless told, which
   * leaves time to pay within a second, and 0 does not ask.
   */
  archivePatienceMs?: number;
}

type Entry =
  | { signed: string; restored?: true }
  | { id: Hex; state: Fate["verdict"]; atMs: number; proof: string }
  | Progress
  /** From this point of the line on, the journal has not been compared with every archive. `null` once it has. */
  | { unchecked: string | null }
  /** Whether the journal is known to be old, and some archive has yet to say what it lacks. */
  | { behind: boolean };

export class Wallet {
  readonly account: Account;
  readonly #network: Network;
  readonly #state: WalletState;
  readonly #writer: JournalWriter<Entry>;
  readonly #courier: Courier;
  readonly #proofs = new Map<Hex, string>();
  readonly #deliveries = new Map<Hex, { fate: Promise<Fate>; scope: Scope }>();
  readonly #archivePatienceMs: number;
  /** The durable receipts of payments to others, and a queue for each archive that hands them over. */
  readonly #receipts: SavedReceipt[] = [];
  readonly #forwarding: WorkQueue<SavedReceipt>[];
  /** The payments that were signed elsewhere, or before the journal was put back. */
  readonly #restored = new Set<Hex>();
  #isBehind = false;
  #unchecked: bigint | undefined;
  /** How many of the archives have listed the key's payments since the wallet was opened. */
  #heard: "none" | "some" | "all" = "none";
  #checking: Promise<void> | undefined;
  /** Where the first payment that it has signed since it was opened starts. */
  #firstSigned: bigint | undefined;
  /** The question that a bill which is held back has put to the archives, and whether they have had their full time for it. */
  #asking: Promise<void> | undefined;
  #isExhausted = false;
  /** Wakes the bills that are held back, when a payment ends. */
  readonly #heldBack: (() => void)[] = [];
  /** The payments whose ranges are said to be taken. */
  readonly #overlapping = new Set<Hex>();
  #closed = false;

  private constructor(options: WalletOptions) {
    this.account = accountOf(options.bank, options.key.publicKey);
    this.#network = options.network;
    this.#state = new WalletState(options.network, options.key, this.account);
    this.#writer = new JournalWriter(options.journal);
    this.#courier = new Courier(options.network, options);
    this.#archivePatienceMs = options.archivePatienceMs ?? 750;
    const queue = {
      items: this.#receipts,
      save: (note: Progress) => this.#writer.write(note),
      onSetback: options.onSetback,
    };
    this.#forwarding = this.#courier.archives.map(
      (name) => new WorkQueue({ ...queue, name, work: (receipt, signal) => forward(name, receipt, signal) }),
    );
  }

  /** Reads the journal, and sends no payment. Call `resume` to finish what an earlier run began. */
  static async open(options: WalletOptions): Promise<Wallet> {
    try {
      const wallet = new Wallet(options);
      for (const entry of await wallet.#writer.read()) {
        wallet.#apply(entry);
        wallet.#offer(entry);
      }
      for (const queue of wallet.#forwarding) void queue.run(0);
      return wallet;
    } catch (error) {
      await options.journal.close();
      throw error;
    }
  }

  /** Every payment that the wallet has signed or learned of, oldest first. */
  get payments(): readonly Readonly<OutgoingPayment>[] {
    return this.#state.payments;
  }

  /** Asks the bank for the allowance, and returns what is left to spend. */
  async balance({ signal }: Waiting = {}): Promise<bigint> {
    this.#state.allow(await fetchAllowance(this.#network, this.account, signal));
    return this.#state.spendable;
  }

  /**
   * Pays a bill and returns the verified receipt. After any error, calling it again with the same reference is safe.
   * It throws `dead` if a rival or a cancel took the money's range; only then does another call sign anew.
   */
  async pay(bill: Bill, waiting: Waiting = {}): Promise<Paid> {
    const fate = await this.fate(await this.prepare(bill, waiting), waiting);
    if (fate.verdict === "confirmed") return fate;
    // If its rival was news, the journal is old, and the bill may have been paid since.
    if (bill.reference?.length) await this.#catchUp(waiting);
    ensure(this.#state.successor(fate.id), "dead", `payment ${fate.id} can never be confirmed`);
    return this.pay(bill, waiting);
  }

  /** Pays a till's request. It throws `expired` if that has expired, unless the wallet had begun paying it. */
  async payRequest(uri: string, waiting: Waiting = {}): Promise<Paid> {
    return this.pay(parseRequest(this.#network, uri), waiting);
  }

  /**
   * Pays back all or part of a payment to this account, given by its id or its receipt. It throws `not_credited` if
   * the bank does not credit that within 3 s, and `too_much` if its pay-backs would exceed it. It needs every archive to answer, since only
   * that shows the pay-backs which an old journal lacks.
   */
  async refund(payment: Hex | Paid, refund: Refund = {}, waiting: Waiting = {}): Promise<Paid> {
    const [network, { signal }] = [this.#network, waiting];
    const original =
      typeof payment === "string" ? await soon(() => this.#fetch(payment, signal), signal) : payment;
    const isOurs = original.payment.terms.payee === this.account;
    ensure(isOurs, "wrong_payment", `payment ${original.id} was not to this account`);
    this.#state.allow(await soon(() => fetchCredit(network, original, signal), signal));
    if (this.#isBehind) await this.restore({ signal });
    if (this.#heard !== "all") await this.#learn(this.#unchecked ?? this.#state.next, PATIENCE_MS, signal);
    // One that was restored is pending here, though it may have ended long ago.
    const restored = this.#state
      .payBacks(original.id)
      .filter(({ id, state }) => state === "pending" && this.#restored.has(id));
    await Promise.all(restored.map(({ id }) => this.fate(id, waiting)));
    const id = await this.#sign(() =>
      this.#state.payBack(Date.now(), original.id, original.payment.terms, refund),
    );
    const fate = await this.fate(id, waiting);
    ensure(
      fate.verdict === "confirmed",
      "dead",
      `pay-back ${id} can never be confirmed, and may be asked for again`,
    );
    return fate;
  }

  /** Signs and saves a payment without sending it, and returns its id. */
  async prepare(bill: Bill, waiting: Waiting = {}): Promise<Hex> {
    const isNewBill = () => !!bill.reference?.length && !this.#state.paymentFor(bill);
    if (isNewBill() || this.#isBehind) await this.#catchUp(waiting);
    const banks = [parseAccount(this.account).bank, parseAccount(bill.payee).bank] as const;
    if (this.#network.refusal(...banks)) await fetchAmendments(this.#network, [...banks], waiting.signal);
    const sign = async () => {
      for (let ahead = this.#ahead(); ahead && isNewBill(); ahead = this.#ahead()) {
        await until(this.#turn(ahead), waiting.signal);
      }
      return this.#sign(() => this.#state.pay(Date.now(), bill));
    };
    try {
      return await sign();
    } catch (error) {
      if (!(error instanceof TallylineError && error.code === "insufficient")) throw error;
    }
    await this.balance(waiting);
    return sign();
  }

  /** Sends a saved payment until there is a proof either way, unless the journal has one. A signal that times out throws `TimedOut`. */
  async fate(id: Hex, { signal }: Waiting = {}): Promise<Fate> {
    await this.#writer.saved();
    const proof = this.#proofs.get(id);
    if (proof) return verifyFate(this.#network, id, base64.decode(proof));
    this.#ensureOpen();
    let delivery = this.#deliveries.get(id);
    if (!delivery) {
      const scope = new Scope();
      delivery = { scope, fate: this.#deliver(id, scope.signal).finally(() => this.#deliveries.delete(id)) };
      this.#deliveries.set(id, delivery);
    }
    return until(delivery.fate, signal).catch((error) => {
      throw error === signal?.reason && error?.name === "TimeoutError" ? new TimedOut(id) : error;
    });
  }

  /** Finishes every pending payment. */
  resume(waiting: Waiting = {}): Promise<Fate[]> {
    const pending = this.payments.filter(({ state }) => state === "pending");
    return Promise.all(pending.map(({ id }) => this.fate(id, waiting)));
  }

  /**
   * Races a payment with a cancel, and returns the payment's fate: `dead` if the cancel won, and then the bank
   * releases it; `confirmed` if it came too late. If the payment was sent, the vote may split and throw `contested`.
   */
  async cancel(id: Hex, waiting: Waiting = {}): Promise<Fate> {
    const cancels = await Promise.all(
      this.#state.cancel(Date.now(), id).map((cancel) => this.#hold(cancel, false)),
    );
    const [fate] = await Promise.all([
      this.fate(id, waiting),
      ...cancels.map((cancel) => this.fate(cancel, waiting)),
    ]);
    return fate;
  }

  /**
   * Learns from every archive what this key has signed, for a wallet whose journal was lost. All of it is pending
   * until `resume`. An archive cannot invent a payment, but can hide one. So the wallet signs no new payment until all
   * of them have answered, and throws `no_archive` meanwhile.
   */
  restore({ signal }: Waiting = {}): Promise<void> {
    if (!this.#isBehind && this.#courier.archives.length > 0) this.#note({ behind: true });
    return this.#learn(0n, PATIENCE_MS, signal);
  }

  /** Stops sending. What is pending stays in the journal. */
  async close(): Promise<void> {
    this.#closed = true;
    const deliveries = [...this.#deliveries.values()];
    for (const { scope } of deliveries) scope.end();
    await Promise.allSettled(deliveries.map(({ fate }) => fate));
    await Promise.all(this.#forwarding.map((queue) => queue.close()));
    await this.#writer.close();
  }

  async #fetch(id: Hex, signal?: AbortSignal): Promise<Paid> {
    const paid = await fetchReceipt(this.#network, this.#courier.archives, id, signal);
    ensure(paid, "unknown_payment", `no archive has a receipt for payment ${id}`);
    return paid;
  }

  async #deliver(id: Hex, signal: AbortSignal): Promise<Fate> {
    const withheld = () => this.#state.isWithheld(id);
    const fill = (holes: Range[]) => this.#fill(holes, signal);
    const onOverlap = () => this.#overlapping.add(id);
    const fate = await this.#courier.deliver(this.#state.get(id).payment, {
      signal,
      withheld,
      fill,
      onOverlap,
    });
    // A rival that the wallet does not know was signed elsewhere. The next payment must start above it.
    const rivals = fate.verdict === "dead" ? fate.rivals : [];
    if (rivals.some(({ terms }) => !this.#state.has(paymentId(this.#network, terms)))) {
      this.#note({ behind: true });
    }
    await Promise.all(rivals.map((rival) => this.#hold(rival, true)));
    const entry = { id, state: fate.verdict, atMs: Date.now(), proof: base64.encode(fate.proof) };
    await this.#record(entry);
    this.#offer(entry);
    for (const wake of this.#heldBack.splice(0)) wake();
    for (const queue of this.#forwarding) void queue.run();
    return fate;
  }

  async #fill(holes: Range[], signal: AbortSignal): Promise<void> {
    // Pending ones are being sent already, or are not meant to be.
    for (const { payment, state } of this.payments) {
      const missed = state === "confirmed" && holes.some((hole) => overlap(hole, rangeOf(payment.terms)));
      if (missed && !signal.aborted) await this.#courier.repeat(payment, signal);
    }
  }

  /** An old copy of the journal would pay a bill again. Once that is suspected, no bill is signed until it is restored. */
  async #catchUp({ signal }: Waiting): Promise<void> {
    if (this.#heard === "none" && !this.#isBehind && this.#archivePatienceMs > 0) {
      // The wallet goes on paying when no archive answers.
      this.#checking ??= this.#learn(this.#unchecked ?? this.#state.next, this.#archivePatienceMs)
        .catch(() => {})
        .finally(() => {
          this.#checking = undefined;
        });
      await until(this.#checking, signal);
    }
    if (this.#isBehind) await this.restore({ signal });
  }

  /**
   * An old journal's first payment takes a range that has been spent since, and dies. A bill that went ahead of it could
   * land beyond all that was spent, and confirm. So none does, until the archives have answered or had their full time.
   */
  #ahead(): Hex | undefined {
    const isAsking = this.#archivePatienceMs > 0 && this.#courier.archives.length > 0;
    const [from, to] = [this.#unchecked, this.#firstSigned ?? this.#state.next];
    if (!isAsking || from === undefined || this.#isExhausted) return undefined;
    return this.payments.find(
      ({ state, payment: { terms } }) => state === "pending" && from <= terms.offset && terms.offset <= to,
    )?.id;
  }

  /** It throws if no archive answers, and validators say that the range of the payment `ahead` is taken. */
  async #turn(ahead: Hex): Promise<void> {
    this.#asking ??= soon(() => this.#learn(this.#unchecked ?? this.#state.next, PATIENCE_MS))
      .catch((error) => {
        if (this.#heard === "none" && this.#overlapping.has(ahead)) throw error;
        this.#isExhausted = true;
      })
      .finally(() => {
        this.#asking = undefined;
      });
    await Promise.race([this.#asking, new Promise<void>((wake) => this.#heldBack.push(wake))]);
  }

  /**
   * Takes on the key's payments that end above `from`. It waits for every archive, since one that is quick may be
   * behind, or lie, and throws unless all answer.
   */
  async #learn(from: bigint, patienceMs: number, signal?: AbortSignal): Promise<void> {
    const { archives } = this.#courier;
    ensure(archives.length > 0, "no_archive", "there is no archive to restore from");
    const [asked, found] = [
      { network: this.#network, of: { payer: this.account }, patienceMs, signal },
      new Map<Hex, Payment>(),
    ];
    const attempts = archives.map(async (archive) => {
      for await (const [id, payment] of history(archive, asked)) {
        found.set(id, payment);
        if (rangeOf(payment.terms).end <= from) break;
      }
    });
    const answered = (await Promise.allSettled(attempts)).filter(
      ({ status }) => status === "fulfilled",
    ).length;
    const isEnough = answered > 0 && from <= (this.#isBehind ? 0n : (this.#unchecked ?? this.#state.next));
    const news = [...found].filter(([id]) => !this.#state.has(id));
    // In this order, a crash after any entry leaves a wallet that asks again.
    if (news.length > 0 && !this.#isBehind) this.#note({ behind: true });
    const saved = Promise.all(news.reverse().map(([, payment]) => this.#hold(payment, true)));
    if (isEnough) {
      this.#heard = answered === archives.length ? "all" : "some";
      const unchecked = this.#heard === "all" ? undefined : from;
      if (unchecked !== this.#unchecked) this.#note({ unchecked: unchecked?.toString() ?? null });
      if (this.#isBehind && this.#heard === "all") this.#note({ behind: false });
    }
    await saved;
    signal?.throwIfAborted();
    if (answered < archives.length) throw noArchive();
  }

  #sign(decide: () => Payment): Promise<Hex> {
    const [next, payment] = [this.#state.next, decide()];
    // It may have learned that it is behind while the caller waited for something else.
    if (this.#isBehind && payment.terms.offset >= next) {
      throw new TallylineError(
        "needs_restore",
        "this key has made payments that the wallet lacks; try again",
        true,
      );
    }
    if (this.#heard !== "all" && this.#unchecked === undefined && payment.terms.offset >= next) {
      this.#note({ unchecked: String(next) });
    }
    if (payment.terms.offset >= next) this.#firstSigned ??= next;
    return this.#hold(payment, false);
  }

  /** The state takes the payment before anything is awaited, so no other call can claim its range. */
  async #hold(payment: Payment, restored: boolean): Promise<Hex> {
    const id = paymentId(this.#network, payment.terms);
    if (!this.#state.has(id)) {
      this.#ensureOpen();
      await this.#record({ signed: base64.encode(encode(Payment, payment)), ...(restored && { restored }) });
    }
    await this.#writer.saved();
    return id;
  }

  #record(entry: Entry): Promise<void> {
    this.#apply(entry);
    return this.#writer.write(entry);
  }

  /** Records an entry that nothing waits for. If it cannot be saved, nor can the next that something does wait for. */
  #note(entry: Entry): void {
    this.#record(entry).catch(() => {});
  }

  #apply(entry: Entry): void {
    if ("signed" in entry) {
      const id = this.#state.hold(decode(Payment, base64.decode(entry.signed)));
      if (entry.restored) this.#restored.add(id);
    } else if ("state" in entry) {
      this.#state.settle(entry.id, entry.state, entry.atMs);
      this.#proofs.set(entry.id, entry.proof);
    } else if ("unchecked" in entry) {
      this.#unchecked = entry.unchecked === null ? undefined : BigInt(entry.unchecked);
    } else if ("behind" in entry) {
      this.#isBehind = entry.behind;
    }
  }

  /** Tells the queues of an entry that is durable. */
  #offer(entry: Entry): void {
    const isReceipt = "state" in entry && entry.state === "confirmed";
    if ("queue" in entry) for (const queue of this.#forwarding) queue.apply(entry);
    else if (isReceipt && !isCancel(this.#state.get(entry.id).payment.terms)) this.#receipts.push(entry);
  }

  #ensureOpen(): void {
    ensure(!this.#closed, "closed", "the wallet is closed");
  }
}

/** Archives and banks hear of a payment a moment after its payee may have. */
async function soon<T>(ask: () => Promise<T>, signal?: AbortSignal): Promise<T> {
  for (let [failures, deadline] = [0, performance.now() + PATIENCE_MS]; ; failures++) {
    try {
      return await ask();
    } catch (error) {
      const isEarly =
        error instanceof TallylineError &&
        ["unknown_payment", "no_archive", "not_credited"].includes(error.code);
      if (!isEarly || performance.now() > deadline) throw error;
    }
    await until(new Promise((resolve) => setTimeout(resolve, backoffMs(failures))), signal);
  }
}
