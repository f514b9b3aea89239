// A wallet: a purse, the journal that it is rebuilt from, and a courier.
//
// Nothing is sent before the journal has it. So after a crash the wallet knows every range that it may have
// claimed, and a retry sends the same bytes.

import { base64 } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { type Journal, Scribe } from "../journal/journal.js";
import { decode, encode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { type Account, accountOf, Payment, paymentId, rangeOf, verifyPayment } from "../protocol/payment.js";
import { type Fate, type Paid, verifyFate } from "../protocol/proof.js";
import { overlap, type Range } from "../protocol/range.js";
import type { SecretKey } from "../protocol/signature.js";
import { fetchAllowance } from "./bank.js";
import { Courier, type CourierOptions } from "./courier.js";
import { call, fromBase64 } from "./http.js";
import { type Bill, type Held, Purse } from "./purse.js";
import { Scope, until } from "./time.js";

export interface WalletOptions extends CourierOptions {
  network: Network;
  key: SecretKey;
  /** The index of the account's bank. */
  bank: number;
  /** The wallet closes it. A key must have one journal only, or its payments will compete. */
  journal: Journal;
  /**
   * How long the first bill after opening waits for the archives to show a payment that the journal lacks, which is
   * the only sign that it is an old copy. It is 250 unless told, and 0 does not ask.
   */
  archivePatienceMs?: number;
}

/** A signal stops the waiting, not the payment: that goes on until the wallet is closed. */
export interface Waiting {
  signal?: AbortSignal;
}

type Entry = { signed: string } | { id: Hex; state: Fate["verdict"]; atMs: number; proof: string };

type Page = { payments: { payment: string }[]; next: string | null };

/** A payment that sits in several bundles takes a place in a page for each. */
const GLIMPSE = "8";
/** Empty pages cost a lying archive nothing. */
const MAX_EMPTY_PAGES = 100;

export class Wallet {
  readonly account: Account;
  readonly #network: Network;
  readonly #purse: Purse;
  readonly #scribe: Scribe<Entry>;
  readonly #courier: Courier;
  readonly #proofs = new Map<Hex, string>();
  readonly #pursuits = new Map<Hex, { fate: Promise<Fate>; scope: Scope }>();
  readonly #archivePatienceMs: number;
  #isBehind: Promise<boolean> | undefined;
  #closed = false;

  private constructor(options: WalletOptions) {
    this.account = accountOf(options.bank, options.key.publicKey);
    this.#network = options.network;
    this.#purse = new Purse(options.network, options.key, this.account);
    this.#scribe = new Scribe(options.journal);
    this.#courier = new Courier(options.network, options);
    this.#archivePatienceMs = options.archivePatienceMs ?? 250;
  }

  /** Reads the journal, and sends nothing. Call `resume` to finish what an earlier run began. */
  static async open(options: WalletOptions): Promise<Wallet> {
    try {
      const wallet = new Wallet(options);
      for (const entry of await wallet.#scribe.read()) wallet.#apply(entry);
      return wallet;
    } catch (error) {
      await options.journal.close();
      throw error;
    }
  }

  /** Every payment that the wallet has signed or learned of, oldest first. */
  get payments(): readonly Readonly<Held>[] {
    return this.#purse.payments;
  }

  /** Asks the bank for the allowance, and returns what is left to spend. */
  async balance({ signal }: Waiting = {}): Promise<bigint> {
    this.#purse.allow(await fetchAllowance(this.#network, this.account, signal));
    return this.#purse.spendable;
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
    ensure(this.#purse.successor(fate.id), "dead", `payment ${fate.id} can never be confirmed`);
    return this.pay(bill, waiting);
  }

  /** Signs and saves a payment without sending it, and returns its id. */
  async prepare(bill: Bill, waiting: Waiting = {}): Promise<Hex> {
    if (bill.reference?.length) await this.#catchUp(waiting);
    const sign = () => this.#hold(this.#purse.pay(Date.now(), bill));
    try {
      return await sign();
    } catch (error) {
      if (!(error instanceof TallylineError && error.code === "insufficient")) throw error;
    }
    await this.balance(waiting);
    return sign();
  }

  /** Sends a saved payment until there is a proof either way, unless the journal has one. */
  async fate(id: Hex, { signal }: Waiting = {}): Promise<Fate> {
    await this.#scribe.saved();
    const proof = this.#proofs.get(id);
    if (proof) return verifyFate(this.#network, id, base64.decode(proof));
    this.#ensureOpen();
    let pursuit = this.#pursuits.get(id);
    if (!pursuit) {
      const scope = new Scope();
      pursuit = { scope, fate: this.#pursue(id, scope.signal).finally(() => this.#pursuits.delete(id)) };
      this.#pursuits.set(id, pursuit);
    }
    return until(pursuit.fate, signal);
  }

  /** Finishes every pending payment. */
  resume(waiting: Waiting = {}): Promise<Fate[]> {
    const pending = this.payments.filter(({ state }) => state === "pending");
    return Promise.all(pending.map(({ id }) => this.fate(id, waiting)));
  }

  /**
   * Races a payment with a cancel, and returns the payment's fate: `dead` if the cancel won, and then the bank
   * refunds it; `confirmed` if it came too late. If the payment was sent, the vote may split and throw `contested`.
   */
  async cancel(id: Hex, waiting: Waiting = {}): Promise<Fate> {
    const cancels = await Promise.all(this.#purse.cancel(Date.now(), id).map((cancel) => this.#hold(cancel)));
    const [fate] = await Promise.all([
      this.fate(id, waiting),
      ...cancels.map((cancel) => this.fate(cancel, waiting)),
    ]);
    return fate;
  }

  /**
   * Learns from every archive what this key has signed, for a wallet whose journal was lost. All of it is pending
   * until `resume`. An archive cannot invent a payment. One that all of them hide shows itself as a rival later.
   */
  async restore({ signal }: Waiting = {}): Promise<void> {
    const { archives } = this.#courier;
    ensure(archives.length > 0, "no_archive", "there is no archive to restore from");
    const attempts = archives.map((archive) => this.#restoreFrom(archive, signal));
    if ((await Promise.allSettled(attempts)).every(({ status }) => status === "rejected")) await attempts[0];
  }

  /** Stops sending. What is pending stays in the journal. */
  async close(): Promise<void> {
    this.#closed = true;
    const pursuits = [...this.#pursuits.values()];
    for (const { scope } of pursuits) scope.end();
    await Promise.allSettled(pursuits.map(({ fate }) => fate));
    await this.#scribe.close();
  }

  async #pursue(id: Hex, signal: AbortSignal): Promise<Fate> {
    const withheld = () => this.#purse.isWithheld(id);
    const fill = (holes: Range[]) => this.#fill(holes, signal);
    const fate = await this.#courier.deliver(this.#purse.get(id).payment, { signal, withheld, fill });
    // A rival that the wallet does not know was signed elsewhere. The next payment must start above it.
    const rivals = fate.verdict === "dead" ? fate.rivals : [];
    if (rivals.some(({ terms }) => !this.#purse.has(paymentId(this.#network, terms)))) {
      this.#isBehind = Promise.resolve(true);
    }
    await Promise.all(rivals.map((rival) => this.#hold(rival)));
    await this.#record({ id, state: fate.verdict, atMs: Date.now(), proof: base64.encode(fate.proof) });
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
  async #catchUp(waiting: Waiting): Promise<void> {
    this.#isBehind ??= this.#glimpse();
    if (!(await this.#isBehind)) return;
    await this.restore(waiting);
    this.#isBehind = Promise.resolve(false);
  }

  /** Whether an archive is quick to show a payment of this account that the purse does not know. */
  async #glimpse(): Promise<boolean> {
    if (this.#archivePatienceMs === 0) return false;
    const scope = new Scope().endAfter(this.#archivePatienceMs);
    const isNews = (payment: Payment) =>
      payment.terms.payer === this.account && !this.#purse.has(verifyPayment(this.#network, payment));
    const asked = this.#courier.archives.map(async (archive) =>
      (await this.#page(archive, { limit: GLIMPSE }, scope.signal)).payments.some(isNews),
    );
    const answers = await Promise.allSettled(asked).finally(scope.end);
    return answers.some((answer) => answer.status === "fulfilled" && answer.value);
  }

  async #page(archive: string, choice: Record<string, string>, signal?: AbortSignal) {
    const query = new URLSearchParams({ direction: "outgoing", ...choice });
    const page: Page = await call(archive, `/v1/accounts/${this.account}/payments?${query}`, { signal });
    const payments = page.payments.map((listed) => decode(Payment, fromBase64(listed.payment)));
    return { payments, next: page.next };
  }

  async #restoreFrom(archive: string, signal?: AbortSignal): Promise<void> {
    const seen = new Set<Hex>();
    for (let cursor: string | null = "", empty = 0; cursor !== null; ) {
      const page = await this.#page(archive, { cursor }, signal);
      const before = seen.size;
      for (const payment of page.payments) {
        seen.add(verifyPayment(this.#network, payment));
        await this.#hold(payment);
      }
      empty = seen.size > before ? 0 : empty + 1;
      ensure(empty < MAX_EMPTY_PAGES, "malformed", `the history at ${archive} does not end`);
      cursor = page.next;
    }
  }

  /** The purse takes the payment before anything is awaited, so no other call can claim its range. */
  async #hold(payment: Payment): Promise<Hex> {
    const id = paymentId(this.#network, payment.terms);
    if (!this.#purse.has(id)) {
      this.#ensureOpen();
      await this.#record({ signed: base64.encode(encode(Payment, payment)) });
    }
    await this.#scribe.saved();
    return id;
  }

  #record(entry: Entry): Promise<void> {
    this.#apply(entry);
    return this.#scribe.write(entry);
  }

  #apply(entry: Entry): void {
    if ("signed" in entry) {
      this.#purse.hold(decode(Payment, base64.decode(entry.signed)));
    } else {
      this.#purse.settle(entry.id, entry.state, entry.atMs);
      this.#proofs.set(entry.id, entry.proof);
    }
  }

  #ensureOpen(): void {
    ensure(!this.#closed, "closed", "the wallet is closed");
  }
}
