// Runs a wallet's decisions: it saves what they sign, sends it, and fetches whatever they wait for.
//
// Nothing is sent before the journal has it. So after a crash the wallet knows every range that it may have claimed.

import { fetchAmendments } from "../client/amendments.js";
import { fetchTime, PATIENCE_MS } from "../client/archives.js";
import { type Freshness, fetchTotals } from "../client/bank.js";
import { Courier, type CourierOptions } from "../client/courier.js";
import { type Basis, basisOf, Poll } from "../client/poll.js";
import { FIRST_DEADLINE_MS } from "../client/retry.js";
import { inSlices, nextTurn, SLICE, Turnstile } from "../client/slices.js";
import { backoffMs, listenersOf, pause, Scope, until } from "../client/time.js";
import { type BankRefusal, ensure, TallylineError } from "../error.js";
import type { Journal } from "../journal/journal.js";
import { type Account, parseAccount } from "../protocol/account.js";
import { ReceiptBatch } from "../protocol/batch.js";
import { encode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { isCancel, paymentId } from "../protocol/payment.js";
import { base64 } from "../protocol/platform.js";
import { checkFate, type Fate, type Settlement } from "../protocol/proof.js";
import { type Range, total } from "../protocol/range.js";
import type { SecretKey } from "../protocol/signature.js";
import { fetchHead, type HistoryReader, hasHole, readHistory } from "./history.js";
import { added, type Ledger, type LedgerEntry } from "./ledger.js";
import { readMostOldReceipts } from "./old-history.js";
import { heldBack } from "./old-line.js";
import type { OutgoingPayment } from "./outgoing.js";
import { MAX_RUN_BILLS, type Now, Payer, type Task, type Unsigned } from "./payer.js";
import { Store } from "./store.js";
import { historyLost, NotSigned, type Wait } from "./wait.js";

/** How many transfers are on their way one by one, and how many cancels. */
const WINDOW = 16;
/** More transfers than this are signed by the platform, and sent in one request. */
const FEW = 8;
/** Only so many waiters are looked at, however many there are. */
const FRONT = 2 * MAX_RUN_BILLS;
/** How a bank says that this key may spend nothing. */
const REFUSALS = ["account_frozen", "account_closed", "other_key", "not_the_signer"];
const OTHER_KEY =
  "the bank lets another key spend from this account: it has replaced this wallet's key, or has yet to install it";
/** A payment that has been overdue for this long may be one that validators will not vote on. */
const OVERDUE_MS = 1000;
/** The longest pause before the archives are asked again why a payment gets no votes. */
const LONGEST_NEWS_PAUSE_MS = 30 * OVERDUE_MS;
/** The least time between two fillings of holes, since a liar may name holes as often as it likes. */
const FILL_EVERY_MS = 200;
/** How often a wallet that is catching up looks how far the account's other devices have got. */
const HEAD_EVERY_MS = 300;
/** How often a bank that lacks payments is asked again. That takes two or three seconds. */
const RECOUNTS = 5;

export const now = (): Now => ({ time: BigInt(Date.now()) * 1000n, steadyMs: performance.now() });

export interface DriverOptions extends CourierOptions {
  network: Network;
  key: SecretKey;
  /** The wallet closes it. Each device has a journal of its own. */
  journal: Journal;
  /**
   * How long a bill waits for its turn: for the end of earlier payments, or for the wallet to catch up. After that it
   * throws, `not_signed` if it is unpaid. The time starts anew with each transfer's receipt, so a history of any length is read. It is 30,000 unless told.
   */
  patienceMs?: number;
}

/** A caller who waits for a task's payment to be signed, or until `check` finds nothing more to wait for. */
interface Waiter {
  task?: Task;
  check?: () => Wait | undefined;
  /** Whether earlier payments are to be sent and swept for it. */
  wantsTurn: boolean;
  wait?: Wait;
  resolve: (id: Hex) => void;
  reject: (error: unknown) => void;
}

/** A payment that the courier has. */
interface Delivery {
  scope: Scope;
  sinceMs: number;
  /** When the courier called it overdue, if it has. */
  overdueMs: number;
  /** When the archives were last asked why, if they answered. */
  askedMs?: number;
  /** Why a server last said that validators refuse it. */
  refusal?: BankRefusal;
}

type Errand = "history" | "head" | "bank" | "news" | "pause";

/** Other payments' receipts bring such a wait no nearer to its end. */
const needsBank = (wait?: Wait) => wait?.for === "bank" || wait?.for === "release";

/** A note, a restore and a reclaim need a turn, and have no task. */
const wantsBareTurn = ({ task, wantsTurn }: Waiter) => wantsTurn && !task;

/** The answer seldom changes, so each question is at four times the age of the last, up to a limit. */
const newsDueMs = ({ sinceMs, overdueMs, askedMs }: Delivery) =>
  askedMs === undefined
    ? overdueMs + OVERDUE_MS
    : askedMs + Math.min(3 * (askedMs - sinceMs), LONGEST_NEWS_PAUSE_MS);

export class Driver {
  readonly ledger: Ledger;
  readonly payer: Payer;
  readonly store: Store;
  readonly patienceMs: number;
  /** Whether the last reading showed that nobody will ever prove some of the account's points. */
  isHistoryLost = false;
  /** How many calls are under way that allow a cancel to be signed. */
  signers = 0;
  readonly #courier: Courier;
  readonly #open = new Scope();
  readonly #waiters = new Set<Waiter>();
  /** The callers who wait for the end of a payment. */
  readonly #followers = new Set<Pick<Waiter, "reject">>();
  /** The pending payments whose ends are sought, each with the time when its bill was first sent, if it has been. */
  readonly #wanted = new Map<Hex, { firstSentMs?: number; callers: ((fate?: Fate) => void)[] }>();
  readonly #deliveries = new Map<Hex, Delivery>();
  readonly #errands = new Set<Errand>();
  /** How often each errand has been run since the wallet last learned anything. */
  readonly #repeats = new Map<Errand, number>();
  /** The transfers that have been sent together. They are not sent one by one too while that `isFresh`. */
  readonly #together = new Map<Hex, { scope: Scope; left: number; isFresh: boolean }>();
  /** The proofs that are being taken in, so that their callers need not verify them again. */
  #verified = new Map<Hex, Fate>();
  /** Answers callers a slice at a time, since what they do next takes time too. */
  readonly #answered = new Turnstile();
  /** When the wallet last took in a transfer's receipt. */
  #progressMs = 0;
  /** The doubt that there was when the bank was last asked. */
  #askedAbout: Payer["allowanceDoubt"];
  /** When it last asked for a fresh history that most archives then gave. */
  #checked: { askedMs: number; basis?: Basis } = { askedMs: -Infinity };
  #glance: { askedMs: number; read: Promise<unknown> } = { askedMs: -Infinity, read: Promise.resolve() };
  #isSigning = false;
  #nextFillMs = 0;
  #isDue = false;
  #failure: unknown;
  /** What the bank had counted as spent when the receipts were last handed in again. */
  #counted: bigint | undefined;
  /** The question to the bank that no caller waits for, while it is out. */
  #askingAhead: Promise<void> | undefined;
  /** It outlasts `#open` for as long as closing waits for that question, and shows no pass by itself. */
  readonly #hearingBank = new Scope();

  constructor(
    private readonly options: DriverOptions,
    private readonly account: Account,
  ) {
    const { network, key } = options;
    this.#courier = new Courier(network, options, {
      recall: () => this.store.coldMs,
      keep: (coldMs) => this.store.keepColdMs(coldMs),
      signal: this.#open.signal,
    });
    this.patienceMs = options.patienceMs ?? 30_000;
    const onFailure = (error: unknown) => this.stop(error);
    const onEnd = (id: Hex) => this.#letGo(id);
    this.store = new Store({ ...options, account, nodes: this.#courier.nodes, onEnd, onFailure });
    this.ledger = this.store.ledger;
    this.#open.showing(this.store.passes);
    this.payer = new Payer(network, key, account, this.ledger, (entry) => {
      const isBanksWord = "allowance" in entry || "opening" in entry;
      if ((isBanksWord ? this.#hearingBank : this.#open).signal.aborted) return;
      this.store.save(entry);
      if (this.#isProgress(entry)) this.#progressMs = performance.now();
      this.#repeats.clear();
      this.wake();
    });
  }

  /** Those that are listed now. */
  get archives(): readonly string[] {
    return this.#courier.archives;
  }

  ensureOpen(): void {
    if (this.#open.signal.aborted) throw this.#failure;
  }

  /** Ends all work, gives the bank a moment to answer a question that was asked ahead, and closes the journal. */
  close(): Promise<void> {
    this.stop(new TallylineError("closed", "the wallet is closed"));
    const asking = this.#askingAhead ?? Promise.resolve();
    return this.store.close((signal) => until(asking, signal).finally(this.#hearingBank.end));
  }

  /** Ends all work, and gives every caller this error. */
  stop(error: unknown): void {
    this.#failure ??= error;
    this.#open.end();
    for (const waiter of this.#waiters) waiter.reject(error);
    for (const id of this.#wanted.keys()) this.#letGo(id);
  }

  /** The payment for a task, once it has one and that is saved. */
  sign(task: Task, signal?: AbortSignal): Promise<Hex> {
    return this.#wait({ task, wantsTurn: true }, signal);
  }

  /** Works for whatever `check` names, until it names nothing. */
  async clear(check: () => Wait | undefined, wantsTurn: boolean, signal?: AbortSignal): Promise<void> {
    await this.#wait({ check, wantsTurn }, signal);
  }

  /** A payment's end, once that is saved. The payment is sent unless it is held or called off. */
  async fate(id: Hex, firstSentMs?: number): Promise<Fate> {
    const outgoing = this.ledger.get(id);
    let fate: Fate | undefined;
    if (this.ledger.old.pending.has(outgoing)) {
      await this.askBank({ fresh: true, signal: this.#open.signal });
      await this.readHistory(PATIENCE_MS);
      await this.clear(
        () => (this.ledger.old.awaitsArchives(id) ? { for: "old_receipts" } : undefined),
        false,
      );
      if (outgoing.state === "pending") throw heldBack(id);
    }
    if (outgoing.state === "pending") {
      this.ensureOpen();
      const follower = { reject: (_: unknown) => {} };
      fate = await new Promise<Fate | undefined>((resolve, reject) => {
        this.#followers.add(Object.assign(follower, { reject }));
        this.want(id, firstSentMs).push(resolve);
      }).finally(() => this.#followers.delete(follower));
      if (!fate) this.ensureOpen();
    }
    await this.store.saved();
    await this.#answered.pass();
    if (fate) return fate;
    const proof = await this.store.proofOf(id);
    if (proof) return checkFate(this.options.network, id, proof);
    ensure(
      !isCancel(outgoing.payment.terms),
      "released",
      `cancel ${id} has no proof and needs none: its range is spent or released`,
    );
    ensure(
      outgoing.payment.terms.format === 2,
      "dead",
      `payment ${id} was not confirmed before the network's upgrade, and never will be`,
    );
    return this.#courier.deliver(outgoing.payment, { signal: this.#open.signal, isOld: true });
  }

  /** Seeks the end of a pending payment. Returns the list of those to be told. */
  want(id: Hex, firstSentMs?: number): ((fate?: Fate) => void)[] {
    const wanted = this.#wanted.get(id) ?? { firstSentMs, callers: [] };
    if (!this.#wanted.has(id)) this.wake();
    this.#wanted.set(id, wanted);
    return wanted.callers;
  }

  /** Takes in what the archives have of the account's line. It signs nothing. */
  async readHistory(patienceMs: number): Promise<void> {
    await this.#read(patienceMs, false);
  }

  /** The same, and it gives a basis if most of them showed all that was paid before the call. */
  look(): Promise<Basis | undefined> {
    return this.#read(PATIENCE_MS, true);
  }

  async #read(patienceMs: number, wantsFresh: boolean): Promise<Basis | undefined> {
    const askedMs = performance.now();
    const { doubts } = this.payer;
    const reader = this.#reader(patienceMs);
    const { isHeard, basis, mayBeLost } = await readHistory(
      this.archives,
      reader,
      wantsFresh,
      this.#open.signal,
    );
    this.isHistoryLost =
      mayBeLost && (await hasHole(this.archives, reader, this.#open.signal).catch(() => false));
    if (this.isHistoryLost)
      for (const { reject } of [...this.#waiters, ...this.#followers]) reject(historyLost());
    if (isHeard || this.archives.length === 0) this.payer.handleListEnd(doubts);
    else if (this.store.passes.isShutOut)
      for (const { reject } of this.#waiters) reject(new TallylineError("other_key", OTHER_KEY));
    if (wantsFresh && basis && askedMs > this.#checked.askedMs) this.#checked = { askedMs, basis };
    return basis;
  }

  #reader(patienceMs: number): HistoryReader {
    const [{ payer, ledger, account }, { network }] = [this, this.options];
    const onSettlement = (settlement: Settlement) => {
      if (settlement.verdict === "confirmed") this.#verified = new Map([[settlement.id, settlement]]);
      if (settlement.verdict === "confirmed" && this.#isOwnAndWanted(settlement.id)) this.store.handIn(1);
      payer.handleSettlement(now(), settlement);
    };
    return {
      network,
      account,
      ledger,
      patienceMs,
      onSettlement,
      onReceipts: (receipts, batch) => {
        this.#verified = new Map(receipts.map((paid) => [paid.id, paid]));
        const isMixed = batch.entries.some(({ places }) => places[0]?.certificate !== 0);
        const isAwaited = receipts.some(({ id }) => this.#isOwnAndWanted(id));
        payer.handleShown(now(), receipts, base64.encode(encode(ReceiptBatch, batch)), isMixed);
        if (isAwaited) this.store.handIn();
      },
      onListed: (id, payment) => payer.handleListed(now(), id, payment),
      onInherited: (id, payment, paid) => payer.handleInherited(now(), id, payment, paid),
      onLapsed: (id) => payer.handleLapsed(id),
      saved: () => this.store.saved(),
    };
  }

  /** Given if most archives have shown all that the account has paid, lately and since that time. Bills that fail together ask them once. */
  async glance(sinceMs: number, signal?: AbortSignal): Promise<Basis | undefined> {
    const freshMs = Math.max(sinceMs, performance.now() - PATIENCE_MS);
    if (!signal?.aborted) {
      if (this.#glance.askedMs < freshMs) this.#glance = { askedMs: performance.now(), read: this.look() };
      const patience = new Scope(signal).endAfter(PATIENCE_MS);
      await until(this.#glance.read, patience.signal).then(patience.end, patience.end);
    }
    const { isBehind, old, known, allowance } = this.ledger;
    if (isBehind || old.isShort || known < (allowance?.floor ?? 0n)) return undefined;
    if (this.archives.length === 0) return basisOf(Poll.judge({}, []));
    return this.#checked.askedMs >= freshMs ? this.#checked.basis : undefined;
  }

  connect(signal?: AbortSignal): Promise<void> {
    if (this.store.isCheckupDue) this.#askAhead();
    return this.#courier.connect(signal);
  }

  #askAhead(): void {
    if (this.#open.signal.aborted) return;
    this.#askingAhead ??= this.askBank({ fresh: false, signal: this.#hearingBank.signal })
      .catch((error) => {
        if (this.#hearingBank.signal.aborted) return;
        this.options.onSetback?.("bank", error);
        // A bank that is only silent is asked again at the next payment. Its customers would otherwise all turn to the archives at once.
        if (error?.retry === false && this.store.isCheckupDue) this.store.handIn();
      })
      .finally(() => {
        this.#askingAhead = undefined;
      });
  }

  async askBank({ fresh, signal }: Freshness): Promise<void> {
    const tasks = [...this.#waiters].flatMap(({ task }) => task ?? []);
    const { spending } = this.store;
    const totals = await this.#fetchTotals({ fresh, signal });
    const { allowance, released, horizon, opening, lostHistoryBefore, dailyLimit } = totals;
    const isOurs =
      this.payer.isSignerOf(allowance) || allowance.generation <= (this.ledger.allowance?.generation ?? -1n);
    if (!isOurs && !fresh) return this.askBank({ fresh: true, signal });
    ensure(isOurs, "other_key", OTHER_KEY);
    if (opening && this.ledger.old.doubts(opening, lostHistoryBefore))
      await readMostOldReceipts(this.archives, this.#reader(PATIENCE_MS), signal ?? this.#open.signal);
    if (opening) this.payer.handleOpening(opening);
    // A new device would otherwise learn of its key's payments only from the death of its first.
    if (!this.ledger.allowance && this.payer.handleFirstCount(totals.counted + released))
      void this.#courier.connect(this.#hearingBank.signal);
    this.payer.handleBank(allowance, released, tasks, dailyLimit, fresh);
    if (fresh) this.payer.horizon = horizon;
    if (!this.#hearingBank.signal.aborted) this.store.checkUp(spending, totals);
    void this.store.releases.handleWord(released, total(this.ledger.released), this.#open.signal);
    this.wake();
  }

  /**
   * A bank counts a daily limit from what its books show as spent. If a bill waits for money and that is too little, the bank and the
   * archives may have lost payments. So they get the receipts again, and a moment to count them.
   */
  async #fetchTotals({ fresh, signal }: Freshness): ReturnType<typeof fetchTotals> {
    const [{ passes }, { network }] = [this.store, this.options];
    const ask = () =>
      passes.showFor(signal, (signal) => fetchTotals(network, this.account, { fresh, signal }));
    // The bank would only ask for one.
    if (network.isClosed && !passes.current()) await this.#fetchFirstPass(signal);
    const { spent } = this.ledger;
    let totals = await ask();
    const isShort =
      totals.dailyLimit !== undefined && totals.counted < spent && totals.counted !== this.#counted;
    if (!fresh || !isShort || ![...this.#waiters].some(({ wait }) => needsBank(wait))) return totals;
    this.#counted = totals.counted;
    this.store.offerAgain();
    for (let tries = 0; tries < RECOUNTS && totals.counted < spent; tries++) {
      await pause(backoffMs(tries), signal ?? this.#open.signal);
      totals = await ask();
    }
    return totals;
  }

  /** It is a device's first request, and so shows how long a new connection takes, before any payment has been hedged for that. */
  async #fetchFirstPass(signal?: AbortSignal): Promise<void> {
    const beganMs = performance.now();
    await until(this.store.passes.replace(undefined), signal);
    const coldMs = Math.round(performance.now() - beganMs);
    const isLongLine = coldMs >= FIRST_DEADLINE_MS && coldMs <= 2 * OVERDUE_MS;
    if (isLongLine && !this.store.coldMs && !this.#open.signal.aborted) this.store.keepColdMs(coldMs);
    // Node lets the next request use the same connection only a turn later.
    await nextTurn();
  }

  /** Returns the archives' time, and goes by it from now on if the machine's clock is well ahead. */
  async checkClock(): Promise<bigint | undefined> {
    const time = await fetchTime(this.archives, this.#open.signal);
    if (time !== undefined) this.payer.handleTime(now(), time);
    return time;
  }

  /** Decides again in a moment, so that bills which are asked for together make one run. */
  wake(): void {
    if (this.#isDue) return;
    this.#isDue = true;
    // With many callers, the event loop gets a turn first.
    const soon = this.#waiters.size + this.#wanted.size > SLICE ? nextTurn() : Promise.resolve();
    void soon.then(() => {
      this.#isDue = false;
      try {
        if (!this.#open.signal.aborted && !this.#isSigning) this.#advance();
      } catch (error) {
        this.stop(error);
      }
    });
  }

  async #wait(wish: Pick<Waiter, "task" | "check" | "wantsTurn">, signal?: AbortSignal): Promise<Hex> {
    this.ensureOpen();
    signal?.throwIfAborted();
    let giveUp = () => {};
    let timer: ReturnType<typeof setTimeout> | undefined;
    const id = await new Promise<Hex>((resolve, reject) => {
      // It leaves the set as it is answered, so nothing is signed for a caller who has been told otherwise.
      const waiter: Waiter = {
        ...wish,
        resolve: (id) => this.#waiters.delete(waiter) && resolve(id),
        reject: (error) => this.#waiters.delete(waiter) && reject(error),
      };
      giveUp = () => {
        if (!this.#waiters.has(waiter)) return;
        const isCalledOff = signal?.aborted && signal.reason?.name !== "TimeoutError";
        waiter.reject(
          isCalledOff
            ? signal?.reason
            : new NotSigned(waiter.wait ?? this.payer.wait(now()) ?? { for: "turn" }),
        );
      };
      const review = () => {
        const leftMs = needsBank(waiter.wait) ? 0 : this.#progressMs + this.patienceMs - performance.now();
        if (leftMs > 0) timer = setTimeout(review, leftMs);
        else giveUp();
      };
      timer = setTimeout(review, this.patienceMs);
      if (signal) listenersOf(signal).add(giveUp);
      this.#waiters.add(waiter);
      this.#repeats.clear();
      this.wake();
    }).finally(() => {
      clearTimeout(timer);
      if (signal) listenersOf(signal).delete(giveUp);
    });
    await this.store.saved();
    return id;
  }

  #advance(): void {
    const [{ payer, ledger }, time] = [this, now()];
    const [front, waiting] = [this.#front(), this.#waiters.size];
    if (front.some(wantsBareTurn)) payer.awaitTurn(time);
    const { steps, run } = payer.plan(
      time,
      front.flatMap(({ task }) => task ?? []),
    );
    for (const waiter of front) {
      const step = waiter.task ? steps.get(waiter.task) : { wait: waiter.check?.() };
      if (!step) waiter.wait = undefined;
      else if ("refusal" in step) waiter.reject(step.refusal);
      else if ("follow" in step) waiter.resolve(step.follow);
      else if (step.wait) waiter.wait = step.wait;
      else waiter.resolve("");
    }
    if (run) return void this.#sign(run, front).catch((error) => this.stop(error));
    if (waiting > FRONT && this.#waiters.size < waiting)
      void pause(0, this.#open.signal).then(() => this.wake());
    const wantsTurn = this.#front().some((waiter) => waiter.wantsTurn);
    if (wantsTurn || this.signers > 0) payer.sweep(time, wantsTurn);
    for (const { id } of wantsTurn ? ledger.transfers : [])
      if (!ledger.held.has(id) || ledger.calledOff.has(id)) this.want(id);
    const isBusy = wantsTurn || this.#wanted.size > 0;
    for (const { id } of isBusy ? ledger.cancels : []) if (!ledger.adopted.has(id)) this.want(id);
    const unsent = [...ledger.transfers].filter(
      ({ id }) =>
        this.#wanted.has(id) && !this.#together.has(id) && !this.#deliveries.has(id) && this.#isOwnToSend(id),
    );
    while (unsent.length > FEW) void this.#deliverTogether(unsent.splice(0, MAX_RUN_BILLS));
    for (const pending of [ledger.cancels, ledger.transfers]) {
      const window = [...pending]
        .filter(({ id }) => this.#wanted.has(id) && !this.#together.get(id)?.isFresh)
        .slice(0, WINDOW);
      for (const outgoing of window) if (!this.#deliveries.has(outgoing.id)) void this.#deliver(outgoing);
    }
    for (const errand of this.#needs(time)) if (!this.#errands.has(errand)) void this.#run(errand);
  }

  /** A cancel's receipt does not count as progress, since payments that keep dying bring ever more of those. */
  #isProgress(entry: LedgerEntry): boolean {
    if (!("state" in entry)) return "confirmed" in entry;
    return entry.state === "confirmed" && !isCancel(this.ledger.get(entry.id).payment.terms);
  }

  #front(): Waiter[] {
    const front: Waiter[] = [];
    for (const waiter of this.#waiters) if (front.push(waiter) === FRONT) break;
    return front;
  }

  #isOwnAndWanted(id: Hex): boolean {
    return this.#wanted.has(id) && !this.ledger.adopted.has(id);
  }

  #isOwnToSend(id: Hex): boolean {
    return !this.ledger.held.has(id) && !this.ledger.calledOff.has(id) && !this.ledger.adopted.has(id);
  }

  /** Nothing else is decided meanwhile. A run that is dropped here has been neither saved nor shown to anyone. */
  async #sign(run: Unsigned, front: Waiter[]): Promise<void> {
    const [{ network, key }, byTask] = [this.options, new Map(front.map((waiter) => [waiter.task, waiter]))];
    const waiters = run.tasks.map((task) => byTask.get(task) as Waiter);
    let ids: Hex[] | undefined;
    if (run.terms.length <= FEW) ids = this.payer.sign(run);
    else {
      this.#isSigning = true;
      const signing = await inSlices(run.terms, (slice) =>
        slice.map(async (terms) => {
          const id = paymentId(network, terms);
          return added(id, { terms, signature: await key.signQuickly("tl/payment", id) });
        }),
      );
      const signed = await Promise.all(signing);
      await nextTurn();
      this.#isSigning = false;
      if (waiters.every((waiter) => this.#waiters.has(waiter))) ids = run.commit(signed);
    }
    if (ids && (run.leavesLittle || this.store.isCheckupDue)) this.#askAhead();
    for (const [at, id] of ids?.entries() ?? []) waiters[at]?.resolve(id);
    this.wake();
  }

  /** Whatever gets no receipt in this way is soon sent by itself too, which also brings proofs of death. */
  async #deliverTogether(all: OutgoingPayment[]): Promise<void> {
    const together = { scope: new Scope(this.#open.signal), left: all.length, isFresh: true };
    const { signal } = together.scope;
    for (const { id } of all) this.#together.set(id, together);
    const onOverdue = () => {
      together.isFresh = false;
      this.wake();
    };
    try {
      await this.store.saved();
      void pause(FIRST_DEADLINE_MS, signal).then(onOverdue);
      await this.#courier.deliverAll({
        signal,
        onOverdue,
        unpaid: () =>
          new Map(
            all
              .filter(({ id }) => this.#together.has(id) && this.#isOwnToSend(id))
              .map(({ id, payment }) => [id, payment]),
          ),
        onReceipts: (receipts, batch) => {
          this.#verified = new Map(receipts.map((paid) => [paid.id, paid]));
          try {
            this.payer.handleReceipts(now(), receipts, batch);
            // A run has few votes for its many payments, and so is always handed in.
            this.store.handIn();
          } catch (error) {
            this.stop(error);
          }
        },
      });
    } catch (error) {
      this.stop(error);
    }
  }

  #needs({ steadyMs }: Now): Set<Errand> {
    const [{ ledger }, needs] = [this, new Set<Errand>()];
    for (const { wantsTurn, wait } of this.#front()) {
      if (wantsTurn && this.payer.isCatchingUp(wait)) needs.add("head");
      if (needsBank(wait) || wait?.for === "allowance" || wait?.for === "turn") needs.add("bank");
      else if (wait?.for === "sweep" || (wait?.for === "history" && this.payer.doubtedTerm !== undefined))
        needs.add("history").add("bank");
      else if (wait?.for !== "payment" || ledger.held.has(wait.id) || ledger.isBehind) needs.add("history");
    }
    for (const [id, delivery] of this.#deliveries) {
      // A cancel that only completes a release gets no receipt.
      if (ledger.cancels.has(ledger.get(id))) needs.add("history");
      if (steadyMs >= newsDueMs(delivery) && this.signers > 0) needs.add("news").add("history");
    }
    if (this.payer.allowanceDoubt && this.payer.allowanceDoubt !== this.#askedAbout) needs.add("bank");
    if (this.#waiters.size > 0 || this.signers > 0) needs.add("pause");
    return needs;
  }

  /** Runs an errand, and holds the next of its kind back for a while. */
  async #run(errand: Errand): Promise<void> {
    const { signal } = this.#open;
    this.#errands.add(errand);
    try {
      if (errand === "history") await this.readHistory(PATIENCE_MS);
      if (errand === "head") await this.#readHead();
      if (errand === "bank") await this.#askBankForWaiters();
      if (errand === "news") await this.#readNews();
    } catch (error) {
      if (!signal.aborted) this.options.onSetback?.(errand, error);
    }
    const repeats = this.#repeats.get(errand) ?? 0;
    this.#repeats.set(errand, repeats + 1);
    if (errand === "pause" || repeats > 0)
      await pause(backoffMs(errand === "pause" ? 0 : repeats - 2), signal);
    this.#errands.delete(errand);
    this.wake();
  }

  async #readHead(): Promise<void> {
    await pause(HEAD_EVERY_MS, this.#open.signal);
    if (!this.payer.isCatchingUp(this.payer.wait(now()))) return;
    const patience = new Scope(this.#open.signal).endAfter(PATIENCE_MS);
    const head = await fetchHead(this.archives, this.#reader(PATIENCE_MS), patience.signal).finally(
      patience.end,
    );
    this.payer.handleHead(
      now(),
      head,
      this.#front().flatMap(({ task }) => task ?? []),
      BigInt(this.#front().filter(wantsBareTurn).length),
    );
  }

  /** A bill that waits for a payment, or for the history, may turn out to be paid, and so hears of no refusal yet. */
  async #askBankForWaiters(): Promise<void> {
    this.#askedAbout = this.payer.allowanceDoubt;
    let isBarred = false;
    // A new device learns the amendments meanwhile. That opens the connections over which it may have to read its line.
    // It leaves the gateways out, or its courier would take a warm connection for a short line.
    if (!this.ledger.allowance && this.#courier.nodes.followsNetwork)
      this.store.passes.canvass(undefined, false);
    // A task that still waits for the bank after one answer is about to be refused.
    const fresh = this.#front().some(
      ({ task, wait }) => task && wait?.for === "bank" && this.payer.hasAskedBank(task),
    );
    try {
      await this.askBank({ fresh, signal: this.#open.signal });
    } catch (error) {
      isBarred = error instanceof TallylineError && REFUSALS.includes(error.code);
      const isPassing = error instanceof TallylineError && error.retry;
      const isRefused = (wait?: Wait) =>
        isBarred ? wait?.for !== "payment" && wait?.for !== "history" : wait?.for === "bank" && !isPassing;
      for (const { wait, reject } of this.#waiters) if (isRefused(wait)) reject(error);
      throw error;
    } finally {
      if (!isBarred) this.payer.handleBankEnd(this.#askedAbout);
      this.wake();
    }
  }

  /** Asks the archives whether validators will vote on the open payments, since a gateway's word is no reason to cancel one. */
  async #readNews(): Promise<void> {
    const [{ network }, { signal }, { bank }] = [this.options, this.#open, parseAccount(this.account)];
    const act = (time?: bigint) => this.signers > 0 && this.payer.callOffBarred(now(), time);
    const askedMs = performance.now();
    const due = [...this.#deliveries.values()].filter((it) => askedMs >= newsDueMs(it));
    const handleTime = (time?: bigint) => {
      if (time !== undefined) for (const delivery of due) delivery.askedMs = askedMs;
      act(time);
    };
    await Promise.all([
      this.checkClock().then(handleTime),
      fetchAmendments(network, [bank], signal, () => true, this.archives).then(() => act()),
    ]);
    if (!signal.aborted) this.store.saveAmendments(bank);
  }

  refusalOf(id: Hex): BankRefusal | undefined {
    return this.#deliveries.get(id)?.refusal;
  }

  async #deliver({ id, payment }: OutgoingPayment): Promise<void> {
    const [{ ledger }, scope, sinceMs] = [this, new Scope().showing(this.store.passes), performance.now()];
    const delivery: Delivery = { scope, sinceMs, overdueMs: Infinity };
    this.#deliveries.set(id, delivery);
    try {
      await this.store.saved();
      const fate = await this.#courier.deliver(payment, {
        id,
        signal: scope.signal,
        ageMs: sinceMs - (this.#wanted.get(id)?.firstSentMs ?? sinceMs),
        isOld: ledger.adopted.has(id),
        onOverdue: () => {
          delivery.overdueMs = performance.now();
        },
        onBarred: (refusal) => {
          delivery.refusal = refusal;
        },
        withheld: () => ledger.held.has(id) || ledger.calledOff.has(id),
        fill: (holes, gateway) => this.#fill(holes, gateway, scope.signal),
      });
      this.#verified = new Map([[id, fate]]);
      if (scope.signal.aborted) return;
      if (delivery.overdueMs < Infinity && fate.verdict === "confirmed" && !ledger.adopted.has(id))
        this.store.handIn(1);
      this.payer.handleFate(now(), fate);
    } catch (error) {
      if (!scope.signal.aborted) this.stop(error);
    }
  }

  async #fill(holes: Range[], gateway: string, signal: AbortSignal): Promise<void> {
    if (performance.now() < this.#nextFillMs) return;
    this.#nextFillMs = performance.now() + FILL_EVERY_MS;
    await Promise.all(
      this.payer.fill(now(), holes).map((cancel) => this.#courier.repeat(cancel, gateway, signal)),
    );
  }

  /** Stops working on a payment, and tells its callers. */
  #letGo(id: Hex): void {
    for (const tell of this.#wanted.get(id)?.callers ?? []) tell(this.#verified.get(id));
    this.#deliveries.get(id)?.scope.end();
    const together = this.#together.get(id);
    if (together && --together.left === 0) together.scope.end();
    this.#together.delete(id);
    this.#wanted.delete(id);
    this.#deliveries.delete(id);
  }
}
