// A wallet's decisions (protocol §9): when to sign, on which range, and what to cancel. No I/O, and time is an argument.
//
// A wallet cannot tell that it is an old copy, or one of two devices, and it need not. It signs a run of bills only at `known`, below
// which it has verified a receipt or a release for every point, and says so in each payment. Validators confirm two payments only if
// they are of one run, or if the signer of the higher knew the lower. So no bill is paid twice. All the rest only keeps payments from dying.

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { TallylineError } from "../error.js";
import { type Account, parseAccount } from "../protocol/account.js";
import { Allowance } from "../protocol/allowance.js";
import { decode, encode, fixed, type Hex } from "../protocol/codec.js";
import { diedOfDeadline } from "../protocol/death.js";
import type { Network } from "../protocol/network.js";
import {
  isCancel,
  MAX_ISSUED_AHEAD,
  MAX_LIFETIME,
  Payment,
  paymentId,
  rangeOf,
  signPayment,
  type Terms,
} from "../protocol/payment.js";
import { base64 } from "../protocol/platform.js";
import { deathBy, type Fate, type Paid, type Settlement, voidsIn } from "../protocol/proof.js";
import {
  covers,
  cutAtEdges,
  greatest,
  joined,
  least,
  overlap,
  type Range,
  total,
  uncovered,
} from "../protocol/range.js";
import { areRivals, runOf } from "../protocol/rivals.js";
import type { SecretKey } from "../protocol/signature.js";
import { type Added, added, claimOf, type Ledger, type LedgerEntry, subjectOf } from "./ledger.js";
import { heldBack, type Opening } from "./old-line.js";
import type { OutgoingPayment } from "./outgoing.js";
import { isClaim, isKnock, type Knock, Turns } from "./turns.js";
import { bankBehind, type Wait } from "./wait.js";

/** The most bills in a run. The protocol allows 4,096, but these fit in one request, and hold this thread only briefly. */
export const MAX_RUN_BILLS = 512;
/** No payment joins a run while so many are open. */
const MAX_OPEN = 16_384;
const SALT_BYTES = 16;
const Salt = fixed(SALT_BYTES);
const RANDOM_RUN_MS = 3_600_000;
/** After this many runs in a row with no receipt, the next waits. */
const QUICK_RUNS = 2;
const FIRST_PAUSE_MS = 50;
const LONGEST_PAUSE_MS = 4000;
/** How often a task that only waits for its turn is judged again. Thousands may wait behind thousands of receipts. */
const REJUDGE_MS = 500;
/** For how long a doubted allowance is not used. A bank that hangs must leave a payment the rest of its second. */
const DOUBTED_MS = 300;
/** How long the network's word on the time stays fresh. A steady clock stops while its machine sleeps. */
const CHECKED_FOR = 10_000_000n;
/** For so long a bank that may lack some money is asked again, before a bill is told so. */
const LAGGING_MS = 6000;
/** A bank clears what lies beyond the limit only while the line stands still. So cancelling in steps rests after so many, for so long. */
const STEPS = 16;
const REST_MS = 1000;

export interface Now {
  /** Microseconds since the Unix epoch. It dates payments, and may be wrong. */
  time: bigint;
  steadyMs: number;
  /** The machine's time of day, if `time` is the network's. */
  machineTime?: bigint;
  /** Whether `time` has just come from the network, since the machine's clock has proved wrong. */
  isChecked?: boolean;
}

/** A payment that has no range yet. */
export type Draft = Pick<Terms, "payee" | "amount" | "reference" | "issuedAt" | "deadline">;

export type Judgement = { follow: Hex } | { wait: Wait } | { sign: Draft };

/** A bill or a pay-back that a caller wants. */
export interface Task {
  /** It is to be signed alone, and not sent. */
  readonly isHeld?: boolean;
  /** Whether another device could pay the same thing, as it can all but a bill with no reference. */
  readonly isNamed: boolean;
  /** A payment that is not dead and may be for it, and whether that is surely what it asks for. */
  earlier(): { outgoing: OutgoingPayment; isSame: boolean } | undefined;
  /** `run` has the drafts that would be signed with it, by subject. It throws to refuse. */
  judge(now: Now, run: ReadonlyMap<string, Draft>): Judgement;
  onSigned?(now: Now): void;
}

export type Step = { follow: Hex } | { wait: Wait } | { refusal: TallylineError };

/** A run that lacks only its signatures. */
export interface Unsigned {
  tasks: Task[];
  terms: Terms[];
  /** Whether it leaves less than it takes, under a limit that was not fetched for it. The next run may then need a new allowance. */
  leavesLittle: boolean;
  /** Records the run, and returns its ids. If the wallet has meanwhile learned what bears on it, it does nothing. */
  commit(payments: Added[]): Hex[] | undefined;
}

/** The drafts that are to be signed together, and where they start and end. */
interface Plan extends Range {
  drafts: Map<Task, Draft>;
  bySubject: Map<string, Draft>;
  /** What keeps a new run from starting. Payments with no reference may still join the random one. */
  obstacle: Wait | undefined;
}

const latestOf = (receipts: Paid[]): string =>
  String(receipts.reduce((time, it) => greatest(time, it.timestamp), 0n));

export class Payer {
  /** Counts the signs of being behind. Only a list that was asked for after the last one clears them. */
  doubts = 0;
  /** The term of the bank's key, if the end of that key would explain every sign of being behind. */
  doubtedTerm: number | undefined;
  /** Set by a death that a revoked allowance would explain. Whatever is signed under such an allowance dies too. */
  allowanceDoubt: { untilMs: number } | undefined;
  /** Set if, by its last fresh answer, the bank may lack money that came by this time. */
  horizon: bigint | undefined;
  /** Since when each task has lacked money by a bank that may lack some. */
  readonly #doubtedSinceMs = new WeakMap<Task, number>();
  /** The bank's last word. It decides only whether to wait, and what balance to show. */
  #bank: { limit: bigint; released: bigint; dailyLimit?: bigint } | undefined;
  /** What the bank's first answer counted. Reaching that ends the doubt which it raised, with no wait for a list. */
  #counted: { settled: bigint; doubts: number } | undefined;
  /** The tasks that the bank has answered since they began. */
  readonly #askedBank = new WeakSet<Task>();
  /** Those of them for which the bank has polled the archives. No other is refused on its word. */
  readonly #askedFresh = new WeakSet<Task>();
  /** When each task was last found to lack nothing but its turn, and how much it would pay. */
  readonly #queued = new WeakMap<Task, { atMs: number; amount: bigint }>();
  /** The run that payments with no reference may still join. It is never saved. */
  #randomRun: { run: Hex; end: bigint; sinceMs: number } | undefined;
  /** Counts whatever a run that is being signed must not overlook. */
  #upsets = 0;
  #fruitlessRuns = 0;
  #pausedUntilMs = 0;
  /** How many cancels it has cut at the limit, and until when it cuts no more. */
  #steps = 0;
  #restingUntilMs = 0;
  readonly #turns = new Turns();
  /** The network's time at some moment, once the machine's has proved wrong. */
  #anchor: { machine: Now; time: bigint } | undefined;

  constructor(
    private readonly network: Network,
    private readonly key: SecretKey,
    private readonly account: Account,
    readonly ledger: Ledger,
    /** Given each entry after the ledger. No payment may be sent until its entry is durable. */
    private readonly save: (entry: LedgerEntry) => void,
  ) {}

  /** What has been released, and by the bank's last word is not yet back in the limit. */
  get returning(): bigint {
    return this.unreturned(total(this.ledger.released));
  }

  /** What the account has been paid. */
  get paidIn(): bigint {
    const { allowance, released } = this.ledger;
    const [limit, bank] = [allowance?.limit ?? 0n, this.#bank ?? { limit: 0n, released: 0n }];
    // A bank that was restored may have forgotten releases that are in the allowance which the wallet has kept.
    return limit - (bank.limit < limit ? greatest(bank.released, total(released)) : bank.released);
  }

  /** What the account has been paid, less what it has paid or is paying. */
  get balance(): bigint {
    const { settled, released, transfers } = this.ledger;
    const used = total([...transfers].map(claimOf).reduce(joined, settled));
    return greatest(0n, this.paidIn + total(released) - used);
  }

  /** How much of a total that was once released the bank has yet to give back. */
  unreturned(released: bigint): bigint {
    return greatest(0n, released - (this.#bank?.released ?? released));
  }

  /** The time by which the wallet goes. */
  corrected(now: Now): Now {
    if (!this.#anchor) return now;
    const { machine, time } = this.#anchor;
    const elapsed = BigInt(Math.round((now.steadyMs - machine.steadyMs) * 1000));
    const isChecked = machine.time <= now.time && now.time < machine.time + CHECKED_FOR;
    return { time: time + elapsed, steadyMs: now.steadyMs, machineTime: now.time, isChecked };
  }

  /** What stands between the wallet and its next run. */
  wait(now: Now): Wait | undefined {
    const { isBehind, transfers, known, allowance } = this.ledger;
    const [open] = transfers;
    // The pause comes first. What was read before it would be stale again, and the next run would die too.
    if (now.steadyMs < Math.max(this.#pausedUntilMs, this.#turns.givenUntilMs)) return { for: "turn" };
    if (isBehind) return { for: "history" };
    if (this.ledger.old.isShort) return { for: "old_receipts" };
    if (open) return { for: "payment", id: open.id };
    if (allowance && known < allowance.floor)
      return { for: "proofs", range: { start: known, end: allowance.floor } };
    if (now.steadyMs < (this.allowanceDoubt?.untilMs ?? 0)) return { for: "allowance" };
    return known < this.#reached ? { for: allowance ? "sweep" : "bank" } : undefined;
  }

  /** Some claim waits for its turn. */
  awaitTurn(machine: Now): void {
    this.#turns.handleWant(machine.steadyMs);
    const knock = this.#turns.pollNearer(this.ledger.known);
    if (knock) this.#knock(this.corrected(machine), knock);
  }

  /** Signs as one run the tasks whose turn has come, and says what each task is to do. */
  advance(machine: Now, tasks: Task[]): Map<Task, Step> {
    const { steps, run } = this.plan(machine, tasks);
    const ids = run ? this.sign(run) : [];
    for (const [at, task] of run?.tasks.entries() ?? []) steps.set(task, { follow: ids[at] as Hex });
    for (const task of tasks)
      if (!steps.has(task)) steps.set(task, { wait: { for: "payment", id: ids[0] as Hex } });
    return steps;
  }

  /** Signs and records a run that has just been planned. */
  sign({ terms, commit }: Unsigned): Hex[] {
    return (
      commit(
        terms.map((it) => added(paymentId(this.network, it), signPayment(this.network, this.key, it))),
      ) ?? []
    );
  }

  /** The first half of `advance`. A task has no step if it is in the run, or must wait for it. */
  plan(machine: Now, tasks: Task[]): { steps: Map<Task, Step>; run?: Unsigned } {
    const [now, steps] = [this.corrected(machine), new Map<Task, Step>()];
    if (tasks.length > 0) this.awaitTurn(machine);
    const obstacle = this.wait(now);
    if (obstacle?.for !== "payment" || now.steadyMs > (this.#randomRun?.sinceMs ?? 0) + RANDOM_RUN_MS)
      this.#randomRun = undefined;
    const [joining, start] = [this.#randomRun, this.#randomRun?.end ?? this.ledger.known];
    const plan: Plan = { start, end: start, drafts: new Map(), bySubject: new Map(), obstacle };
    for (const task of tasks) {
      if (plan.drafts.size === MAX_RUN_BILLS) break;
      try {
        const step = this.#consider(now, task, plan);
        if (step) steps.set(task, step);
      } catch (refusal) {
        if (!(refusal instanceof TallylineError)) throw refusal;
        steps.set(task, { refusal });
      }
    }
    if (plan.drafts.size === 0) return { steps };
    if (joining || this.#takeTurn(now, plan.end))
      return { steps, run: this.#unsigned(now, plan, joining?.run) };
    for (const task of plan.drafts.keys()) steps.set(task, { wait: { for: "history" } });
    return { steps };
  }

  /**
   * Signs the cancels for the payments that are called off, and if `isWhole` for every other point in the next run's way. Each lies between two edges of
   * known payments, since a validator gives a cancel its yes only if the whole range is free.
   */
  sweep(machine: Now, isWhole: boolean): void {
    const [now, { allowance, ahead, cancels, calledOff, adopted, transfers, settled, known }] = [
      this.corrected(machine),
      this.ledger,
    ];
    if (!allowance || now.steadyMs < this.#pausedUntilMs) return;
    const wanted =
      isWhole && this.wait(now)?.for === "sweep"
        ? [{ start: known, end: this.#reached }]
        : [...transfers].filter(({ id }) => calledOff.has(id)).map(claimOf);
    const isLive = ({ id, payment: { terms } }: OutgoingPayment) =>
      !adopted.has(id) &&
      terms.allowance.term >= allowance.term &&
      terms.allowance.generation >= allowance.generation &&
      terms.issuedAt <= now.time + MAX_ISSUED_AHEAD &&
      now.time < terms.deadline;
    const live = [...cancels].filter(isLive).map(claimOf);
    const isStep = ({ end }: Range) => end > allowance.limit && wanted.some((range) => range.end > end);
    const pieces = wanted
      .reduce<Range[]>(joined, [])
      .flatMap((range) => uncovered(this.#cancellable(range, allowance), settled))
      .flatMap((gap) => cutAtEdges(gap, [...ahead].map(claimOf)))
      .filter(({ start, end }) => !live.some((it) => it.start === start && it.end === end))
      .filter((piece) => now.steadyMs >= this.#restingUntilMs || !isStep(piece));
    if (pieces.some(isStep) && ++this.#steps % STEPS === 0) this.#restingUntilMs = now.steadyMs + REST_MS;
    if (pieces.length > 0)
      this.record({ signed: pieces.map((piece) => encoded(this.#signCancel(now, piece))) });
  }

  /** Signs a cancel only for its reference, if it is the wallet's turn. It takes the first free point, so it hurts no payment. */
  signNote(machine: Now, reference: Uint8Array): Hex | undefined {
    const [now, start] = [this.corrected(machine), this.ledger.known];
    if (this.wait(now) || !this.#takeTurn(now, start + 1n)) return undefined;
    this.#turns.handleRun(now.steadyMs, this.ledger.spent);
    const cancel = this.#signCancel(now, { start, end: start + 1n }, reference);
    this.record({ top: String(start + 1n) });
    this.record({ signed: [encoded(cancel)] });
    return paymentId(this.network, cancel.terms);
  }

  /** Cancels for the holes that a validator names. Only settled points are cancelled, so they change nothing and need not be saved. */
  fill(machine: Now, holes: Range[]): Payment[] {
    const { allowance, settled } = this.ledger;
    if (!allowance) return [];
    return holes
      .map((hole) => this.#cancellable(hole, allowance))
      .flatMap((hole) => uncovered(hole, uncovered(hole, settled)).slice(0, 1))
      .map((piece) => this.#signCancel(this.corrected(machine), piece));
  }

  /** From now on the payment is shown to nobody, and `sweep` races it with a cancel. */
  callOff(id: Hex, by: "owner" | "wallet"): void {
    const { transfers, calledOff } = this.ledger;
    if (!transfers.has(this.ledger.get(id)) || calledOff.get(id) === by || calledOff.get(id) === "owner")
      return;
    this.#randomRun = undefined;
    this.record({ calledOff: id, by });
  }

  /** Notes whether a caller has left without hearing how a payment ended. That matters only if it has no reference. */
  setAbandoned(id: Hex, is: boolean): void {
    const { terms } = this.ledger.get(id).payment;
    if (terms.reference.length === 0 && !isCancel(terms) && this.ledger.abandoned.has(id) !== is)
      this.record({ abandoned: id, is });
  }

  /** The journal has just been read. Sorts the payments with no reference whose calls ended with the program. */
  handleRestart(): void {
    const { transfers, old, held, adopted, abandoned, unheard, orphaned, cutShort } = this.ledger;
    for (const { id, payment } of [...transfers, ...old.pending])
      if (
        payment.terms.reference.length === 0 &&
        !isCancel(payment.terms) &&
        !adopted.has(id) &&
        !unheard.has(id)
      )
        this.record({ unheard: [id], is: true });
    // The machine's clock may be fast, so a payment is forgotten only by the date of a later one that validators took.
    const final = [...unheard].map((id) => this.ledger.get(id)).filter(({ state }) => state === "confirmed");
    const time = final.reduce((time, { payment }) => greatest(time, payment.terms.issuedAt), 0n);
    for (const id of unheard) {
      if (held.has(id) || abandoned.has(id)) continue;
      if (this.ledger.get(id).state === "pending") orphaned.add(id);
      else if (time < this.ledger.timeOf(id) + MAX_LIFETIME) cutShort.add(id);
      else unheard.delete(id);
    }
  }

  /** There is a sign that the account has payments which the wallet does not know. */
  handleDoubt(): void {
    this.doubts++;
    this.doubtedTerm = undefined;
    this.#upsets++;
    this.#randomRun = undefined;
    if (!this.ledger.isBehind) this.record({ behind: true });
  }

  /** The bank's first answer counts so many points as `settled`. Says whether the wallet must read them, as a new device must. */
  handleFirstCount(settled: bigint): boolean {
    if (settled <= this.ledger.known || this.ledger.isBehind) return false;
    this.handleDoubt();
    this.#counted = { settled, doubts: this.doubts };
    return true;
  }

  /** If the bank has a later key, the payments died of the old one's end, which is no sign that the key has paid elsewhere. */
  #reviewDoubt(): void {
    if (this.doubtedTerm === undefined || (this.ledger.allowance?.term ?? 0) <= this.doubtedTerm) return;
    this.doubtedTerm = undefined;
    if (this.ledger.isBehind) this.record({ behind: false });
  }

  /** A verified proof for a payment that the ledger has. */
  handleFate(machine: Now, fate: Fate): void {
    const [{ ledger }, { terms }] = [this, fate.payment];
    if (ledger.get(fate.id).state !== "pending") return;
    if (fate.verdict === "confirmed") {
      // A later round suggests that a dead payment's yeses lie ahead. Look for them, or they would split each further payment
      // too.
      if (fate.round > 0) this.handleDoubt();
      this.handleSettlement(machine, fate);
      return;
    }
    const isLate = diedOfDeadline(fate);
    if (isLate && fate.timestamp > this.corrected(machine).time)
      this.#anchor = { machine, time: fate.timestamp };
    // Catch up unless the deadline explains the death. Every other reason for a no lasts, and would hit the same range again.
    const isOnlySign = !ledger.isBehind || this.doubtedTerm !== undefined;
    if (!isLate) this.handleDoubt();
    if (!isLate && fate.round === 0 && fate.rivals.length === 0 && !ledger.adopted.has(fate.id)) {
      this.allowanceDoubt = { untilMs: machine.steadyMs + DOUBTED_MS };
      if (isOnlySign) this.doubtedTerm = terms.allowance.term;
      this.#reviewDoubt();
    }
    if (isCancel(terms)) this.#fruitlessRuns++;
    this.#recordFate(machine, fate);
  }

  /** Verified receipts for payments that the ledger has, and the batch that they all came in, in base64. */
  handleReceipts(now: Now, receipts: Paid[], batch: string): void {
    const { transfers, adopted } = this.ledger;
    const run = receipts[0]?.payment.terms.run ?? null;
    const hasNoRivals =
      run !== null &&
      [...transfers].every(({ id, payment }) => payment.terms.run === run && !adopted.has(id));
    if (hasNoRivals && receipts.every(({ round }) => round === 0)) {
      const confirmed = [...new Set(receipts.map(({ id }) => id))].filter((id) =>
        transfers.has(this.ledger.get(id)),
      );
      if (confirmed.length === 0) return;
      this.#handleWin();
      this.record({
        confirmed,
        atMs: Number(now.time / 1000n),
        receipts: batch,
        timestamp: latestOf(receipts),
      });
    } else for (const paid of receipts) this.handleFate(now, paid);
  }

  /** As `handleReceipts`, for the account's transfers on consecutive ranges, which an archive has shown. */
  handleShown(now: Now, receipts: Paid[], batch: string, isMixed = false): void {
    const { ledger } = this;
    const isNew = ({ id, payment }: Paid) =>
      !covers(ledger.settled, rangeOf(payment.terms)) && !ledger.has(id);
    // An open transfer may be a rival, whose proof of death is one of these receipts.
    const rest = receipts.filter((paid) => {
      const isPlain = isNew(paid) && ledger.transfers.size === 0;
      if (!isPlain) this.handleSettlement(now, paid);
      return isPlain;
    });
    const [payments, last] = [rest.map(({ id, payment }) => added(id, payment)), rest.at(-1)];
    if (!last) return;
    this.record({ adopted: payments.map((it) => it.encoded) }, payments);
    this.record({
      confirmed: rest.map(({ id }) => id),
      atMs: Number(now.time / 1000n),
      receipts: batch,
      timestamp: latestOf(receipts),
      ...(isMixed && { isMixed }),
    });
    this.#handleAdopted(now, last.payment);
  }

  /** A verified receipt or release of the account's. It proves the death of its rivals, so a cancel needs no archive. */
  handleSettlement(now: Now, settlement: Settlement): void {
    const { ledger } = this;
    const points =
      settlement.verdict === "released" ? settlement.points : [rangeOf(settlement.payment.terms)];
    if (points.every((range) => covers(ledger.settled, range))) return;
    const isRival = (it: OutgoingPayment) =>
      settlement.verdict === "released"
        ? points.some((range) => overlap(range, claimOf(it)))
        : it.id !== settlement.id && areRivals(it.payment.terms, settlement.payment.terms);
    for (const { payment } of [...ledger.transfers].filter(isRival))
      this.#recordFate(now, deathBy(this.network, payment, settlement));
    if (settlement.verdict === "released") {
      for (const { endorsement } of voidsIn(this.network, settlement.proof))
        this.#handleSeen(now, endorsement.payment.terms);
      const released = points.map(({ start, end }): [string, string] => [String(start), String(end)]);
      this.record({ released, atMs: Number(now.time / 1000n), proof: base64.encode(settlement.proof) });
      return;
    }
    this.#adopt(now, settlement.id, settlement.payment);
    if (!ledger.adopted.has(settlement.id) && isClaim(settlement.payment.terms)) this.#handleWin();
    this.#recordFate(now, settlement);
  }

  /** A valid payment of the account's, with its allowance verified, that an archive says has a yes. */
  handleListed(now: Now, id: Hex, payment: Payment): void {
    const [{ settled, top }, claim] = [this.ledger, rangeOf(payment.terms)];
    if (covers(settled, claim)) return;
    this.#adopt(now, id, payment);
    if (claim.end > top) this.record({ top: String(claim.end) });
    // A later copy of the journal has sent it.
    if (this.ledger.held.has(id)) this.record({ sent: id });
  }

  /** An archive has come to the end of a list that was asked for when there had been so many `doubts`. */
  handleListEnd(doubts: number): void {
    if (this.ledger.isBehind && doubts === this.doubts && !this.#turns.pollApproach(this.ledger))
      this.record({ behind: false });
  }

  /** Whether this wait is for what another device has paid. */
  isCatchingUp(wait: Wait | undefined): boolean {
    return wait?.for === "history" || (wait?.for === "payment" && this.ledger.adopted.has(wait.id));
  }

  /** While these tasks, and claims of so many more `points`, wait for the history, an archive shows a valid transfer of the account's that ends at `head`. */
  handleHead(machine: Now, head: bigint, tasks: Task[], points = 0n): void {
    const [now, { ledger }] = [this.corrected(machine), this];
    const needed = tasks.reduce((sum, task) => sum + (this.#queued.get(task)?.amount ?? 0n), points);
    if (needed === 0n || head <= ledger.known || !this.isCatchingUp(this.wait(now))) return;
    const room = (ledger.allowance?.limit ?? 0n) - head - needed;
    const knock = this.#turns.pollOutrun(now.steadyMs, ledger, head, room);
    if (knock) this.#knock(now, knock);
  }

  /** The bank's verified answer to a question that was asked for `tasks`. */
  handleBank(
    allowance: Allowance,
    released: bigint,
    tasks: Task[] = [],
    dailyLimit?: bigint,
    fresh = true,
  ): void {
    this.allow(allowance);
    this.#bank = { limit: allowance.limit, released, dailyLimit };
    for (const task of tasks) this.#askedBank.add(task);
    for (const task of fresh ? tasks : []) this.#askedFresh.add(task);
  }

  /** Whether the bank has answered a question that was asked for this task. */
  hasAskedBank(task: Task): boolean {
    return this.#askedBank.has(task);
  }

  /** The bank has answered, or failed to answer, a question that was asked after this doubt arose. */
  handleBankEnd(doubt: Payer["allowanceDoubt"]): void {
    if (doubt === this.allowanceDoubt) this.allowanceDoubt = undefined;
  }

  /** What the bank says of the account's line of format 1. It must come before the first allowance, without which nothing is signed. */
  handleOpening(opening: Opening): void {
    if (JSON.stringify(opening) !== JSON.stringify(this.ledger.old.opening)) this.record({ opening });
  }

  /** A valid payment of the account's of format 1, with its verified receipt if it has one. */
  handleInherited(now: Now, id: Hex, payment: Payment, paid?: Fate): void {
    if (!this.ledger.has(id)) this.record({ inherited: encoded(payment) });
    if (paid && this.ledger.get(id).state === "pending") this.#recordFate(now, paid);
  }

  /** No log confirms this payment of format 1, whether or not the archives have that log, or else it is only a cancel. */
  handleLapsed(lapsed: Hex): void {
    if (this.ledger.old.uncounted.some(({ id }) => id === lapsed)) this.record({ lapsed });
  }

  /** Takes a verified allowance, if it is for this key and newer than the last. */
  allow(allowance: Allowance): void {
    const last = this.ledger.allowance;
    const gain = last
      ? BigInt(allowance.term - last.term) ||
        allowance.generation - last.generation ||
        allowance.limit - last.limit ||
        allowance.floor - last.floor
      : 1n;
    if (this.isSignerOf(allowance) && gain > 0n)
      this.record({ allowance: base64.encode(encode(Allowance, allowance)) });
    this.#reviewDoubt();
  }

  isSignerOf({ signer }: Allowance): boolean {
    return (signer ?? parseAccount(this.account).key) === this.key.publicKey;
  }

  /** A time that most archives have not passed. A clock that is well beyond it is given up. */
  handleTime(machine: Now, time: bigint): void {
    if (this.corrected(machine).time > time + MAX_ISSUED_AHEAD) this.#anchor = { machine, time };
  }

  /** Calls off the payments that validators will not vote on, as a verified amendment or the archives' time shows. */
  callOffBarred(machine: Now, time: bigint | undefined): void {
    for (const { id, payment } of this.ledger.transfers) {
      if (this.ledger.held.has(id)) continue;
      const isEarly = time !== undefined && payment.terms.issuedAt > time + MAX_ISSUED_AHEAD;
      if (isEarly) this.#anchor = { machine, time };
      if (isEarly || this.#refusal(payment.terms.payee)?.code === "suspended") this.callOff(id, "wallet");
    }
  }

  record(entry: LedgerEntry, decoded?: Added[]): void {
    const isReceipt =
      "state" in entry && entry.state === "confirmed" && this.ledger.transfers.has(this.ledger.get(entry.id));
    if (!(isReceipt || "confirmed" in entry || "allowance" in entry || "unheard" in entry)) this.#upsets++;
    this.ledger.apply(entry, decoded);
    this.save(entry);
    if (!this.#counted || this.ledger.known < this.#counted.settled) return;
    const { doubts } = this.#counted;
    this.#counted = undefined;
    this.handleListEnd(doubts);
  }

  /** Every point below this must be settled before the next run. A knock that has died counts only if it is said to have a yes. */
  get #reached(): bigint {
    const { top, settled, cancels } = this.ledger;
    const knocks = [...cancels].filter(({ payment }) => isKnock(payment.terms)).map(claimOf);
    return [...knocks, ...settled.slice(-1)].reduce((reached, { end }) => greatest(reached, end), top);
  }

  /** Adds the task to the plan if it can. It gives no step for one that is in the plan, or must wait for the plan's payments. */
  #consider(now: Now, task: Task, plan: Plan): Step | undefined {
    if (plan.obstacle && now.steadyMs < (this.#queued.get(task)?.atMs ?? -Infinity) + REJUDGE_MS)
      return { wait: plan.obstacle };
    this.#queued.delete(task);
    const judgement = task.judge(now, plan.bySubject);
    const old = this.#oldPaymentOf(judgement);
    if (old && !this.#askedFresh.has(task)) return { wait: { for: "bank" } };
    if (old)
      return this.ledger.old.awaitsArchives(old)
        ? { wait: { for: "old_receipts" } }
        : { refusal: heldBack(old) };
    if (!("sign" in judgement)) return judgement;
    const [draft, { drafts, bySubject, obstacle }] = [judgement.sign, plan];
    const refusal = this.#refusal(draft.payee);
    if (refusal) return { refusal };
    const subject = draft.reference.length > 0 ? subjectOf(draft) : undefined;
    const left = (this.ledger.allowance?.limit ?? 0n) - plan.end;
    const isFull = this.ledger.transfers.size + drafts.size >= MAX_OPEN;
    if (obstacle && (!this.#randomRun || isFull || subject || task.isHeld || draft.amount > left)) {
      // Close the random run, or later payments could go on joining it, and this task would wait for ever.
      this.#randomRun = undefined;
      this.#queued.set(task, { atMs: now.steadyMs, amount: draft.amount });
      return { wait: obstacle };
    }
    const [first] = drafts.keys();
    const fits = !task.isHeld && !first?.isHeld && draft.amount <= left;
    if (first && (!fits || (subject && bySubject.has(subject)))) return undefined;
    if (draft.amount > left) return this.#lackMoney(now, task, draft.amount, left);
    drafts.set(task, draft);
    if (subject) bySubject.set(subject, draft);
    plan.end += draft.amount;
    return undefined;
  }

  /** The pending payment of format 1 that a task depends on. No validator can end it. */
  #oldPaymentOf(judgement: Judgement): Hex | undefined {
    const awaited = "wait" in judgement && judgement.wait.for === "payment" ? judgement.wait.id : undefined;
    const id = "follow" in judgement ? judgement.follow : awaited;
    return id && this.ledger.old.pending.has(this.ledger.get(id)) ? id : undefined;
  }

  #lackMoney({ steadyMs }: Now, task: Task, amount: bigint, left: bigint): Step {
    if (!this.#askedBank.has(task)) return { wait: { for: "bank" } };
    if (amount <= left + this.returning) return { wait: { for: "release" } };
    if (!this.#askedFresh.has(task)) return { wait: { for: "bank" } };
    const spendable = greatest(left + this.returning, 0n);
    const dailyLimit = this.#bank?.dailyLimit;
    if (this.horizon !== undefined && dailyLimit === undefined) {
      const sinceMs = this.#doubtedSinceMs.get(task) ?? steadyMs;
      this.#doubtedSinceMs.set(task, sinceMs);
      return steadyMs < sinceMs + LAGGING_MS
        ? { wait: { for: "bank" } }
        : { refusal: bankBehind(this.network, spendable) };
    }
    const today =
      dailyLimit === undefined
        ? ""
        : ` today; the account's daily limit is ${this.network.format(dailyLimit)}`;
    const message = `only ${this.network.format(spendable)} can be spent${today}`;
    const members = { spendable: String(spendable), dailyLimit: dailyLimit?.toString() };
    return { refusal: new TallylineError("insufficient", message, true, members) };
  }

  #unsigned(now: Now, { start, end, drafts, bySubject }: Plan, joining: Hex | undefined): Unsigned {
    let next = start;
    const bills = [...drafts.values()].map((draft) => {
      next += draft.amount;
      return { ...draft, start: next - draft.amount, end: next };
    });
    const isHeld = [...drafts.keys()].some((task) => task.isHeld);
    const isRandom = bySubject.size === 0 && !isHeld;
    const run = joining ?? (isRandom ? hex.encode(randomBytes(16)) : bills.length > 1 ? runOf(bills) : null);
    const [tasks, upsets] = [[...drafts.keys()], this.#upsets];
    const commit = (payments: Added[]) => {
      if (upsets !== this.#upsets) return undefined;
      if (!joining) {
        this.#fruitlessRuns++;
        this.#turns.handleRun(now.steadyMs, this.ledger.spent);
        this.#randomRun = run && isRandom ? { run, end, sinceMs: now.steadyMs } : undefined;
      }
      if (this.#randomRun) this.#randomRun.end = end;
      this.record({ signed: payments.map((it) => it.encoded), ...(isHeld && { held: true }) }, payments);
      const unheard = payments.filter((_, at) => !tasks[at]?.isNamed).map(({ id }) => id);
      if (unheard.length > 0) this.record({ unheard, is: true });
      for (const [at, task] of tasks.entries()) {
        if (!task.isNamed) this.ledger.takenOver.set(task, (payments[at] as Added).id);
        task.onSigned?.(now);
      }
      return payments.map(({ id }) => id);
    };
    const salts = randomBytes(SALT_BYTES * bills.length);
    return {
      tasks,
      terms: bills.map((bill, at) =>
        this.#terms(bill, bill.start, run, salts.subarray(SALT_BYTES * at, SALT_BYTES * (at + 1))),
      ),
      leavesLittle:
        (this.ledger.allowance?.limit ?? 0n) - end < end - start &&
        !tasks.some((it) => this.hasAskedBank(it)),
      commit,
    };
  }

  /** Whether to claim the points from `known` to `end` now. If too many claims have lost, it knocks instead. */
  #takeTurn(now: Now, end: bigint): boolean {
    const room = (this.ledger.allowance?.limit ?? 0n) - end;
    const knock = this.#turns.pollKnock(now.steadyMs, this.ledger, room);
    if (knock) this.#knock(now, knock);
    return !knock;
  }

  /** See `turns.ts`. The next run waits until every point below the knock is settled. */
  #knock(now: Now, { point, reference }: Knock): void {
    const range = { start: point, end: point + 1n };
    const { settled, allowance } = this.ledger;
    if (!allowance || point < allowance.floor || point > allowance.limit || covers(settled, range)) return;
    // A long pause of its own would use up the turn that it asks for.
    this.#fruitlessRuns = 0;
    this.handleDoubt();
    this.record({ signed: [encoded(this.#signCancel(now, range, reference))] });
  }

  #signCancel({ time }: Now, { start, end }: Range, reference: Uint8Array = new Uint8Array()): Payment {
    const dates = { issuedAt: time, deadline: time + this.network.longestDeadline };
    const draft = { payee: this.account, amount: end - start, reference, ...dates };
    return signPayment(this.network, this.key, this.#terms(draft, start, null));
  }

  #terms(
    { payee, amount, reference, issuedAt, deadline }: Draft,
    offset: bigint,
    run: Hex | null,
    salt: Uint8Array = randomBytes(SALT_BYTES),
  ): Terms {
    const { allowance, known } = this.ledger;
    if (!allowance) throw new Error("a wallet signs only with an allowance");
    return {
      format: 2,
      network: this.network.tag,
      payer: this.account,
      payee,
      amount,
      reference,
      issuedAt,
      deadline,
      offset,
      known: least(known, offset),
      run,
      salt: decode(Salt, salt),
      allowance: { ...allowance },
    };
  }

  /** The part of a range that a cancel under this allowance can have. */
  #cancellable({ start, end }: Range, { floor, limit }: Allowance): Range {
    return { start: greatest(start, floor), end: least(end, limit + 1n) };
  }

  #handleWin(): void {
    this.#fruitlessRuns = 0;
    this.#turns.handleWin();
  }

  #adopt(now: Now, id: Hex, payment: Payment): void {
    if (this.ledger.has(id)) return;
    this.record({ adopted: encoded(payment) });
    this.#handleAdopted(now, payment);
  }

  #handleSeen(machine: Now, terms: Terms): void {
    const idle = this.corrected(machine).time - greatest(terms.issuedAt, this.ledger.paidAt);
    this.#turns.handleSeen(machine.steadyMs, terms, Number(idle / 1000n));
  }

  #handleAdopted(now: Now, payment: Payment): void {
    this.#handleSeen(now, payment.terms);
    this.#randomRun = undefined;
    // Take the payment's allowance only if we have one already. The first must come from the bank, with its word on format 1.
    if (this.ledger.allowance) this.allow(payment.terms.allowance);
  }

  #recordFate({ time, steadyMs }: Now, fate: Fate): void {
    const { id, verdict, proof } = fate;
    if (verdict === "dead") {
      this.#randomRun = undefined;
      // The pause is random, so that two devices which have collided do not do so again.
      const pauseMs = Math.min(FIRST_PAUSE_MS * 2 ** (this.#fruitlessRuns - QUICK_RUNS), LONGEST_PAUSE_MS);
      if (this.#fruitlessRuns >= QUICK_RUNS) this.#pausedUntilMs = steadyMs + pauseMs * 2 * Math.random();
    }
    const dated = fate.verdict === "confirmed" && { timestamp: latestOf([fate]) };
    this.record({ id, state: verdict, atMs: Number(time / 1000n), proof: base64.encode(proof), ...dated });
  }

  #refusal(payee: Account): TallylineError | undefined {
    return this.network.refusal(parseAccount(this.account).bank, parseAccount(payee).bank);
  }
}

const encoded = (payment: Payment) => base64.encode(encode(Payment, payment));
