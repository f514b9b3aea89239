// A wallet, as its callers see it. `payer.ts` decides, `driver.ts` does the I/O, and `store.ts` has the journal.

import { fetchAmendments } from "../client/amendments.js";
import { fetchReceipt, GLANCE_MS, haveSkipped, noArchive, PATIENCE_MS } from "../client/archives.js";
import { fetchCredit } from "../client/bank.js";
import { fetchPayBacks, type PayBacks, returnedBy } from "../client/search.js";
import { backoffMs, pause, Scope, until, type Waiting } from "../client/time.js";
import { type BankRefusal, Closed, Died, ensure, TallylineError, TimedOut, Unknown } from "../error.js";
import { type Account, accountOf, parseAccount, parseAddress } from "../protocol/account.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { applicantOf } from "../protocol/pass.js";
import { parseId } from "../protocol/pasted.js";
import { AUTOMATIC } from "../protocol/payback.js";
import type { Fate, Paid } from "../protocol/proof.js";
import { greatest, total } from "../protocol/range.js";
import { parseRequest, requestSecretOf } from "../protocol/request.js";
import { type Bill, BillTask, LEAST_LIFETIME, Resembles } from "./bills.js";
import { Driver, type DriverOptions, now } from "./driver.js";
import type { OutgoingPayment } from "./outgoing.js";
import type { Task } from "./payer.js";
import { type Refund, RefundTask } from "./refunds.js";
import { Repeats } from "./repeats.js";
import { conclude, notSignedIfLate, unknownIfUnsaved } from "./standing.js";
import { bankBehind, historyLost, NotSigned, type Wait } from "./wait.js";

export interface WalletOptions extends DriverOptions {
  /** The index of the account's bank, if the account is the key's own. */
  bank?: number;
  /** Or else the account, whose bank has made `key` its signer in place of an earlier key. */
  account?: Account;
}

/** For a till that has the wallet, and asks the bank itself before it opens a request. */
export const requestSecrets = new WeakMap<Wallet, Hex>();
/** For such a till too: the wallets whose key is another than their account's first. */
export const laterKeys = new WeakSet<Wallet>();
/** For such a till too: has a cancel with this reference confirmed, for the account's other tills to find. */
export const noteWriters = new WeakMap<
  Wallet,
  (reference: Uint8Array, signal: AbortSignal) => Promise<void>
>();

export class Wallet {
  readonly account: Account;
  readonly #network: Network;
  readonly #driver: Driver;
  readonly #warrant: () => Hex;
  /** The payments with no reference that callers have been given in this turn of the event loop. */
  readonly #told: Hex[] = [];
  /** Those, and the earlier ones that the journal has yet to save as heard. */
  readonly #unsaved = new Set<Hex>();
  readonly #repeats: Repeats;
  #closing: Promise<void> | undefined;

  private constructor(options: WalletOptions) {
    const { account, bank = -1, key } = options;
    this.account = account === undefined ? accountOf(bank, key.publicKey) : parseAddress(account);
    this.#network = options.network;
    this.#warrant = () => applicantOf(this.account, key).warrant;
    this.#driver = new Driver(options, this.account);
    this.#repeats = new Repeats(this.account, () => this.#driver.archives, this.#driver.store.passes);
    requestSecrets.set(this, requestSecretOf(options.key));
    if (parseAccount(this.account).key !== key.publicKey) laterKeys.add(this);
    noteWriters.set(this, (reference, signal) => this.#signing(() => this.#putInLog(reference, signal)));
  }

  /** Reads the journal, and sends no payment. Call `resume` to finish what an earlier run began. */
  static async open(options: WalletOptions): Promise<Wallet> {
    try {
      const wallet = new Wallet(options);
      const { store, payer, ledger } = wallet.#driver;
      await store.load(() => payer.handleDoubt());
      // The journal may have been written with an earlier key of the account, which has then paid what this one must know.
      if (ledger.allowance && !payer.isSignerOf(ledger.allowance)) ledger.allowance = undefined;
      if (!ledger.allowance && laterKeys.has(wallet)) payer.handleDoubt();
      const heard = await options.journal.noteAtExit?.(() => [...wallet.#unsaved].join(" "));
      for (const id of heard?.split(" ") ?? []) wallet.#tell(id);
      wallet.#noteHeard();
      payer.handleRestart();
      return wallet;
    } catch (error) {
      await options.journal.close();
      throw error;
    }
  }

  /** Every payment that the wallet has signed or learned of, oldest first. */
  get payments(): readonly Readonly<OutgoingPayment>[] {
    return this.#driver.ledger.payments;
  }

  /** Whether the wallet has had a sign that `payments` lacks some, and no archive has listed them since. */
  get isBehind(): boolean {
    return this.#driver.ledger.isBehind || this.#driver.ledger.old.isShort;
  }

  /** What a new bill would have to wait for, if anything. */
  get wait(): Wait | undefined {
    return this.#driver.payer.wait(now());
  }

  /**
   * Set while the balance may be too low, because at the last `balance` or refusal the bank said that it may lack money which came by this time.
   */
  get horizon(): bigint | undefined {
    return this.#driver.payer.horizon;
  }

  /** Call it when the payer opens the screen for paying, so that `pay` finds a connection open. It never throws. */
  connect({ signal }: Waiting = {}): Promise<void> {
    return this.#driver.connect(signal);
  }

  /**
   * What is left to spend. It signs nothing. Any journal may be an old copy, or one of several devices', so it throws
   * `no_archive` unless a majority of the archives say what the account has paid. While the bank may lack some of the account's
   * money, it throws `catching_up`, whose `members.atLeast` is what can be spent meanwhile.
   */
  balance(waiting: Waiting = {}): Promise<bigint> {
    return soon(
      async () => {
        const atLeast = await this.#refresh(waiting);
        const [{ horizon }, { archives }] = [this.#driver.payer, this.#driver];
        if (horizon === undefined) return atLeast;
        // What a skip gave up is credited only if someone posts its receipt, so there is nothing to wait for.
        if (await haveSkipped(archives, horizon, waiting.signal)) return atLeast;
        throw bankBehind(this.#network, atLeast);
      },
      waiting.signal,
      ["catching_up"],
    );
  }

  async #refresh({ signal }: Waiting): Promise<bigint> {
    const [driver, { ledger, payer }] = [this.#driver, this.#driver];
    driver.ensureOpen();
    await this.#learnOfAmendments(this.account, signal);
    await driver.askBank({ fresh: true, signal });
    // Money that comes in later may follow a payment that the archives did not show, and would give a balance that the account never had.
    const { paidIn } = payer;
    if (!(await until(driver.look(), signal))) throw driver.isHistoryLost ? historyLost() : noArchive();
    // Wait for the payments that are past their deadlines. They are about to end, and may well leave their money in the account.
    const { time } = payer.corrected(now());
    const isEnding = ({ id, payment }: OutgoingPayment) =>
      ledger.adopted.has(id) ||
      ledger.calledOff.has(id) ||
      (!ledger.held.has(id) && payment.terms.deadline < time);
    const ending = [...ledger.transfers].filter(isEnding);
    const patience = new Scope(signal).endAfter(
      ending.some(({ id }) => ledger.calledOff.has(id)) ? driver.patienceMs : PATIENCE_MS,
    );
    await until(Promise.all(ending.map(({ id }) => driver.fate(id))), patience.signal)
      .catch(() => signal?.throwIfAborted())
      .finally(patience.end);
    await driver.store.saved();
    return greatest(0n, payer.balance - greatest(0n, payer.paidIn - paidIn));
  }

  /**
   * Pays a bill and returns the verified receipt. After any error, the same call again is safe. If the payment dies, the bill
   * is signed again, unless it was cancelled or its time is up: then this throws `dead`, with the proof. A bill that was
   * paid before throws `returned` if all of that payment has been paid back.
   */
  async pay(bill: Bill, waiting: Waiting = {}): Promise<Paid> {
    const task = this.#taskFor(bill, false);
    const paid = await this.#complete(task, () => this.#checkBill(task, waiting), waiting);
    if (task.repeats(paid.id)) await this.#ensureKept(task, paid.id, waiting.signal);
    return paid;
  }

  /** Pays a till's request. It throws `expired` if that has under 5 s left, unless the wallet had begun paying it. */
  async payRequest(uri: string, waiting: Waiting = {}): Promise<Paid> {
    return this.pay(parseRequest(this.#network, uri), waiting);
  }

  /**
   * Pays back all or part of a payment to this account, given by its id or its receipt. It throws `not_credited` if
   * the bank does not credit that within 3 s, `too_much` if its pay-backs would exceed it, and `suspended` as `pay` does.
   * With no `number`, it throws `repeated` for an amount that has been refunded already.
   */
  async refund(payment: Hex | Paid, refund: Refund = {}, waiting: Waiting = {}): Promise<Paid> {
    const [network, driver, { signal }] = [this.#network, this.#driver, waiting];
    const original =
      typeof payment === "string"
        ? await soon(() => this.#fetch(parseId(payment), signal), signal).catch((error) => {
            // Without the original, nothing can be said of its refunds.
            const isUnanswered = error?.code === "no_archive" || notSignedIfLate(error, signal) !== error;
            throw isUnanswered ? new Unknown(noArchive()) : error;
          })
        : payment;
    const {
      id,
      payment: { terms },
    } = original;
    ensure(terms.payee === this.account, "wrong_payment", `payment ${id} was not to this account`);
    const task = new RefundTask(network, driver.ledger, { id, terms }, refund);
    // Whoever is told to use another number must not have paid under this one.
    const isAllowed = refund.number !== AUTOMATIC || refund.isTurnedDown || task.earlier();
    ensure(isAllowed, "malformed", "a refund's `number` counts from 1, since 0 turns the sale down");
    try {
      // Whoever signed the same refund before had seen the credit.
      if (!task.earlier()?.isSame) await this.#awaitCredit(original, signal);
    } catch (error) {
      return this.#complete(task, () => Promise.reject(error), waiting);
    }
    const check = async () => {
      await this.#learnOfAmendments(terms.payer, signal);
      // An old journal would take a refund that has long ended for an unfinished one.
      if (refund.number === undefined) await until(driver.readHistory(GLANCE_MS), signal);
    };
    return this.#complete(task, check, waiting);
  }

  /** How much of one of this wallet's payments its payee has paid back. It is null if too few archives can show that. */
  async returned(payment: Hex, { signal }: Waiting = {}): Promise<bigint | null> {
    const {
      id,
      payment: { terms },
    } = this.#driver.ledger.get(parseId(payment));
    const found: PayBacks = new Map();
    const { archives } = this.#driver;
    const isAll = await this.#driver.store.passes.showFor(signal, (signal) =>
      fetchPayBacks(this.#network, archives, { id, terms }, found, PATIENCE_MS, signal),
    );
    return isAll ? returnedBy(found) : null;
  }

  /** The confirmed pay-backs of a payment to this account that the wallet knows of. */
  payBacksOf(id: Hex): readonly Readonly<OutgoingPayment>[] {
    return this.#driver.ledger.about(parseId(id)).filter(({ state }) => state === "confirmed");
  }

  /**
   * What a terminal needs to open this account's requests. It can spend nothing. It is given only if the bank has opened the
   * account, since the bank would otherwise pay everything back.
   */
  async requestSecret({ signal }: Waiting = {}): Promise<Hex> {
    await this.#learnOfAmendments(this.account, signal);
    await this.#driver.askBank({ fresh: false, signal });
    return requestSecrets.get(this) as Hex;
  }

  /** What a terminal needs beside the request secret, to read the account's payments on a closed network. */
  warrant(): Hex {
    return this.#warrant();
  }

  /** Signs and saves a payment without sending it, and returns its id. Later bills wait for its end, so follow it with `fate` or `cancel`. */
  async prepare(bill: Bill, waiting: Waiting = {}): Promise<Hex> {
    const task = this.#taskFor(bill, true);
    return this.#running(task, async () => {
      const [driver, sinceMs] = [this.#driver, performance.now()];
      const id = await this.#checkBill(task, waiting)
        .then(() => this.#sign(task, waiting))
        .catch((error) => conclude(driver, task, error, sinceMs, waiting.signal));
      if (task.repeats(id)) await this.#ensureKept(task, id, waiting.signal);
      await this.#handOver(id);
      return id;
    });
  }

  /**
   * Sends a saved payment until there is a proof either way, unless the journal has one. It never signs the bill again. A signal that
   * times out throws `TimedOut`. For a cancel it may throw `released`.
   */
  async fate(payment: Hex, waiting: Waiting = {}): Promise<Fate> {
    const id = parseId(payment);
    return this.#answerWith(id, () => this.#send(id, waiting));
  }

  /** Finishes every pending payment. The call that began one can still be repeated, and pays nothing more. */
  async resume(waiting: Waiting = {}): Promise<Fate[]> {
    const { transfers, orphaned, cutShort } = this.#driver.ledger;
    const fates = await Promise.all([...transfers].map(({ id }) => this.#send(id, waiting)));
    for (const { id } of fates) if (orphaned.delete(id)) cutShort.add(id);
    return fates;
  }

  /** Races a payment with a cancel, and returns the payment's fate: `dead` if the cancel won, or `confirmed` if it came too late. */
  async cancel(payment: Hex, waiting: Waiting = {}): Promise<Fate> {
    const [id, driver] = [parseId(payment), this.#driver];
    return this.#answerWith(id, () => {
      driver.ensureOpen();
      driver.payer.callOff(id, "owner");
      driver.payer.sweep(now(), false);
      return this.#follow(id, waiting);
    });
  }

  /** For a journal that was lost, or may be an old copy. It takes on all that the archives have of the account, and then reclaims. */
  async restore(waiting: Waiting = {}): Promise<void> {
    const driver = this.#driver;
    ensure(driver.archives.length > 0, "no_archive", "there is no archive to restore from");
    driver.ensureOpen();
    driver.payer.handleDoubt();
    await this.#refresh(waiting);
    await this.reclaim(waiting);
  }

  /**
   * Sees every earlier payment to its end, cancels what dead ones left behind, and waits for the bank to give that back. The
   * next bill would do the same.
   */
  async reclaim({ signal }: Waiting = {}): Promise<void> {
    const [driver, { payer, ledger }] = [this.#driver, this.#driver];
    await this.#learnOfAmendments(this.account, signal);
    await driver.askBank({ fresh: false, signal });
    await this.#signing(() => driver.clear(() => payer.wait(now()), true, signal));
    // Wait only for what is released by now, or a wallet that keeps cancelling would wait for ever.
    const released = total(ledger.released);
    await driver.clear(
      () => (payer.unreturned(released) > 0n ? { for: "release" } : undefined),
      false,
      signal,
    );
  }

  /** Stops sending, and offers the archives the proofs that they are owed. What is pending stays in the journal. */
  close(): Promise<void> {
    this.#noteHeard();
    this.#closing ??= this.#driver.close();
    return this.#closing;
  }

  async #putInLog(reference: Uint8Array, signal: AbortSignal): Promise<void> {
    const [driver, { payer, ledger }] = [this.#driver, this.#driver];
    if (!ledger.allowance) await driver.askBank({ fresh: false, signal });
    const unlessLost = (error: TallylineError) => {
      if (error.code !== "released") throw error;
      return undefined;
    };
    for (;;) {
      await driver.clear(() => payer.wait(now()), true, signal);
      const id = payer.signNote(now(), reference);
      if (id && (await until(driver.fate(id).catch(unlessLost), signal))?.verdict === "confirmed") return;
    }
  }

  async #awaitCredit(original: Paid, signal?: AbortSignal): Promise<void> {
    const driver = this.#driver;
    const allowance = await driver.store.passes.showFor(signal, (signal) =>
      soon(() => fetchCredit(this.#network, original, signal), signal),
    );
    if (!driver.ledger.allowance) await driver.askBank({ fresh: false, signal });
    driver.payer.allow(allowance);
  }

  #taskFor(bill: Bill, isHeld: boolean): BillTask {
    const { payer, ledger } = this.#driver;
    return new BillTask(ledger, this.account, bill, payer.corrected(now()), isHeld);
  }

  async #checkBill(task: BillTask, { signal }: Waiting): Promise<void> {
    const [driver, { payer, ledger }] = [this.#driver, this.#driver];
    await this.#learnOfAmendments(task.payee, signal);
    // Check the history and the clock before calling the bill expired. An old journal would say that nothing was paid, and a fast
    // clock that the time is up.
    if (payer.corrected(now()).time + LEAST_LIFETIME > task.expiresAt) {
      const opening = ledger.allowance ?? driver.askBank({ fresh: false, signal }).catch(() => {});
      await until(Promise.all([driver.readHistory(GLANCE_MS), driver.checkClock(), opening]), signal);
    }
  }

  /** Every answer to a repeated bill passes through here. It throws if the bill's final payment has gone back, or may have. */
  async #ensureKept(task: BillTask, id: Hex, signal?: AbortSignal): Promise<void> {
    const [driver, endMs] = [this.#driver, performance.now() + this.#driver.patienceMs];
    // Whoever repeats a bill may have heard from its payee that the money has not come.
    driver.store.handIn();
    const doubt = () => {
      const cause = "too few archives have shown whether that payment has been paid back";
      return new Unknown(new TallylineError("no_archive", cause, true), id, driver.store.passes.isShutOut);
    };
    const hasGoneBack = async ({ id, state, payment }: OutgoingPayment) => {
      if (state !== "confirmed") return false;
      // Archives that have just started cannot say yet, so they are asked for as long as a bill waits for anything else.
      for (let failures = 0; ; await pause(backoffMs(failures++), signal ?? new AbortController().signal)) {
        const returned = await this.#repeats
          .returned(id, payment.terms.issuedAt, () => this.returned(id, { signal }), signal)
          .catch((error) => (notSignedIfLate(error, signal) === error ? Promise.reject(error) : null));
        if (returned !== null) return returned >= payment.terms.amount;
        if (performance.now() > endMs || signal?.aborted || driver.store.passes.isShutOut) throw doubt();
        driver.ensureOpen();
      }
    };
    if (!(await hasGoneBack(driver.ledger.get(id)))) return;
    // Whoever hears that a bill went back may pay it anew, so no other device must have done that already.
    const basis = await driver.glance(performance.now(), signal);
    for (const other of task.payments) {
      const isGone = other.id === id || (await hasGoneBack(other));
      ensure(isGone, "reference_taken", `payment ${other.id} is for the same bill, but another amount`);
    }
    if (!basis) throw doubt();
    const message = `payment ${id} for this bill was paid back in full, so the payee does not have the money. Nothing more was paid; if the bill is still due, give it a new reference`;
    throw new TallylineError("returned", message, false, { id });
  }

  #complete(task: Task, check: () => Promise<void>, waiting: Waiting): Promise<Paid> {
    const [driver, sinceMs] = [this.#driver, performance.now()];
    const orElse = async (error: unknown) =>
      (await driver.fate(await conclude(driver, task, error, sinceMs, waiting.signal))) as Paid;
    return this.#running(task, () =>
      check()
        .then(() => this.#insist(task, waiting))
        .catch(orElse),
    );
  }

  /** Signs a task, and again after each death, until it has a receipt. */
  async #insist(task: Task, waiting: Waiting): Promise<Paid> {
    const { ledger, patienceMs } = this.#driver;
    let id = await this.#sign(task, waiting);
    for (let [first, firstSentMs, giveUpMs] = [id, performance.now(), Infinity]; ; ) {
      const fate = await this.#send(id, waiting, firstSentMs);
      await this.#handOver(id);
      if (fate.verdict === "confirmed") return fate;
      // The first death starts no clock, since a history of any length may have to be read after it.
      if (id !== first) giveUpMs = Math.min(giveUpMs, performance.now() + patienceMs);
      if (ledger.calledOff.get(id) === "owner" || performance.now() > giveUpMs)
        throw new Died(id, fate.proof);
      id = await this.#sign(task, waiting).catch((error) => {
        // Patience can also run out between two tries, and that is the same ending.
        const keptDying = error instanceof NotSigned && giveUpMs < Infinity && !waiting.signal?.aborted;
        throw keptDying || error?.code === "expired" ? new Died(fate.id, fate.proof) : error;
      });
    }
  }

  async #sign(task: Task, { signal }: Waiting): Promise<Hex> {
    try {
      return await this.#driver.sign(task, signal);
    } catch (error) {
      if (!(error instanceof Resembles && task instanceof BillTask)) throw error;
      for (const id of error.payments) {
        const { amount } = this.#driver.ledger.get(id).payment.terms;
        const returned = await this.returned(id, { signal });
        if (returned === null) throw noArchive();
        if (returned < amount) throw error;
        task.returned.add(id);
      }
      return this.#sign(task, { signal });
    }
  }

  async #send(id: Hex, waiting: Waiting, firstSentMs?: number): Promise<Fate> {
    const driver = this.#driver;
    if (driver.ledger.held.has(id)) {
      driver.ensureOpen();
      waiting.signal?.throwIfAborted();
      driver.payer.record({ sent: id });
    }
    return this.#follow(id, waiting, firstSentMs);
  }

  /**
   * Why a gateway last said that validators refuse a pending payment, such as `over_limit`. That is no proof: the payment may still
   * be confirmed, or have been already.
   */
  refusal(id: Hex): BankRefusal | undefined {
    return this.#driver.refusalOf(id);
  }

  async #follow(id: Hex, { signal }: Waiting, firstSentMs?: number): Promise<Fate> {
    const { payer, ledger } = this.#driver;
    const wasPending = ledger.get(id).state === "pending";
    try {
      return await this.#signing(() => until(this.#driver.fate(id, firstSentMs), signal));
    } catch (error) {
      const refusal = this.refusal(id);
      if (wasPending) payer.setAbandoned(id, true);
      if (error instanceof TallylineError && error.code === "closed") throw new Closed(id);
      throw error === signal?.reason && signal?.reason?.name === "TimeoutError"
        ? new TimedOut(id, refusal)
        : error;
    }
  }

  /**
   * The last step before a caller is given a payment, after which an equal bill is a new one. It takes no signal, since a call
   * that failed from here on could not be repeated safely.
   */
  async #handOver(id: Hex): Promise<void> {
    const { payer, ledger, store } = this.#driver;
    if (ledger.abandoned.has(id)) {
      payer.record({ unheard: [id], is: true });
      payer.setAbandoned(id, false);
      await store.saved();
    }
    ledger.orphaned.delete(id);
    ledger.cutShort.delete(id);
    this.#tell(id);
  }

  /** The journal says that the caller has heard only once the caller has had its turn. */
  #tell(id: Hex): void {
    if (!this.#driver.ledger.unheard.has(id)) return;
    this.#unsaved.add(id);
    if (this.#told.push(id) === 1) setTimeout(() => this.#noteHeard());
  }

  #noteHeard(): void {
    const [{ payer, store }, heard] = [this.#driver, this.#told.splice(0)];
    if (heard.length === 0) return;
    payer.record({ unheard: heard, is: false });
    const forget = () => {
      for (const id of heard) this.#unsaved.delete(id);
    };
    // A failure to save has already stopped the wallet.
    store.saved().then(forget, () => {});
  }

  /**
   * Gives a caller the end of the payment that it named. A prepared payment is this call's own, so no equal bill takes it over
   * meanwhile. Any other it only watches, and leaves to the repeat of the call that began it.
   */
  #answerWith(id: Hex, end: () => Promise<Fate>): Promise<Fate> {
    const [{ held, takenOver }, call] = [this.#driver.ledger, { id }];
    if (held.has(id)) takenOver.set(call, id);
    return this.#running(call, async () => {
      const fate = await end();
      await this.#handOver(id);
      return fate;
    });
  }

  /** However a call ends, a payment that it took over and was not handed is left for the next repeat. */
  async #running<T>(call: Task | { id: Hex }, work: () => Promise<T>): Promise<T> {
    const { takenOver } = this.#driver.ledger;
    try {
      return await this.#signing(work);
    } catch (error) {
      const payment = () =>
        "earlier" in call ? (takenOver.get(call) ?? call.earlier()?.outgoing.id) : call.id;
      throw unknownIfUnsaved(this.#driver, error, payment);
    } finally {
      takenOver.delete(call);
    }
  }

  /** Lets the wallet sign cancels for as long as `work` takes. */
  async #signing<T>(work: () => Promise<T>): Promise<T> {
    this.#driver.signers++;
    this.#driver.wake();
    return work().finally(() => this.#driver.signers--);
  }

  async #fetch(id: Hex, signal?: AbortSignal): Promise<Paid> {
    const paid = await this.#driver.store.passes.showFor(signal, (signal) =>
      fetchReceipt(this.#network, this.#driver.archives, id, signal),
    );
    ensure(paid, "unknown_payment", `no archive has a receipt for payment ${id}`);
    return paid;
  }

  /** The archives are asked only before saying no. */
  async #learnOfAmendments(payee: Account, signal?: AbortSignal): Promise<void> {
    const banks = [parseAccount(this.account).bank, parseAccount(payee).bank] as const;
    const clears = () => !this.#network.refusal(...banks);
    if (!clears()) await fetchAmendments(this.#network, [...banks], signal, clears, this.#driver.archives);
    this.#driver.ensureOpen();
    for (const bank of banks) this.#driver.store.saveAmendments(bank);
  }
}

/** Archives and banks hear of a payment a moment after its payee may have. */
async function soon<T>(
  ask: () => Promise<T>,
  signal?: AbortSignal,
  passing = ["unknown_payment", "no_archive", "not_credited"],
): Promise<T> {
  for (let [failures, deadline] = [0, performance.now() + PATIENCE_MS]; ; failures++) {
    try {
      return await ask();
    } catch (error) {
      const isEarly = error instanceof TallylineError && passing.includes(error.code);
      if (!isEarly || performance.now() > deadline) throw error;
    }
    await until(new Promise((resolve) => setTimeout(resolve, backoffMs(failures))), signal);
  }
}
