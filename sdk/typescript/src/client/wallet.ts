// A wallet: its state, the journal that it is rebuilt from, and a courier.
//
// Nothing is sent before the journal has it. So after a crash the wallet knows every range that it may have
// claimed, and a retry sends the same bytes.

import { base64, hex } from "@scure/base";
import { ensure, TallylineError, TimedOut } from "../error.js";
import { type Journal, JournalWriter, type Recall } from "../journal/journal.js";
import { decode, encode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { parseId } from "../protocol/pasted.js";
import {
  type Account,
  type Allowance,
  accountOf,
  compete,
  isCancel,
  Payment,
  parseAccount,
  parseAddress,
  paymentId,
  rangeOf,
} from "../protocol/payment.js";
import { endorsementsIn, type Fate, type Paid, proofFile, verifyFate } from "../protocol/proof.js";
import { greatest, joined, overlap, type Range } from "../protocol/range.js";
import { Endorsement, votersIn } from "../protocol/receipt.js";
import { nonceFor, parseRequest, referenceFor } from "../protocol/request.js";
import type { SecretKey } from "../protocol/signature.js";
import { type AmendmentEntry, fetchAmendments, SavedAmendments } from "./amendments.js";
import {
  fetchReceipt,
  forward,
  isProvedDead,
  noArchive,
  PATIENCE_MS,
  type SavedReceipt,
} from "./archives.js";
import { fetchCredit, fetchTotals } from "./bank.js";
import { Courier, type CourierOptions } from "./courier.js";
import { fetchVotes, listOutgoing } from "./history.js";
import { covers } from "./line.js";
import { type Progress, WorkQueue } from "./queue.js";
import { Releases } from "./releases.js";
import {
  type Bill,
  NotSigned,
  NoUnit,
  type OutgoingPayment,
  type Refund,
  reachOf,
  Tied,
  type Wait,
  WalletState,
} from "./state.js";
import { backoffMs, pause, Scope, until, type Waiting } from "./time.js";

/** What an archive gets when the wallet only looks for news, and at first when it catches up. */
const GLANCE_MS = 1000;
const POLL_MS = 50;
/** All that an archive which hangs can add to closing. */
const HAND_OVER_MS = 500;
/** How many of the payments in a bill's way are worked on at once. */
const WINDOW = 16;

export interface WalletOptions extends CourierOptions {
  network: Network;
  key: SecretKey;
  /** The index of the account's bank. */
  bank: number;
  /** The wallet closes it. A key must have one journal only, or its payments will compete. */
  journal: Journal;
  /**
   * How long a bill waits for its turn: for the votes of earlier payments, or for the wallet to catch up. After that it
   * throws `not_signed`. It is 30,000 unless told.
   */
  patienceMs?: number;
}

type Entry =
  /** It is `adopted` if another copy of the wallet signed it, and `held` if it is not to be sent until that is asked for. */
  | { signed: string; adopted?: true; held?: true }
  | { sent: Hex }
  /** It has the `votes` themselves, since the bank may need them. */
  | { voted: Hex; voters: number[]; votes: string }
  | { id: Hex; state: Fate["verdict"]; atMs: number; proof: string }
  | { released: Hex; atMs: number }
  /** From now on many payments may be signed at once, up to this point of the line. `null` ends that. */
  | { busy: string | null }
  | { skipped: string }
  /** The highest allowance so far, which a bank that is restored may not give again for a while. */
  | { limit: string; signature: Hex }
  | { behind: boolean }
  | { identity: string }
  | AmendmentEntry
  | Progress;

export class Wallet {
  readonly account: Account;
  readonly #network: Network;
  readonly #key: SecretKey;
  readonly #state: WalletState;
  readonly #writer: JournalWriter<Entry>;
  readonly #courier: Courier;
  readonly #proofs = new Map<Hex, Recall<{ proof: string }>>();
  readonly #releases: Releases;
  readonly #amendments: SavedAmendments;
  readonly #deliveries = new Map<Hex, { fate: Promise<Fate>; scope: Scope }>();
  readonly #patienceMs: number;
  /** The durable receipts of payments to others, and a queue for each archive that hands them over. */
  readonly #receipts: SavedReceipt[] = [];
  readonly #forwarding: WorkQueue<SavedReceipt>[];
  readonly #adopted = new Set<Hex>();
  readonly #held = new Set<Hex>();
  /** How many callers are trying to have a payment with no reference signed. */
  #queued = 0;
  #horizon: bigint | undefined;
  /** All that has come into the account, by the bank's last word. */
  #paidIn = 0n;
  /** What is being done for those who wait, by what they wait for, so that they share it. */
  readonly #steps = new Map<string, Promise<void>>();
  /** Wakes those who wait for the next entry. */
  readonly #watchers: (() => void)[] = [];
  readonly #open = new Scope();

  private constructor(options: WalletOptions) {
    this.account = accountOf(options.bank, options.key.publicKey);
    [this.#network, this.#key] = [options.network, options.key];
    this.#state = new WalletState(options.network, options.key, this.account);
    this.#releases = new Releases(options.network, this.#state, this.#proofs);
    this.#amendments = new SavedAmendments(options.network);
    this.#writer = new JournalWriter(
      options.journal,
      `the wallet of ${this.account} on network ${options.network.id}`,
    );
    this.#courier = new Courier(options.network, options);
    this.#patienceMs = options.patienceMs ?? 30_000;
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
      let identity: string | undefined;
      await wallet.#writer.scan((entry) => {
        wallet.#apply(entry);
        wallet.#offer(entry);
        wallet.#stow(entry);
        if ("identity" in entry) identity = entry.identity;
      });
      wallet.#begin(identity, options.journal.identity);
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

  /**
   * Whether the wallet knows that `payments` may lack some, as those of an old journal do until `restore` ends. An empty journal
   * cannot tell that it replaces a lost one.
   */
  get isBehind(): boolean {
    return this.#state.isBehind;
  }

  /**
   * Set while the balance may be too low, because the bank last said that it may lack money which came by this time.
   * Read it after `balance`, and show that as "at least".
   */
  get horizon(): bigint | undefined {
    return this.#horizon;
  }

  /**
   * What is left to spend. It asks the bank for the allowance and the archives for unknown payments. It signs nothing.
   * An empty journal may be a lost one, so then it throws `no_archive` unless one answers. With a `horizon` it may be too low.
   */
  async balance(waiting: Waiting = {}): Promise<bigint> {
    await this.#askBank(waiting.signal);
    const isHeard = await until(this.#list(GLANCE_MS), waiting.signal);
    if (!isHeard && (this.payments.length === 0 || this.isBehind) && this.#courier.archives.length > 0) {
      if (!(await until(this.#list(PATIENCE_MS), waiting.signal))) throw noArchive();
    }
    const isReleased = ({ terms }: Payment) =>
      this.#state.line.released.some((it) => overlap(it, rangeOf(terms)));
    // Where payments overlap, only their ends say which of them spent the money.
    const isInDoubt = ({ id, payment }: OutgoingPayment) =>
      isCancel(payment.terms) ||
      this.payments.some((it) => it.id !== id && compete(it.payment.terms, payment.terms));
    const inDoubt = this.#state.pending.filter(isInDoubt);
    await this.#whenReady(() => {
      const open = inDoubt.find(({ state, payment }) => state === "pending" && !isReleased(payment));
      if (open) throw new NotSigned({ for: "payment", id: open.id });
    }, waiting);
    const spent = this.payments
      .filter(({ state, payment }) => state !== "dead" && !isCancel(payment.terms) && !isReleased(payment))
      .reduce((ranges: Range[], { payment }) => joined(ranges, rangeOf(payment.terms)), [])
      .reduce((sum, { start, end }) => sum + end - start, 0n);
    await this.#writer.saved();
    return greatest(this.#paidIn - spent, 0n);
  }

  /**
   * Pays a bill and returns the verified receipt. After any error, calling it again with the same reference is safe.
   * It throws `dead` if a rival or a cancel took the money's range; only then does another call sign anew.
   */
  async pay(bill: Bill, waiting: Waiting = {}): Promise<Paid> {
    const fate = await this.fate(await this.#prepare(bill, waiting, false), waiting);
    if (fate.verdict === "confirmed") return fate;
    // If its rival was news, the journal is old, and the bill may have been paid since.
    const isEnough = () => !this.#state.isBehind || !!this.#state.successor(fate.id);
    if (bill.reference?.length) await this.#catchUp(isEnough, waiting);
    ensure(this.#state.successor(fate.id), "dead", `payment ${fate.id} can never be confirmed`);
    return this.pay(bill, waiting);
  }

  /** Pays a till's request. It throws `expired` if that has expired, unless the wallet had begun paying it. */
  async payRequest(uri: string, waiting: Waiting = {}): Promise<Paid> {
    return this.pay(parseRequest(this.#network, uri), waiting);
  }

  /**
   * Pays back all or part of a payment to this account, given by its id or its receipt. It throws `not_credited` if
   * the bank does not credit that within 3 s, `too_much` if its pay-backs would exceed it, and `suspended` as `pay` does.
   * With no `number`, it throws `repeated` for an amount that has been refunded already.
   */
  async refund(payment: Hex | Paid, refund: Refund = {}, waiting: Waiting = {}): Promise<Paid> {
    const [network, { signal }] = [this.#network, waiting];
    const original =
      typeof payment === "string" ? await soon(() => this.#fetch(parseId(payment), signal), signal) : payment;
    const isOurs = original.payment.terms.payee === this.account;
    ensure(isOurs, "wrong_payment", `payment ${original.id} was not to this account`);
    this.#allow(await soon(() => fetchCredit(network, original, signal), signal));
    await this.#learnOfAmendments(original.payment.terms.payer, signal);
    // An old journal would give it the number of a refund that it has lost, and take that one for this.
    if (refund.number === undefined && !this.isBehind) await until(this.#list(GLANCE_MS), signal);
    const decide = () => this.#state.payBack(Date.now(), original.id, original.payment.terms, refund);
    const id = await this.#sign(decide, waiting, false);
    const fate = await this.fate(id, waiting);
    ensure(
      fate.verdict === "confirmed",
      "dead",
      `pay-back ${id} can never be confirmed, and may be asked for again`,
    );
    return fate;
  }

  /** For a till: the reference of the request with this label and amount. */
  referenceFor(label: string, amount: bigint): string {
    return referenceFor(label, nonceFor(this.#key, amount, label));
  }

  /**
   * For a till: has the validators record how a request ends, and returns the reference of its confirmed keep. That is
   * `proposal`, unless some copy of the wallet came first. It throws `returned` if the proposed sale has been paid back.
   */
  async keep(proposal: Hex, waiting: Waiting = {}): Promise<Hex> {
    const [state, dead] = [this.#state, [] as Hex[]];
    let lack: TallylineError | undefined;
    const confirm = () => {
      try {
        const keep = state.get(this.#hold(state.keep(Date.now(), proposal, dead)));
        if (keep.state !== "confirmed") throw new NotSigned({ for: "payment", id: keep.id });
        return keep.payment;
      } catch (error) {
        lack = error as TallylineError;
        throw error;
      }
    };
    for (;;) {
      try {
        return hex.encode(state.get(await this.#sign(confirm, waiting, false)).payment.terms.reference);
      } catch (error) {
        const before = dead.length;
        for (const id of error instanceof Tied ? error.keeps : []) {
          if (await isProvedDead(this.#network, this.#courier.archives, id, waiting.signal)) dead.push(id);
        }
        if (dead.length > before) continue;
        // A wait that was cut short says nothing of what it was for.
        const reason = waiting.signal?.aborted ? (lack ?? error) : error;
        const isBanks =
          lack instanceof NotSigned ? lack.wait.for === "release" : lack?.code === "insufficient";
        throw isBanks ? new NoUnit(reason) : reason;
      }
    }
  }

  /**
   * Signs and saves a payment without sending it, and returns its id. Later bills wait for its votes, so follow it with
   * `fate` or `cancel`.
   */
  prepare(bill: Bill, waiting: Waiting = {}): Promise<Hex> {
    return this.#prepare(bill, waiting, true);
  }

  /**
   * Sends a saved payment until there is a proof either way, unless the journal has one. A signal that times out throws
   * `TimedOut`. For a cancel it may throw `released`.
   */
  async fate(payment: Hex, waiting: Waiting = {}): Promise<Fate> {
    const id = parseId(payment);
    if (this.#held.has(id)) {
      this.#ensureOpen();
      waiting.signal?.throwIfAborted();
      this.#note({ sent: id });
    }
    return this.#fate(id, waiting);
  }

  /** Finishes every pending payment. */
  async resume(waiting: Waiting = {}): Promise<Fate[]> {
    const fates = this.#state.pending.map(({ id }) => this.fate(id, waiting).catch(unlessReleased));
    return (await Promise.all(fates)).filter((fate) => fate !== undefined);
  }

  /**
   * Races a payment with a cancel, and returns the payment's fate: `dead` if the cancel won, and then the bank
   * releases it; `confirmed` if it came too late. If the payment was sent, the vote may split and throw `contested`.
   */
  async cancel(payment: Hex, waiting: Waiting = {}): Promise<Fate> {
    const id = parseId(payment);
    const cancels = this.#state.cancel(Date.now(), id).map((cancel) => this.#hold(cancel));
    const [fate] = await Promise.all([
      this.#fate(id, waiting),
      ...cancels.map((cancel) => this.#fate(cancel, waiting).catch(unlessReleased)),
    ]);
    return fate;
  }

  /**
   * For a journal that was lost, or may be an old copy. It takes on every payment of this key that the archives know, has the
   * validators prove that there is no other, and waits for the bank to give back what it cancelled for that.
   */
  async restore(waiting: Waiting = {}): Promise<void> {
    ensure(this.#courier.archives.length > 0, "no_archive", "there is no archive to restore from");
    await this.#record({ behind: true });
    await this.reclaim(waiting);
  }

  /**
   * Sees that every earlier payment has its votes, cancels what dead or lost ones left behind, and waits for the bank to give
   * that back. The next bill would do the same.
   */
  async reclaim(waiting: Waiting = {}): Promise<void> {
    await this.#askBank(waiting.signal);
    await this.#catchUp(() => false, waiting);
    await this.#askBank(waiting.signal);
    // Not what is cancelled later, or a wallet that keeps cancelling would wait for ever.
    const released = this.#state.releasedTotal;
    await this.#whenReady(() => {
      if (this.#state.unreturned(released) > 0n) throw new NotSigned({ for: "release" });
    }, waiting);
    await this.#writer.saved();
  }

  /**
   * Stops sending, and offers the archives the receipts that they lack, which a payee's bank may need. What is pending stays in
   * the journal, and so does what no archive has taken.
   */
  async close(): Promise<void> {
    const wasOpen = !this.#open.signal.aborted;
    this.#open.end();
    const deliveries = [...this.#deliveries.values()];
    for (const { scope } of deliveries) scope.end();
    await Promise.allSettled(deliveries.map(({ fate }) => fate));
    await Promise.all(this.#forwarding.map((queue) => queue.close()));
    if (wasOpen) {
      const scope = new Scope().endAfter(HAND_OVER_MS);
      await Promise.all(this.#forwarding.map((queue) => queue.tryOnceMore(scope.signal))).finally(scope.end);
    }
    await this.#writer.close();
  }

  /** Draws from the journal's entries what a process that has just started must. */
  #begin(before: string | undefined, identity: string | undefined): void {
    // It may have signed more than this copy of its journal shows.
    if (this.#state.busy !== undefined) {
      this.#note({ skipped: String(this.#state.busy) });
      this.#note({ busy: null });
    }
    if (identity !== undefined && identity !== before) {
      if (before !== undefined) this.#note({ behind: true });
      this.#note({ identity });
    }
    this.#endWhatIsOver();
  }

  async #fetch(id: Hex, signal?: AbortSignal): Promise<Paid> {
    const paid = await fetchReceipt(this.#network, this.#courier.archives, id, signal);
    ensure(paid, "unknown_payment", `no archive has a receipt for payment ${id}`);
    return paid;
  }

  async #fate(id: Hex, { signal }: Waiting): Promise<Fate> {
    await this.#writer.saved();
    if (this.#state.get(id).state !== "pending") return this.#savedFate(id);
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

  async #savedFate(id: Hex): Promise<Fate> {
    await this.#writer.saved();
    const proof = (await this.#proofs.get(id)?.())?.proof;
    ensure(proof, "released", `cancel ${id} has no receipt and needs none: the bank gives its money back`);
    return verifyFate(this.#network, id, base64.decode(proof));
  }

  async #deliver(id: Hex, signal: AbortSignal): Promise<Fate> {
    const outgoing = this.#state.get(id);
    const isLost = () =>
      [...this.#state.line.closed, ...this.#state.line.released].some((it) =>
        overlap(it, rangeOf(outgoing.payment.terms)),
      );
    const isReleased = () =>
      isCancel(outgoing.payment.terms) && covers(this.#state.line.released, rangeOf(outgoing.payment.terms));
    const delivered = this.#courier.deliver(outgoing.payment, {
      signal,
      isOld: this.#adopted.has(id) && !this.#state.awaitsRelease(id),
      withheld: () => (this.#held.has(id) || this.#state.isWithheld(id)) && !isLost(),
      fill: (holes, gateway) => this.#fill(holes, gateway, signal),
      onVotes: (votes) => this.#learn([votes]),
    });
    // Another payment's votes or the bank's word may settle it first, which ends the delivery.
    const watch = new Scope(signal);
    if (isCancel(outgoing.payment.terms)) void this.#watchRelease(isReleased, watch.signal);
    const fate = await delivered.finally(watch.end).catch((error) => {
      if (outgoing.state !== "pending") return undefined;
      this.#ensureOpen();
      if (error?.code === "contested" && isReleased()) return this.#deliver(id, signal);
      throw error;
    });
    if (!fate) return this.#savedFate(id);
    const endorsements = endorsementsIn(this.#network, fate);
    if (fate.verdict === "confirmed") {
      for (const receipt of endorsements) this.#lookForTwin(id, receipt);
      this.#settle(id, fate.verdict, fate.proof);
    }
    this.#learn(endorsements);
    await this.#writer.saved();
    if (!this.#state.awaitsRelease(id) || signal.aborted) return fate;
    await this.#askBank(signal).catch(() => {});
    await pause(GLANCE_MS, signal);
    return outgoing.state === "pending" ? this.#deliver(id, signal) : this.#savedFate(id);
  }

  /** Asks the bank while a cancel has votes enough, and no proof. */
  async #watchRelease(isReleased: () => boolean, signal: AbortSignal): Promise<void> {
    for (let asked = 0; !signal.aborted; await pause(backoffMs(asked++), signal)) {
      if (isReleased()) await this.#askBank(signal).catch(() => {});
    }
  }

  /** Their votes may be what the bank or the wallet lacks. */
  #resumeCancels(): void {
    for (const { id, payment } of this.#state.pending) {
      if (isCancel(payment.terms) && !this.#deliveries.has(id)) this.#fate(id, {}).catch(() => {});
    }
  }

  /** Takes the verified votes of one answer or proof, and draws every proof that they amount to. */
  #learn(endorsements: Endorsement[]): void {
    if (this.#open.signal.aborted) return;
    const [network, { line }] = [this.#network, this.#state];
    const known = endorsements.map((votes) => ({ votes, id: this.#hold(votes.payment, { adopted: true }) }));
    for (const { id, votes } of known) {
      this.#lookForTwin(id, votes);
      const voters = votersIn(votes);
      if (voters.length >= network.quorum.size && this.#state.get(id).state === "pending") {
        this.#settle(id, "confirmed", proofFile(network, { kind: "receipt", receipt: votes }));
      }
      const isNews = voters.some((voter) => !line.votersOf(id).has(voter));
      if (isNews && !covers(line.closed, rangeOf(votes.payment.terms))) {
        this.#note({ voted: id, voters, votes: base64.encode(encode(Endorsement, votes)) });
      }
    }
    // So a cancel needs no archive to kill its payment.
    for (const { id, payment } of this.#state.pending) {
      const against = known.filter((it) => it.id !== id && compete(it.votes.payment.terms, payment.terms));
      const rivals = against.map(({ votes }) => votes);
      if (new Set(rivals.flatMap(votersIn)).size >= network.quorum.fatal && !this.#state.awaitsRelease(id)) {
        this.#settle(id, "dead", proofFile(network, { kind: "death", death: { payment, rivals } }));
      }
    }
    this.#endWhatIsOver();
  }

  #lookForTwin(id: Hex, votes: Endorsement): void {
    const reach = this.#state.lookForTwin(id, votes);
    if (!reach) return;
    this.#note({ skipped: String(reach) });
    this.#note({ behind: true });
  }

  #settle(id: Hex, state: Fate["verdict"], proof: Uint8Array): void {
    if (this.#state.get(id).state !== "pending") return;
    const entry = { id, state, atMs: Date.now(), proof: base64.encode(proof) };
    const forward = () => {
      this.#offer(entry);
      for (const queue of this.#forwarding) void queue.run();
    };
    this.#record(entry).then(forward, () => {});
    if (state === "confirmed" && !this.#open.signal.aborted) {
      for (const payment of this.#state.signBatch(Date.now(), id)) this.#hold(payment);
    }
    this.#deliveries.get(id)?.scope.end();
  }

  /** Settles the cancels whose money is released. Once every point is taken, the wallet has caught up, and may be quiet. */
  #endWhatIsOver(): void {
    const state = this.#state;
    for (const { id } of state.released(Date.now())) {
      this.#note({ released: id, atMs: Date.now() });
      this.#deliveries.get(id)?.scope.end();
    }
    if (state.untaken) return;
    if (state.isBehind && state.isListed) this.#note({ behind: false });
    if (state.busy !== undefined && this.#queued === 0) this.#note({ busy: null });
  }

  async #fill(holes: Range[], gateway: string, signal: AbortSignal): Promise<void> {
    // Pending ones are being sent already, or are not meant to be.
    for (const { payment, state } of this.payments) {
      const missed = state === "confirmed" && holes.some((hole) => overlap(hole, rangeOf(payment.terms)));
      if (missed && !signal.aborted) await this.#courier.repeat(payment, gateway, signal);
    }
  }

  /** The archives are asked only before saying no. */
  async #learnOfAmendments(payee: Account, signal?: AbortSignal): Promise<void> {
    const banks = [parseAccount(this.account).bank, parseAccount(payee).bank] as const;
    const clears = () => !this.#network.refusal(...banks);
    if (!clears()) await fetchAmendments(this.#network, [...banks], signal, clears, this.#courier.archives);
    for (const bank of this.#open.signal.aborted ? [] : banks) {
      const news = this.#amendments.takeUnsaved(bank);
      if (news) this.#note(news);
    }
  }

  async #prepare(bill: Bill, waiting: Waiting, isHeld: boolean): Promise<Hex> {
    await this.#learnOfAmendments(bill.payee, waiting.signal);
    // An old journal would say that nothing was paid.
    const isExpired = bill.expiresAt !== undefined && BigInt(Date.now()) * 1000n >= bill.expiresAt;
    if (isExpired && !this.#state.paymentFor(bill)) await until(this.#list(GLANCE_MS), waiting.signal);
    const [state, own] = [this.#state, { ...bill, payee: parseAddress(bill.payee) }];
    const decide = () => {
      try {
        return state.pay(Date.now(), own);
      } catch (lack) {
        if (lack instanceof NotSigned && !isHeld && own.reference?.length) state.waiting.add(own);
        throw lack;
      }
    };
    try {
      return await this.#sign(decide, waiting, isHeld, !own.reference?.length);
    } catch (error) {
      // A batch may have signed it just as the wait ended.
      const signed = error instanceof NotSigned ? state.paymentFor(own) : undefined;
      if (!signed || signed.payment.terms.amount !== own.amount) throw error;
      return signed.id;
    } finally {
      state.waiting.delete(own);
    }
  }

  /** Saves what `decide` signs, once it is that bill's turn. */
  async #sign(decide: () => Payment, waiting: Waiting, isHeld: boolean, mayBurst = false): Promise<Hex> {
    // The state takes the payment before anything is awaited, so no other call can claim its range.
    const sign = () => {
      const payment = decide();
      const id = paymentId(this.#network, payment.terms);
      if (this.#state.has(id)) return id;
      this.#ensureOpen();
      waiting.signal?.throwIfAborted();
      // If others wait behind it, its receipt will let them all go.
      if (this.#queued > 1 && !this.#state.isWithinReach(rangeOf(payment.terms).end)) {
        this.#note({ busy: String(reachOf(payment.terms)) });
        this.#state.leader = id;
      }
      const end = this.#state.endOfBatch(id);
      if (end) this.#note({ skipped: String(end) });
      return this.#hold(payment, isHeld ? { held: true } : {});
    };
    if (mayBurst) this.#queued++;
    const id = await this.#whenReady(sign, waiting).finally(() => {
      if (mayBurst) this.#queued--;
      this.#endWhatIsOver();
    });
    await this.#writer.saved();
    return id;
  }

  /** Works until every point below the next bill is taken, or the wallet has learned enough. */
  #catchUp(isEnough: () => boolean, waiting: Waiting): Promise<void> {
    return this.#whenReady(() => {
      const wait = this.#state.wait(Date.now());
      if (wait && !isEnough()) throw new NotSigned(wait);
    }, waiting);
  }

  /** Asks `decide` until it no longer lacks its turn or money, and meanwhile works for what it lacks. Time only ends the waiting. */
  async #whenReady<T>(decide: () => T, { signal }: Waiting): Promise<T> {
    const [patience, began] = [new Scope(signal).endAfter(this.#patienceMs), performance.now()];
    let [hasAskedBank, listingMs] = [false, GLANCE_MS];
    let heldSince: number | undefined;
    try {
      for (;;) {
        try {
          return decide();
        } catch (lack) {
          if (lack instanceof NotSigned) {
            const { wait } = lack;
            // Nothing but its owner will send a payment that is only prepared, so it is only looked up, and not for long.
            if (wait.for === "payment" && this.#held.has(wait.id) && !this.#state.isWithheld(wait.id)) {
              heldSince ??= performance.now();
              if (performance.now() > heldSince + PATIENCE_MS) throw lack;
            }
            await until(this.#step(wait, listingMs), patience.signal).catch((error) => {
              if (signal?.aborted && signal.reason?.name !== "TimeoutError") throw signal.reason;
              this.#ensureOpen();
              if (patience.signal.aborted) throw lack;
              if (!error?.retry || performance.now() > began + PATIENCE_MS) throw error;
              return pause(POLL_MS, patience.signal);
            });
            // An archive that is frozen costs a second. If the others' lists turn out short, it is given longer.
            if (wait.for === "history") listingMs = PATIENCE_MS;
          } else if (lack instanceof TallylineError && lack.code === "insufficient" && !hasAskedBank) {
            hasAskedBank = true;
            await this.#askBank(signal);
          } else throw lack;
        }
      }
    } finally {
      patience.end();
    }
  }

  #step(wait: Wait, listingMs: number): Promise<void> {
    this.#ensureOpen();
    const name = wait.for === "payment" ? wait.id : wait.for;
    const step = this.#steps.get(name) ?? this.#work(wait, listingMs).finally(() => this.#steps.delete(name));
    this.#steps.set(name, step);
    return step;
  }

  async #work(wait: Wait, listingMs: number): Promise<void> {
    const [state, { signal }] = [this.#state, this.#open];
    switch (wait.for) {
      case "history":
        if (!(await this.#list(listingMs))) throw noArchive();
        return;
      case "sweep":
        // It may have skipped beyond the highest allowance that its journal has.
        if (state.spendable < 0n) await this.#askBank(signal);
        for (const id of state.sweep(Date.now()).map((cancel) => this.#hold(cancel))) {
          // No bill waits for such a one.
          if (state.awaitsRelease(id)) this.#fate(id, {}).catch(() => {});
        }
        return this.#writer.saved();
      case "payment": {
        const inTheWay = state.pending.filter(
          ({ payment }) => !covers(state.line.taken, rangeOf(payment.terms)),
        );
        for (const id of [wait.id, ...inTheWay.slice(0, WINDOW).map(({ id }) => id)]) {
          if (!this.#held.has(id) && !this.#deliveries.has(id)) this.#fate(id, {}).catch(() => {});
        }
        // A later copy of the journal may have sent it.
        if (this.#held.has(wait.id)) void this.#lookUpVotes(wait.id);
        await this.#nextEntry();
        return this.#writer.saved();
      }
      case "proofs": {
        this.#resumeCancels();
        await this.#list(PATIENCE_MS);
        // The dead payments' own votes may be what takes those points.
        const dead = this.payments.filter(
          (it) => it.state === "dead" && overlap(rangeOf(it.payment.terms), wait.range),
        );
        await Promise.all(dead.map(({ id }) => this.#lookUpVotes(id)));
        return state.wait(Date.now())?.for === "proofs" ? this.#nextEntry() : undefined;
      }
      case "release":
        this.#resumeCancels();
        await pause(POLL_MS, signal);
        return this.#askBank(signal);
    }
  }

  /** Learns what votes the archives have for a payment. They are shown only its id. */
  async #lookUpVotes(id: Hex): Promise<void> {
    const ask = async (archive: string) =>
      this.#learn([await fetchVotes(this.#network, archive, id, this.#open.signal)]);
    await Promise.allSettled(this.#courier.archives.map(ask));
  }

  /** Or a second, since a delivery may have given up. */
  async #nextEntry(): Promise<void> {
    const scope = new Scope(this.#open.signal);
    this.#watchers.push(scope.end);
    await pause(GLANCE_MS, scope.signal).finally(scope.end);
  }

  #allow(allowance: Allowance): void {
    if (!this.#state.allow(allowance) || this.#open.signal.aborted) return;
    this.#note({ limit: String(allowance.limit), signature: allowance.signature });
  }

  async #askBank(signal: AbortSignal | undefined): Promise<void> {
    const { allowance, released, horizon } = await fetchTotals(this.#network, this.account, signal);
    this.#allow(allowance);
    const limit = this.#state.spendable + this.#state.next;
    this.#paidIn =
      limit - (allowance.limit < limit ? greatest(released, this.#state.releasedTotal) : released);
    this.#horizon = horizon;
    this.#state.releasedByBank = released;
    if (this.#open.signal.aborted) return;
    this.#endWhatIsOver();
    void this.#releases.handleWord(this.#open.signal);
  }

  /** Adopts the payments that the archives list, and says whether any came to the end of its list, which may be a lie. */
  async #list(patienceMs: number): Promise<boolean> {
    const state = this.#state;
    const { payments, isWhole } = await listOutgoing(this.#courier.archives, {
      network: this.#network,
      payer: this.account,
      from: state.untaken?.start ?? state.next,
      isKnown: (id) => state.has(id),
      patienceMs,
      signal: this.#open.signal,
    });
    payments.sort((a, b) => Number(a.terms.offset - b.terms.offset));
    for (const payment of payments) this.#hold(payment, { adopted: true });
    if (isWhole && state.isBehind && !state.isListed) {
      state.isListed = true;
      if (state.aboveAll > state.next) this.#note({ skipped: String(state.aboveAll) });
      this.#endWhatIsOver();
    }
    return isWhole;
  }

  /** Takes on a payment, unless the wallet has it. It is not durable until the journal has saved it. */
  #hold(payment: Payment, how: { adopted?: true; held?: true } = {}): Hex {
    const id = paymentId(this.#network, payment.terms);
    if (!this.#state.has(id)) {
      this.#ensureOpen();
      this.#note({ signed: base64.encode(encode(Payment, payment)), ...how });
    }
    return id;
  }

  #record(entry: Entry): Promise<void> {
    this.#apply(entry);
    for (const wake of this.#watchers.splice(0)) wake();
    const written = this.#writer.write(entry);
    this.#stow(entry);
    return written;
  }

  /** Leaves a cancel's receipt in the journal, whose last entry it is. A shop's wallet has one for every request. */
  #stow(entry: Entry): void {
    if (
      "state" in entry &&
      entry.state === "confirmed" &&
      isCancel(this.#state.get(entry.id).payment.terms)
    ) {
      this.#proofs.set(entry.id, this.#writer.recall(entry));
    }
  }

  /** Records an entry that nothing waits for. If it cannot be saved, nor can the next that something does wait for. */
  #note(entry: Entry): void {
    this.#record(entry).catch(() => {});
  }

  #apply(entry: Entry): void {
    const state = this.#state;
    if ("signed" in entry) {
      const id = state.hold(decode(Payment, base64.decode(entry.signed)), entry.adopted);
      if (entry.adopted) this.#adopted.add(id);
      if (entry.held) this.#held.add(id);
    } else if ("sent" in entry) {
      this.#held.delete(entry.sent);
    } else if ("voted" in entry) {
      state.line.vote(entry.voted, rangeOf(state.get(entry.voted).payment.terms), entry.voters);
      this.#releases.saved.push({ id: entry.voted, votes: entry.votes });
    } else if ("state" in entry) {
      state.settle(entry.id, entry.state, entry.atMs);
      this.#proofs.set(entry.id, async () => entry);
      this.#held.delete(entry.id);
      const isReceiptOfCancel = entry.state === "confirmed" && isCancel(state.get(entry.id).payment.terms);
      if (isReceiptOfCancel) this.#releases.saved.push({ id: entry.id });
    } else if ("released" in entry) {
      state.settle(entry.released, "released", entry.atMs);
    } else if ("busy" in entry) {
      [state.busy, state.leader] = [entry.busy === null ? undefined : BigInt(entry.busy), undefined];
    } else if ("limit" in entry) {
      state.allow({ limit: BigInt(entry.limit), signature: entry.signature });
    } else if ("amendment" in entry) {
      this.#amendments.apply(entry);
    } else if ("skipped" in entry) {
      state.skip(BigInt(entry.skipped));
    } else if ("behind" in entry) {
      if (entry.behind) state.fallBehind();
      else state.isBehind = false;
    }
  }

  /** Tells the queues of an entry that is durable. */
  #offer(entry: Entry): void {
    const isReceipt = "state" in entry && entry.state === "confirmed";
    if ("queue" in entry) for (const queue of this.#forwarding) queue.apply(entry);
    else if (isReceipt && !isCancel(this.#state.get(entry.id).payment.terms)) this.#receipts.push(entry);
  }

  #ensureOpen(): void {
    ensure(!this.#open.signal.aborted, "closed", "the wallet is closed");
  }
}

function unlessReleased(error: unknown): undefined {
  if (!(error instanceof TallylineError && error.code === "released")) throw error;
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
