// A wallet's decisions (protocol §9): which range to claim, and what to cancel. No I/O, and time is an argument.
//
// A wallet cannot tell that its journal is an old copy, and neither a clock nor an archive's silence can tell it.
// Validators' votes can. It signs a bill only when every point below that is taken (see line.ts). So of two confirmed
// payments, whoever signed the higher knew the lower, and they are not for one bill.
//
// That allows one bill at a time, or one *batch*. The wallet fixes each waiting bill's range. It then signs the first bill, the
// *leader*, in turn, and salts that signature with a hash of the plan. An honest validator votes for a payment once, and its vote
// names one signature. So a receipt that has no vote for another signature allows those bills on those ranges and nothing else,
// and a twin with the same memory signs only rivals. Any other copy that pays higher up has seen an honest vote of that receipt. So
// it has the same plan, or has skipped to the leader's reach, which no plan passes, and has waited until all those ranges were taken.
//
// Payments with no reference name no bill, and need only be found again. A payment's *reach* is a point above it that anyone
// can work out from its terms. The process that signed it and holds its receipt may sign many of those at once, up to that
// point. Another copy either adopts that payment, or finds in its own journal that it was busy, and in both cases it skips
// to the reach. It then cancels what it has skipped, a *sweep*, and so kills or meets whatever was signed there.

import { sha256 } from "@noble/hashes/sha2.js";
import { hex } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { type Hex, U64_MAX } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import {
  AUTOMATIC,
  canBePaidBack,
  isKeep,
  isKeepLike,
  keepNames,
  payBackOf,
  payBackReference,
} from "../protocol/payback.js";
import {
  type Account,
  type Allowance,
  compete,
  isCancel,
  type Payment,
  parseAccount,
  paymentId,
  rangeOf,
  signPayment,
  type Terms,
  verifyPayment,
} from "../protocol/payment.js";
import { greatest, least, overlap, type Range, uncovered } from "../protocol/range.js";
import type { Endorsement } from "../protocol/receipt.js";
import { isWeak, type SecretKey, signatureHolds } from "../protocol/signature.js";
import { covers, cutAtEdges, Line } from "./line.js";

const FLOOR_AGE_MS = 3_600_000;
/** Validators refuse a payment that is issued further ahead of their clocks. */
export const MAX_ISSUED_AHEAD_MS = 30_000;
/** A sweep uses up the points that it covers. This bound lets a line last for millions of sweeps. */
const MAX_REACH = 1n << 40n;
/** How long a request's first keep waits for its receipt before it may be repeated. */
const FIRST_KEEP_PATIENCE_MS = 5000;
/** Fewer bills are as quick one after another. */
const BATCH = { fewest: 3, most: 4096 };

/** What must happen before a wallet signs another bill. */
export type Wait =
  | { for: "history" | "sweep" | "release" }
  | { for: "payment"; id: Hex; isPostdated?: true }
  | { for: "proofs"; range: Range };

/** The bill's turn has not come, and it has not been signed. */
export class NotSigned extends TallylineError {
  constructor(readonly wait: Wait) {
    super("not_signed", `the wallet waits for ${describe(wait)}; no new bill was signed`, true);
  }
}

/** Two released keeps at one point end a request in two ways, and either may have had a receipt. */
export class Tied extends TallylineError {
  constructor(readonly keeps: Hex[]) {
    super("tied", `no archive has proved either of the keeps ${keeps.join(" and ")} dead`, true);
  }
}

/** A keep has no point of the line to take until the bank has released one. */
export class NoUnit extends TallylineError {
  constructor(cause: unknown) {
    const advice = "Money that is left in the account avoids this wait, at one unit for each request";
    const reason = (cause as Error).message;
    const message = `the account has no unit left to record a request's end with, and needs its bank: ${reason}. ${advice}`;
    super("no_unit", message, true);
  }
}

function describe(wait: Wait): string {
  switch (wait.for) {
    case "history":
      return "an archive to list what its key has paid, since it may be an old copy";
    case "payment":
      if (wait.isPostdated)
        return `the date of its payment ${wait.id}, which is ahead of this clock; \`cancel\` it if the clock was fast`;
      return `the validators' votes on its payment ${wait.id}, which \`fate\` sends and \`cancel\` calls off; if a suspension of this account's bank bars it, cancel it or wait for the bank's resumption`;
    case "sweep":
      return "the cancel of what it skipped, or what dead payments left behind";
    case "proofs":
      return `an archive with the whole history to show what became of its line from ${wait.range.start} to ${wait.range.end}`;
    case "release":
      return "its bank to give back money that it has cancelled";
  }
}

export const reachOf = (terms: Terms) => least(terms.allowance.limit, rangeOf(terms).end + MAX_REACH);

/** A cancel that validators refuse for its date holds no range: a fresh one may race it, since their votes add up. */
const isPostdatedCancel = (outgoing: OutgoingPayment, nowMs: number) =>
  isCancel(outgoing.payment.terms) && isPostdated(outgoing, nowMs);

const isPostdated = ({ payment: { terms } }: OutgoingPayment, nowMs: number) =>
  terms.issuedAt > BigInt(nowMs + MAX_ISSUED_AHEAD_MS) * 1000n;

/** A payment that may yet die is neither an answer nor a reason to refuse. */
function ensureSettled(outgoing: OutgoingPayment): OutgoingPayment {
  if (outgoing.state === "pending") throw new NotSigned({ for: "payment", id: outgoing.id });
  return outgoing;
}

const claimOf = ({ payment }: OutgoingPayment) => rangeOf(payment.terms);

/** A payment that this key has signed. */
export interface OutgoingPayment {
  readonly id: Hex;
  readonly payment: Payment;
  /** A cancel is `released` if it has no receipt, but the bank gives its amount back all the same. */
  state: "pending" | "confirmed" | "dead" | "released";
  settledAtMs?: number;
}

export interface Bill {
  payee: Account;
  /** In minor units. */
  amount: bigint;
  /** Up to 36 bytes. With the payee it names the bill, so that asking to pay it again pays nothing more. */
  reference?: string | Uint8Array;
  /** Microseconds since the Unix epoch. From then on, nothing is signed for it. */
  expiresAt?: bigint;
}

export interface Refund {
  /** In minor units. By default, all that has not been paid back. */
  amount?: bigint;
  /**
   * From 1. Asking for the same number again pays nothing more. By default it is that of an unfinished refund of the same
   * amount, or else the next. A second refund of one amount must give it, since nothing else tells that from a retry of the first.
   */
  number?: number;
}

const bytesOf = (reference: string | Uint8Array) =>
  typeof reference === "string" ? new TextEncoder().encode(reference) : reference.slice();

export class WalletState {
  readonly #outgoing = new Map<Hex, OutgoingPayment>();
  readonly #pending = new Set<OutgoingPayment>();
  readonly line: Line;
  #next = 0n;
  /** Where the highest payment ends. */
  #end = 0n;
  /** The highest floor that any payment names. Validators may refuse a cancel below it. */
  #highestFloor = 0n;
  /**
   * The points that count as closed only on the bank's word. The logs may hold too few votes to show a restored wallet that they
   * are taken, so the floor stays below them, and that wallet can still cancel them.
   */
  readonly #unproved: Range[] = [];
  /** There has been a sign that the key has made payments which the wallet does not know, and it has not caught up since. */
  isBehind = false;
  /** Whether an archive has listed the key's payments since the wallet was opened, and since it last adopted one. */
  isListed = false;
  /** The point up to which the journal says that many payments may be signed at once. */
  busy: bigint | undefined;
  /** The payment that this process signed after saying so. Its receipt is the permission. */
  leader: Hex | undefined;
  /** The bills with a reference that callers are trying to have signed. While one is here, a batch may sign it. */
  readonly waiting = new Set<Bill>();
  /** The plan of a leader that this process has signed. It is never saved: another process sweeps its ranges. */
  #batch: { leader: Hex; plan: [Bill, Range][]; end: bigint } | undefined;
  /** How much the bank last said that it has released. It decides only whether to wait, and to go on sending. */
  releasedByBank: bigint | undefined;
  /** Until the bank has given one, not even a keep fits. */
  #allowance: Allowance = { limit: -1n, signature: "00".repeat(64) };

  constructor(
    private readonly network: Network,
    private readonly key: SecretKey,
    private readonly account: Account,
  ) {
    const isVoid = (id: Hex) => this.get(id).state === "dead" || isCancel(this.get(id).payment.terms);
    this.line = new Line(network.quorum, isVoid);
  }

  get payments(): OutgoingPayment[] {
    return [...this.#outgoing.values()];
  }

  /** It is below zero while the wallet has claimed more than the allowance that it knows. */
  get spendable(): bigint {
    return this.#allowance.limit - this.#next;
  }

  /** Where the next payment starts. */
  get next(): bigint {
    return this.#next;
  }

  get pending(): OutgoingPayment[] {
    return [...this.#pending];
  }

  /** The lowest points below the next bill that are not taken. */
  get untaken(): Range | undefined {
    return uncovered({ start: 0n, end: this.#next }, this.line.taken)[0];
  }

  /** Nothing can have been confirmed above a free point, so a cancel up to here shows that an archive's list was not short. */
  get aboveAll(): bigint {
    return least(this.#allowance.limit, this.#end + 1n);
  }

  /** What has been cancelled, and by the bank's last word is not yet back in the limit. */
  get returning(): bigint {
    return this.unreturned(this.releasedTotal);
  }

  /** All that the wallet has seen released. */
  get releasedTotal(): bigint {
    return this.line.released.reduce((sum, { start, end }) => sum + end - start, 0n);
  }

  /** How much of that total, as it once stood, the bank has yet to give back. */
  unreturned(released: bigint): bigint {
    return greatest(0n, released - (this.releasedByBank ?? released));
  }

  /** The cancels that need no receipt any more. Only the bank can say so, since a liar's vote may be in no log. */
  released(nowMs: number): OutgoingPayment[] {
    if (this.isBehind || this.releasedByBank === undefined || this.returning > 0n) return [];
    return this.pending
      .filter((it) => isCancel(it.payment.terms) && covers(this.line.released, claimOf(it)))
      .filter((it) => !this.#awaitsReceipt(nowMs, it));
  }

  /**
   * Whether a cancel is a keep that goes on being sent, though its unit is released. Only its receipt ends a request, and that takes
   * more votes. They may never come, so in the end it is repeated, which is always safe. Each repeat waits twice as long, so that
   * no quorum is too slow. One that has a rival does not wait, since the vote may be split.
   */
  #awaitsReceipt(nowMs: number, cancel: OutgoingPayment): boolean {
    const { reference, issuedAt } = cancel.payment.terms;
    const says = hex.encode(reference);
    if (!isKeep(cancel.payment.terms) || isPostdatedCancel(cancel, nowMs)) return false;
    const others = this.payments.filter((it) => it !== cancel);
    const repeats = others.filter((it) => isKeepLike(it.payment.terms, says)).length;
    const isYoung = nowMs < Number(issuedAt / 1000n) + FIRST_KEEP_PATIENCE_MS * 2 ** Math.min(repeats, 16);
    return isYoung && !others.some((it) => overlap(claimOf(it), claimOf(cancel)));
  }

  has(id: Hex): boolean {
    return this.#outgoing.has(id);
  }

  get(id: Hex): OutgoingPayment {
    const outgoing = this.#outgoing.get(id);
    ensure(outgoing, "unknown_payment", `the wallet has no payment ${id}`);
    return outgoing;
  }

  /** Takes a verified allowance. Limits only grow, so the highest is the newest. It says whether this is higher. */
  allow(allowance: Allowance): boolean {
    const isHigher = allowance.limit > this.#allowance.limit;
    if (isHigher) this.#allowance = allowance;
    return isHigher;
  }

  /** Takes a valid payment, and returns its id. It is adopted if another copy of the wallet signed it. */
  hold(payment: Payment, isAdopted = false): Hex {
    const { terms } = payment;
    const ours = terms.payer === this.account && terms.network === this.network.tag;
    ensure(ours, "wrong_account", "the payment is from another account or network");
    const id = paymentId(this.network, terms);
    if (this.has(id)) return id;
    this.#outgoing.set(id, { id, payment, state: "pending" });
    this.#pending.add(this.get(id));
    this.#end = greatest(this.#end, rangeOf(terms).end);
    this.#highestFloor = greatest(this.#highestFloor, terms.floor);
    this.allow(terms.allowance);
    this.skip(isAdopted && !isCancel(terms) ? reachOf(terms) : this.#end);
    if (isAdopted) this.fallBehind();
    return id;
  }

  /** No bill is to be signed below this point. */
  skip(point: bigint): void {
    this.#next = greatest(this.#next, point);
  }

  fallBehind(): void {
    [this.isBehind, this.isListed, this.leader, this.#batch] = [true, false, undefined, undefined];
  }

  settle(id: Hex, state: "confirmed" | "dead" | "released", settledAtMs: number): void {
    const outgoing = Object.assign(this.get(id), { state, settledAtMs });
    this.#pending.delete(outgoing);
    if (state === "released") this.#unproved.push(...uncovered(claimOf(outgoing), this.line.closed));
    if (state !== "dead") this.line.close(claimOf(outgoing), isCancel(outgoing.payment.terms));
    this.line.recount(claimOf(outgoing));
  }

  /** What stands between the wallet and knowing that every point below its next bill is taken. */
  wait(nowMs: number): Wait | undefined {
    if (this.isBehind && !this.isListed) return { for: "history" };
    const leader = this.#awaitedLeader();
    if (leader) return { for: "payment", id: leader };
    const hole = this.untaken;
    if (!hole) return this.unclaimed(nowMs).length > 0 ? { for: "sweep" } : undefined;
    const point = { start: hole.start, end: hole.start + 1n };
    // Below a floor a cancel gets no more votes. If its own are too few, the rest are other payments'.
    const isStalled = ({ id, payment }: OutgoingPayment) =>
      hole.start < this.#highestFloor && isCancel(payment.terms) && this.line.votersOf(id).size > 0;
    const holder = this.pending.find(
      (it) => overlap(claimOf(it), point) && !isPostdatedCancel(it, nowMs) && !isStalled(it),
    );
    // It gets no rival unasked: it is valid once its date comes, and whoever has seen both can then split the vote.
    if (holder && isPostdated(holder, nowMs)) return { for: "payment", id: holder.id, isPostdated: true };
    if (holder) return { for: "payment", id: holder.id };
    if (hole.start >= this.#highestFloor) return { for: "sweep" };
    return { for: "proofs", range: { start: hole.start, end: least(hole.end, this.#highestFloor) } };
  }

  /** The points that are not taken, or not surely released, and that no payment is on its way to take. */
  unclaimed(nowMs: number): Range[] {
    const claims = this.pending.filter((it) => !isPostdatedCancel(it, nowMs)).map(claimOf);
    const { taken, released, closed } = this.line;
    // Below a floor a cancel gets no more votes.
    const unsure = released.flatMap((it) =>
      uncovered(it, [...closed, { start: 0n, end: this.#highestFloor }]),
    );
    const sure = taken.flatMap((it) => uncovered(it, unsure));
    return uncovered({ start: 0n, end: this.#next }, [...claims, ...sure]);
  }

  /** Whether it is a cancel that is sent, even if it is dead, until the bank has released its range: its votes count for that. */
  awaitsRelease(id: Hex): boolean {
    const [it, { released, closed }] = [this.get(id), this.line];
    const isOpenCancel = it.state === "pending" && isCancel(it.payment.terms);
    return isOpenCancel && covers(released, claimOf(it)) && !covers(closed, claimOf(it));
  }

  /**
   * The cancels for what is unclaimed. Each is cut at the edges of the dead payments. So if known payments kill it, their
   * votes take the whole of its range.
   */
  sweep(nowMs: number): Payment[] {
    this.#batch = undefined;
    const claims = this.payments.map(claimOf);
    return this.unclaimed(nowMs)
      .flatMap((hole) => uncovered(hole, [{ start: 0n, end: this.#highestFloor }]))
      .flatMap((hole) => cutAtEdges(hole, claims))
      .map((piece) => this.#sign(nowMs, this.account, piece, new Uint8Array()));
  }

  /** Whether a payment with no reference that ends here may be signed beside others. */
  isWithinReach(end: bigint): boolean {
    const hasReceipt = this.leader !== undefined && this.get(this.leader).state === "confirmed";
    return hasReceipt && end <= (this.busy ?? 0n);
  }

  /** The payment for a bill: the one that it already has unless that is dead, or else a new one to `hold`. See `endOfBatch`. */
  pay(nowMs: number, bill: Bill): Payment {
    const isForged = typeof bill.reference === "object" && payBackOf({ reference: bill.reference });
    ensure(!isForged, "malformed", "that is a pay-back's reference, and only `refund` may use one");
    const payment = this.#pay(nowMs, bill);
    const isInTurn = this.waiting.has(bill) && !this.paymentFor(bill);
    return isInTurn ? this.#leadBatch(nowMs, payment) : payment;
  }

  /** Where the ranges end, if this new payment leads a batch. The journal must skip to there before it has the payment. */
  endOfBatch(id: Hex): bigint | undefined {
    return this.#batch?.leader === id ? this.#batch.end : undefined;
  }

  /**
   * Looks for the key's other signatures among verified votes, before they are counted. Each shows a twin with another plan, and
   * then this may return a point to skip to. Only a liar votes for a signature that does not hold, and that shows nothing.
   */
  lookForTwin(id: Hex, { parts }: Endorsement): bigint | undefined {
    const [{ terms, signature }, key] = [this.get(id).payment, this.key.publicKey];
    const isTwins = (other: Hex) => other !== signature && signatureHolds(key, "tl/payment", id, other);
    if (isCancel(terms) || !parts.some(({ place }) => isTwins(place.signature))) return undefined;
    if (this.#batch?.leader === id) this.#batch = undefined;
    return reachOf(terms) > this.#next ? reachOf(terms) : undefined;
  }

  /** The payments to `hold` that this confirmed one leads. The range of a bill that nobody waits for any more is swept. */
  signBatch(nowMs: number, confirmed: Hex): Payment[] {
    if (this.#batch?.leader !== confirmed) return [];
    const due = this.#batch.plan.filter(([bill]) => this.waiting.has(bill) && this.#isDue(nowMs, bill));
    this.#batch = undefined;
    return due.map(([{ payee, reference = "" }, range]) =>
      this.#sign(nowMs, payee, range, bytesOf(reference)),
    );
  }

  /**
   * The leader whose receipt will have the plan's ranges used, so that they are not to be swept. It may never have one, so this
   * lasts only until it has a rival, or the callers in its plan have given up.
   */
  #awaitedLeader(): Hex | undefined {
    const leader = this.#batch && this.#outgoing.get(this.#batch.leader);
    if (leader?.state !== "pending" || !this.#batch?.plan.some(([bill]) => this.waiting.has(bill))) return;
    const hasRival = this.pending.some((it) => it !== leader && overlap(claimOf(it), claimOf(leader)));
    return hasRival ? undefined : leader.id;
  }

  /** The same payment, or if enough other bills wait, one that leads them. */
  #leadBatch(nowMs: number, payment: Payment): Payment {
    const nameOf = ({ payee, reference = "" }: Bill) => `${payee} ${hex.encode(bytesOf(reference))}`;
    const [{ terms }, plan] = [payment, [] as [Bill, Range][]];
    const names = new Map([[nameOf(terms), terms.amount]]);
    let { end } = rangeOf(terms);
    for (const bill of [...this.waiting].slice(0, BATCH.most)) {
      if (!this.#isDue(nowMs, bill) || names.has(nameOf(bill)) || end + bill.amount > reachOf(terms))
        continue;
      names.set(nameOf(bill), bill.amount);
      plan.push([bill, { start: end, end: end + bill.amount }]);
      end += bill.amount;
    }
    if (names.size < BATCH.fewest) return payment;
    const [leader, salt] = [
      paymentId(this.network, terms),
      hex.encode(sha256(bytesOf([...names].join("\n")))),
    ];
    this.#batch = { leader, plan, end };
    return { terms, signature: this.key.signSalted("tl/payment", leader, salt) };
  }

  #isDue(nowMs: number, bill: Bill): boolean {
    const [{ amount, expiresAt, payee, reference = "" }, { bank }] = [bill, parseAccount(this.account)];
    const isValid = amount > 0n && bytesOf(reference).length <= 36 && !isWeak(parseAccount(payee).key);
    const isInTime = expiresAt === undefined || BigInt(nowMs) * 1000n < expiresAt;
    return (
      isValid && isInTime && !this.network.refusal(bank, parseAccount(payee).bank) && !this.paymentFor(bill)
    );
  }

  /** As `pay`, for a pay-back of the payment `id` to this account. Together, those of one payment never exceed it. */
  payBack(nowMs: number, id: Hex, original: Terms, { amount, number }: Refund): Payment {
    ensure(original.payee === this.account, "wrong_payment", `payment ${id} was not to this account`);
    ensure(canBePaidBack(original), "not_refundable", `payment ${id} is itself a pay-back, or a cancel`);
    // Until then, a refund that ended long ago may look unfinished.
    if (this.isBehind) this.#ensureTurn(nowMs);
    const earlier = this.payBacks(id);
    const left = earlier.reduce((left, { payment }) => left - payment.terms.amount, original.amount);
    const numberOf = ({ payment }: OutgoingPayment) => payBackOf(payment.terms)?.number ?? AUTOMATIC;
    const isAskedFor = (outgoing: OutgoingPayment) =>
      amount === undefined || outgoing.payment.terms.amount === amount;
    const isUnfinished = (outgoing: OutgoingPayment) =>
      outgoing.state === "pending" &&
      numberOf(outgoing) !== AUTOMATIC &&
      (amount === undefined ? left <= 0n : isAskedFor(outgoing));
    const same = earlier.find((outgoing) =>
      number === undefined ? isUnfinished(outgoing) : numberOf(outgoing) === number,
    );
    if (same) {
      if (!isAskedFor(same) && this.isWithheld(same.id)) ensureSettled(same);
      ensure(isAskedFor(same), "reference_taken", `payment ${same.id} has that number, but another amount`);
      return same.payment;
    }
    // It is signed once, for all that is left. If an unfinished refund then died, the payer would stay short.
    const unfinished = earlier.find(({ state }) => state === "pending");
    if (number === AUTOMATIC && unfinished) throw new NotSigned({ for: "payment", id: unfinished.id });
    const next = 1 + Math.max(0, ...earlier.map(numberOf));
    // The caller may have timed out, and a till or another bill have finished that refund since.
    const twin = earlier.find((it) => numberOf(it) !== AUTOMATIC && it.payment.terms.amount === amount);
    if (twin && number === undefined) {
      const advice = `ask for number ${numberOf(twin)} to see it, or for number ${next} to make another`;
      throw new TallylineError("repeated", `refund ${twin.id} has that amount, and is final; ${advice}`);
    }
    ensure(
      left > 0n && (amount ?? left) <= left,
      "too_much",
      `only ${this.network.format(greatest(left, 0n))} of payment ${id} is left to pay back`,
    );
    // A till would take it for the whole of what it owes.
    ensure(
      number !== AUTOMATIC || (amount ?? left) === left,
      "malformed",
      "pay-back number 0 is for all that is left; a refund of a part has a number from 1",
    );
    const reference = payBackReference({ original: id, number: number ?? next });
    return this.#pay(nowMs, { payee: original.payer, amount: amount ?? left, reference });
  }

  /**
   * The confirmed keep of the request that `proposal` is for, or else a new one to `hold`. `dead` are released keeps whose
   * proofs of death the caller has verified.
   *
   * A keep is signed in its turn, so its signer knows every keep below it that could be confirmed. If it knows any, the new keep
   * repeats the highest. So all the confirmed keeps of a request say the same.
   */
  keep(nowMs: number, proposal: Hex, dead: Hex[] = []): Payment {
    const keeps = this.payments.filter(
      ({ id, state, payment }) =>
        state !== "dead" && isKeepLike(payment.terms, proposal) && !dead.includes(id),
    );
    const confirmed = keeps.find(({ state }) => state === "confirmed");
    if (confirmed) return confirmed.payment;
    // Or a burst could go on being signed, and its turn never come.
    this.leader = undefined;
    this.#ensureTurn(nowMs);
    keeps.forEach(ensureSettled);
    // The rest were released with no receipt here, but a lost copy of the wallet may have had one.
    const says = ({ payment }: OutgoingPayment) => hex.encode(payment.terms.reference);
    const highest = keeps.sort((a, b) => Number(claimOf(a).start - claimOf(b).start)).pop();
    const rival =
      highest && keeps.find((it) => says(it) !== says(highest) && overlap(claimOf(it), claimOf(highest)));
    if (rival) throw new Tied([highest.id, rival.id]);
    if (!highest) this.#ensureNotReturned(proposal);
    // It needs no money, since a cancel may take the first point above the limit.
    this.#ensureMoney(0n);
    const reference = hex.decode(highest ? says(highest) : proposal);
    return this.#sign(nowMs, this.account, { start: this.#next, end: this.#next + 1n }, reference);
  }

  /** Money that the merchant has refunded before its request ended pays nothing. */
  #ensureNotReturned(proposal: Hex): void {
    const refund = this.payments.find(({ state, payment }) => {
      const payBack = state === "dead" ? undefined : payBackOf(payment.terms);
      return payBack && keepNames(proposal, payBack.original);
    });
    if (refund) ensureSettled(refund);
    ensure(!refund, "returned", `payment ${refund?.id} pays back the payment that was to be kept`);
  }

  /** The pay-backs of a payment that are not dead. */
  payBacks(original: Hex): OutgoingPayment[] {
    return this.payments.filter(
      ({ state, payment }) => state !== "dead" && payBackOf(payment.terms)?.original === original,
    );
  }

  #pay(nowMs: number, { payee, amount, reference = "", expiresAt }: Bill): Payment {
    ensure(typeof amount === "bigint", "malformed", "an amount is a bigint, such as 350n");
    ensure(payee !== this.account, "to_self", "a payment to oneself is a cancel, and moves no money");
    const [bytes, earlier] = [bytesOf(reference), this.paymentFor({ payee, reference })];
    if (earlier) {
      const same = earlier.payment.terms.amount === amount;
      // A wallet that is behind, or has called it off, may have yet to learn that it died.
      if (!same && earlier.state === "pending" && this.isBehind) this.#ensureTurn(nowMs);
      if (!same && this.isWithheld(earlier.id)) ensureSettled(earlier);
      ensure(same, "reference_taken", `payment ${earlier.id} is for the same bill, but another amount`);
      return earlier.payment;
    }
    const isInTime = expiresAt === undefined || BigInt(nowMs) * 1000n < expiresAt;
    if (!isInTime && this.isBehind) this.#ensureTurn(nowMs);
    ensure(
      isInTime,
      "expired",
      "the request has expired, and this wallet knows of no payment for it; ask for a new one",
    );
    // A payment that no validator will stamp would hold its money until it was cancelled, and hold up every later bill.
    const refusal = this.network.refusal(parseAccount(this.account).bank, parseAccount(payee).bank);
    if (refusal) throw refusal;
    // Such a bill ends a burst, or others could go on being signed and its turn never come.
    if (bytes.length > 0) this.leader = undefined;
    if (!this.isWithinReach(this.#next + amount)) this.#ensureTurn(nowMs);
    this.#ensureMoney(amount);
    return this.#sign(nowMs, payee, { start: this.#next, end: this.#next + amount }, bytes);
  }

  #ensureMoney(amount: bigint): void {
    if (amount <= this.spendable) return;
    if (amount <= this.spendable + this.returning) throw new NotSigned({ for: "release" });
    throw new TallylineError(
      "insufficient",
      `only ${this.network.format(greatest(this.spendable, 0n))} can be spent`,
      true,
    );
  }

  #ensureTurn(nowMs: number): void {
    const wait = this.wait(nowMs);
    if (wait) throw new NotSigned(wait);
  }

  /** The cancels, old and new, for whatever of a payment's range is neither spent nor released. */
  cancel(nowMs: number, id: Hex): Payment[] {
    const outgoing = this.get(id);
    const rivals = this.pending.filter(
      (it) => overlap(claimOf(it), claimOf(outgoing)) && !isPostdatedCancel(it, nowMs),
    );
    // A second cancel beside one that is on its way could only split the vote.
    const cancels = rivals.filter((rival) => isCancel(rival.payment.terms));
    // A settled payment's rivals are not the ones being called off.
    const spared = (outgoing.state === "pending" ? cancels : rivals).map(claimOf);
    const sign = (range: Range) => this.#sign(nowMs, this.account, range, new Uint8Array());
    return [
      ...cancels.filter((cancel) => cancel.id !== id).map((cancel) => cancel.payment),
      ...uncovered(claimOf(outgoing), [...spared, ...this.line.closed]).map(sign),
    ];
  }

  /** Whether sending the payment would work against a cancel of it. */
  isWithheld(id: Hex): boolean {
    const { terms } = this.get(id).payment;
    const isItsCancel = ({ payment }: OutgoingPayment) =>
      isCancel(payment.terms) && compete(payment.terms, terms);
    return !isCancel(terms) && this.pending.some(isItsCancel);
  }

  /** The payment that is not dead, if there is one, for the same bill as a dead one. */
  successor(id: Hex): OutgoingPayment | undefined {
    return this.paymentFor(this.get(id).payment.terms);
  }

  /** The payment that is not dead, if there is one, for a bill. An empty reference names no bill. */
  paymentFor({ payee, reference = "" }: Pick<Bill, "payee" | "reference">): OutgoingPayment | undefined {
    if (reference.length === 0) return undefined;
    const name = hex.encode(bytesOf(reference));
    const alive = this.payments.filter(
      ({ state, payment: { terms } }) =>
        state !== "dead" && terms.payee === payee && hex.encode(terms.reference) === name,
    );
    return alive.find(({ state }) => state === "confirmed") ?? alive[0];
  }

  /** The lowest point that was not confirmed or released over an hour ago. */
  #floor(nowMs: number): bigint {
    const old = this.payments.filter(
      ({ state, settledAtMs = nowMs }) =>
        (state === "confirmed" || state === "released") && nowMs - settledAtMs > FLOOR_AGE_MS,
    );
    const open = uncovered(
      { start: 0n, end: U64_MAX },
      old.map(({ payment }) => rangeOf(payment.terms)),
    );
    const unproved = this.#unproved.filter(({ end }) => end > this.#highestFloor);
    return unproved.reduce((lowest, { start }) => least(lowest, start), open[0]?.start ?? 0n);
  }

  #sign(nowMs: number, payee: Account, { start, end }: Range, reference: Uint8Array): Payment {
    // Two copies that signed the very same payment could not tell it from their own, and the clock has only milliseconds.
    const micros = payee === this.account ? 0n : BigInt(Math.floor(Math.random() * 1000));
    const payment = signPayment(this.network, this.key, {
      network: this.network.tag,
      payer: this.account,
      payee,
      offset: start,
      amount: end - start,
      floor: least(this.#floor(nowMs), start),
      issuedAt: BigInt(nowMs) * 1000n + micros,
      reference,
      allowance: this.#allowance,
    });
    verifyPayment(this.network, payment);
    return payment;
  }
}
