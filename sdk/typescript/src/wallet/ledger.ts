// All that a wallet remembers of its account's line. It changes only by entries, which are what the journal holds.

import { ensure } from "../error.js";
import { RowList, Rows } from "../journal/rows.js";
import type { Account } from "../protocol/account.js";
import { Allowance } from "../protocol/allowance.js";
import { decode, encode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { payBackOf } from "../protocol/payback.js";
import { isCancel, Payment, paymentId, rangeOf } from "../protocol/payment.js";
import { base64 } from "../protocol/platform.js";
import { covers, greatest, joined, overlap, type Range, total } from "../protocol/range.js";
import { appearance } from "../protocol/reference.js";
import { OldLine, type Opening } from "./old-line.js";
import type { OutgoingPayment } from "./outgoing.js";

const MAX_UNUSED = 16_384;

/** Payments, proofs and allowances are in base64, and points of the line in decimal. */
export type LedgerEntry =
  /** It is `held` if it is not to be sent until that is asked for. */
  | { signed: string[]; held?: true }
  /** Another copy of the wallet signed it, or them. */
  | { adopted: string | string[] }
  /** A payment of format 1. It counts for its bill, and has no range on today's line. */
  | { inherited: string }
  /** Such a payment has ended with no proof. */
  | { lapsed: Hex }
  | { opening: Opening }
  | { sent: Hex }
  | { calledOff: Hex; by: "owner" | "wallet" }
  /** Whether a payment with no reference has lost its caller, who may ask for it again. */
  | { abandoned: Hex; is: boolean }
  /** Whether these payments with no reference have yet to reach their callers. It is cleared only after they have. */
  | { unheard: Hex[]; is: boolean }
  | { id: Hex; state: "confirmed" | "dead"; atMs: number; proof: string; timestamp?: string }
  /** Transfers' receipts, as a `ReceiptBatch`. They share their votes, unless it `isMixed`. */
  | { confirmed: Hex[]; atMs: number; receipts: string; timestamp?: string; isMixed?: true }
  | { released: [start: string, end: string][]; atMs: number; proof: string }
  | { allowance: string }
  | { top: string }
  /** The owner has given up the proofs below this point. */
  /** Every point below this counts as settled without a proof. Only earlier releases wrote it, on the owner's order. */
  | { skipped: string }
  | { behind: boolean };

/** A payment in each of the forms that the ledger keeps. */
export interface Added {
  id: Hex;
  payment: Payment;
  encoded: string;
}

export const added = (id: Hex, payment: Payment): Added => ({
  id,
  payment,
  encoded: base64.encode(encode(Payment, payment)),
});

export type LedgerSnapshot = ReturnType<Ledger["snapshot"]>;

export const claimOf = ({ payment }: OutgoingPayment): Range => rangeOf(payment.terms);

/** The same for all the payments that are, or look as if they were, for one bill, and for all the pay-backs of one payment. */
export function subjectOf({ payee, reference }: { payee: Account; reference: Uint8Array }): string {
  return payBackOf({ reference })?.original ?? `${payee} ${appearance(reference)}`;
}

export class Ledger {
  /** The points that have a verified receipt or release. */
  settled: Range[] = [];
  /** Those of them that moved no money. */
  released: Range[] = [];
  /** The highest end of a payment that is said to have a yes. Validators refuse a new run below it. */
  top = 0n;
  /** The latest date of a confirmed transfer. It only ages knocks, so a snapshot leaves it out. */
  paidAt = 0n;
  /** There has been a sign that the account has payments which the wallet does not know, and no archive has listed them since. */
  isBehind = false;
  /** The newest so far, which a bank that is restored may not give again for a while. */
  allowance: Allowance | undefined;
  /** The pending payments to others, oldest first. */
  readonly transfers = new Set<OutgoingPayment>();
  /** The pending cancels. */
  readonly cancels = new Set<OutgoingPayment>();
  /** The payments, in any state, that reach beyond `known`. */
  readonly ahead = new Set<OutgoingPayment>();
  readonly old = new OldLine((id) => this.#find(id));
  readonly held = new Set<Hex>();
  readonly adopted = {
    has: (id: Hex): boolean => this.#live.get(id)?.isAdopted ?? this.rows.has(`adopted ${id}`),
  };
  readonly abandoned = new Set<Hex>();
  readonly unheard = new Set<Hex>();
  /** Those of them that an earlier run of the program left pending. An equal bill is a repeat, until `resume` has reported them. */
  readonly orphaned = new Set<Hex>();
  /** Those that the program may have heard of, so that nobody knows whether an equal bill is a repeat. */
  readonly cutShort = new Set<Hex>();
  /** The payment with no reference that each running call has signed or taken over. It is never saved, since no call outlives the wallet. */
  readonly takenOver = new Map<object, Hex>();
  readonly calledOff = new Map<Hex, "owner" | "wallet">();
  /** The payments that are in any set above. The others are only rows. */
  readonly #live = new Map<Hex, { outgoing: OutgoingPayment; encoded: string; isAdopted: boolean }>();
  /** Subjects that have been looked up, and have no payment. A bill is judged several times, and the disk is read once. */
  readonly #unused = new Set<string>();
  readonly #ids: RowList<Hex[]>;

  constructor(
    readonly network: Network,
    /** Told of each payment that stops being pending. */
    private readonly onEnd: (id: Hex) => void = () => {},
    private readonly rows = new Rows(),
  ) {
    this.#ids = new RowList(rows, "ids");
  }

  /** Every point below this is settled. The next run starts here. */
  get known(): bigint {
    return this.settled[0]?.start === 0n ? this.settled[0].end : 0n;
  }

  get payments(): OutgoingPayment[] {
    return Array.from({ length: this.#ids.length }, (_, at) => this.#ids.at(at))
      .flat()
      .map((id) => this.get(id));
  }

  has(id: Hex): boolean {
    return this.#find(id) !== undefined;
  }

  get(id: Hex): OutgoingPayment {
    const outgoing = this.#find(id);
    ensure(outgoing, "unknown_payment", `the wallet has no payment ${id}`);
    return outgoing;
  }

  /** When a payment whose call may be repeated was made. That is by its receipt, since the clock that dated it may have been slow. */
  timeOf(id: Hex): bigint {
    return greatest(BigInt(this.rows.get(`time ${id}`) ?? 0), this.get(id).payment.terms.issuedAt);
  }

  /** The payments with a subject that are not dead. See `subjectOf`. */
  about(subject: string): OutgoingPayment[] {
    if (this.#unused.has(subject)) return [];
    const ids = this.rows.get(`subject ${subject}`)?.split(" ") ?? [];
    if (this.#unused.size >= MAX_UNUSED) this.#unused.clear();
    if (ids.length === 0) this.#unused.add(subject);
    return ids.map((id) => this.get(id)).filter(({ state }) => state !== "dead");
  }

  /** All that it knows beside its rows, as JSON. */
  snapshot() {
    const ranges = (all: Range[]) => all.map(({ start, end }) => [String(start), String(end)] as const);
    const ids = (all: Set<OutgoingPayment>) => [...all].map(({ id }) => id);
    return {
      settled: ranges(this.settled),
      released: ranges(this.released),
      top: String(this.top),
      isBehind: this.isBehind,
      allowance: this.allowance && base64.encode(encode(Allowance, this.allowance)),
      sets: this.#sets.map(ids),
      held: [...this.held],
      abandoned: [...this.abandoned],
      unheard: [...this.unheard] as Hex[] | undefined,
      calledOff: [...this.calledOff],
      old: { opening: this.old.opening, paid: String(this.old.paid) },
    };
  }

  /** Takes the place of the entries that led to a snapshot. */
  restore(saved: LedgerSnapshot): void {
    const ranges = (all: LedgerSnapshot["settled"]) =>
      all.map(([start, end]) => ({ start: BigInt(start), end: BigInt(end) }));
    [this.settled, this.released] = [ranges(saved.settled), ranges(saved.released)];
    [this.top, this.isBehind] = [BigInt(saved.top), saved.isBehind];
    [this.old.opening, this.old.paid] = [saved.old.opening, BigInt(saved.old.paid)];
    if (saved.allowance) this.apply({ allowance: saved.allowance });
    for (const id of new Set(saved.sets.flat())) {
      const [encoded = ""] = this.rows.get(`payment ${id}`)?.split(" ") ?? [];
      this.#live.set(id, { outgoing: this.get(id), encoded, isAdopted: this.adopted.has(id) });
    }
    for (const [at, set] of this.#sets.entries())
      for (const id of saved.sets[at] ?? []) set.add(this.get(id));
    for (const id of saved.held) this.held.add(id);
    for (const id of saved.abandoned) this.abandoned.add(id);
    for (const id of saved.unheard ?? []) this.unheard.add(id);
    for (const [id, by] of saved.calledOff) this.calledOff.set(id, by);
  }

  /** Whoever has an entry's payments `decoded` can spare it that work. */
  apply(entry: LedgerEntry, decoded?: Added[]): void {
    if ("signed" in entry) {
      const ids = (decoded ?? entry.signed.map((it) => this.#decode(it))).map((it) => this.#add(it).id);
      this.#ids.push(ids);
      for (const id of entry.held ? ids : []) this.held.add(id);
    } else if ("adopted" in entry) {
      const all = (decoded ?? [entry.adopted].flat().map((it) => this.#decode(it))).map((it) =>
        this.#add(it, true),
      );
      this.#ids.push(all.map(({ id }) => id));
      for (const outgoing of all) this.#endIfOvertaken(outgoing);
    } else if ("inherited" in entry) this.#ids.push([this.#add(this.#decode(entry.inherited)).id]);
    else if ("lapsed" in entry) {
      const outgoing = this.get(entry.lapsed);
      this.#end(outgoing, isCancel(outgoing.payment.terms) ? "released" : "dead");
    } else if ("opening" in entry) this.old.opening = entry.opening;
    else if ("sent" in entry) this.held.delete(entry.sent);
    else if ("calledOff" in entry) this.calledOff.set(entry.calledOff, entry.by);
    else if ("abandoned" in entry) this.abandoned[entry.is ? "add" : "delete"](entry.abandoned);
    else if ("unheard" in entry)
      for (const id of entry.unheard) this.unheard[entry.is ? "add" : "delete"](id);
    else if ("state" in entry) {
      const outgoing = this.get(entry.id);
      this.#end(outgoing, entry.state, entry.atMs);
      this.#noteTime([entry.id], entry.timestamp);
      if (entry.state === "confirmed" && outgoing.payment.terms.format === 2)
        this.#settle(claimOf(outgoing), isCancel(outgoing.payment.terms), entry.atMs);
    } else if ("confirmed" in entry) {
      this.#noteTime(entry.confirmed, entry.timestamp);
      const confirmed = entry.confirmed.map((id) => this.get(id));
      for (const outgoing of confirmed) this.#end(outgoing, "confirmed", entry.atMs);
      for (const range of confirmed.map(claimOf).reduce<Range[]>(joined, []))
        this.#settle(range, false, entry.atMs);
    } else if ("released" in entry) {
      for (const [start, end] of entry.released)
        this.#settle({ start: BigInt(start), end: BigInt(end) }, true, entry.atMs);
    } else if ("allowance" in entry) this.allowance = decode(Allowance, base64.decode(entry.allowance));
    else if ("top" in entry) this.top = greatest(this.top, BigInt(entry.top));
    else if ("skipped" in entry) this.#settle({ start: 0n, end: BigInt(entry.skipped) }, false);
    else this.isBehind = entry.behind;
  }

  /** How much of what is settled has gone to others. */
  get spent(): bigint {
    return total(this.settled) - total(this.released);
  }

  get #sets(): Set<OutgoingPayment>[] {
    return [this.transfers, this.cancels, this.ahead, this.old.pending];
  }

  #find(id: Hex): OutgoingPayment | undefined {
    const live = this.#live.get(id);
    if (live) return live.outgoing;
    const [encoded, state, atMs] = this.rows.get(`payment ${id}`)?.split(" ") ?? [];
    if (!encoded) return undefined;
    const outgoing = { id, payment: decode(Payment, base64.decode(encoded)), state } as OutgoingPayment;
    return state === "pending" ? outgoing : { ...outgoing, settledAtMs: atMs ? Number(atMs) : undefined };
  }

  #noteTime(ids: Hex[], timestamp?: string): void {
    for (const id of ids)
      if (timestamp && (this.unheard.has(id) || this.abandoned.has(id)))
        this.rows.set(`time ${id}`, timestamp);
  }

  #letGoIfDone(outgoing: OutgoingPayment): void {
    if (!this.#sets.some((set) => set.has(outgoing))) this.#live.delete(outgoing.id);
  }

  #decode(encoded: string): Added {
    const payment = decode(Payment, base64.decode(encoded));
    return { id: paymentId(this.network, payment.terms), payment, encoded };
  }

  #add({ id, payment, encoded }: Added, isAdopted = false): OutgoingPayment {
    const outgoing: OutgoingPayment = { id, payment, state: "pending" };
    this.#live.set(outgoing.id, { outgoing, encoded, isAdopted });
    this.rows.set(`payment ${outgoing.id}`, `${encoded} pending`);
    if (isAdopted) this.rows.set(`adopted ${outgoing.id}`);
    const sets =
      payment.terms.format === 1
        ? [this.old.pending]
        : [this.ahead, isCancel(payment.terms) ? this.cancels : this.transfers];
    for (const set of sets) set.add(outgoing);
    if (payment.terms.reference.length > 0 && !isCancel(payment.terms)) {
      const subject = subjectOf(payment.terms);
      this.rows.set(`subject ${subject}`, [...this.about(subject), outgoing].map(({ id }) => id).join(" "));
      this.#unused.delete(subject);
    }
    return outgoing;
  }

  #settle(range: Range, isReleased: boolean, atMs?: number): void {
    this.settled = joined(this.settled, range);
    if (isReleased) this.released = joined(this.released, range);
    const { known } = this;
    for (const outgoing of this.ahead) {
      if (overlap(claimOf(outgoing), range)) this.#endIfOvertaken(outgoing, atMs);
      if (claimOf(outgoing).end <= known) this.ahead.delete(outgoing);
      this.#letGoIfDone(outgoing);
    }
  }

  /** A transfer is dead once any of its points is settled without it. A cancel is of use until all of them are. */
  #endIfOvertaken(outgoing: OutgoingPayment, atMs?: number): void {
    const claim = claimOf(outgoing);
    if (this.transfers.has(outgoing) && this.settled.some((range) => overlap(range, claim)))
      this.#end(outgoing, "dead", atMs);
    if (this.cancels.has(outgoing) && covers(this.settled, claim))
      this.#end(outgoing, covers(this.released, claim) ? "released" : "dead", atMs);
  }

  #end(outgoing: OutgoingPayment, state: OutgoingPayment["state"], settledAtMs?: number): void {
    Object.assign(outgoing, { state, settledAtMs });
    this.old.handleEnd(outgoing);
    if (this.transfers.delete(outgoing) && state === "confirmed")
      this.paidAt = greatest(this.paidAt, outgoing.payment.terms.issuedAt);
    this.cancels.delete(outgoing);
    this.held.delete(outgoing.id);
    if (state === "dead") this.unheard.delete(outgoing.id);
    const encoded = this.#live.get(outgoing.id)?.encoded ?? base64.encode(encode(Payment, outgoing.payment));
    this.rows.set(`payment ${outgoing.id}`, `${encoded} ${state} ${settledAtMs ?? ""}`);
    this.#letGoIfDone(outgoing);
    this.onEnd(outgoing.id);
  }
}
