// What a bill needs: nothing if it has a payment, or else a signature, a wait or a refusal. No I/O, and time is an argument.

import { equalBytes } from "@noble/curves/utils.js";
import { ensure, TallylineError } from "../error.js";
import { type Account, parseAddress } from "../protocol/account.js";
import { type Hex, U64_MAX } from "../protocol/codec.js";
import { payBackOf } from "../protocol/payback.js";
import { MAX_ISSUED_AHEAD, MAX_LIFETIME, MAX_REFERENCE_BYTES, verifyAccount } from "../protocol/payment.js";
import { greatest, least } from "../protocol/range.js";
import { referenceBytes, showReference } from "../protocol/reference.js";
import { opensAt, parseReference, type RequestName } from "../protocol/request.js";
import { type Ledger, subjectOf } from "./ledger.js";
import type { OutgoingPayment } from "./outgoing.js";
import type { Judgement, Now, Task } from "./payer.js";

/** A bill must have so many microseconds left when it is asked for. */
export const LEAST_LIFETIME = 5_000_000n;
/** Catching up with another device may use all but these, in which a payment is promised to be confirmed. */
const LAST_CHANCE = 1_000_000n;
/** How long a bill may wait for its first signature before its `withinMs` starts to run. */
const GRACE_MS = 1000;

export interface Bill {
  payee: Account;
  /** In minor units. */
  amount: bigint;
  /** Up to 90 bytes. With the payee it names the bill, so that asking to pay it again pays nothing more. */
  reference?: string | Uint8Array;
  /** The latest deadline, in microseconds since the Unix epoch. It must be at least 5 s away. */
  expiresAt?: bigint;
  /** The latest deadline, counted from now: 5,000 to 3,600,000. A bill that misses it is not signed again unasked. */
  withinMs?: number;
}

/** The bill resembles confirmed payments, and differs from them. It can be paid once they have all been paid back. */
export class Resembles extends TallylineError {
  constructor(
    code: "reference_taken" | "look_alike",
    message: string,
    readonly payments: Hex[],
  ) {
    super(code, message);
  }
}

export class BillTask implements Task {
  readonly payee: Account;
  readonly expiresAt: bigint;
  /** The payments that the wallet has seen paid back in full. */
  readonly returned = new Set<Hex>();
  readonly #amount: bigint;
  readonly #reference: Uint8Array;
  readonly #subject: string;
  readonly #withinMs: number | undefined;
  /** What the reference names. Only a payment within its lifetime pays it. */
  readonly #request: RequestName | undefined;
  /** How long after it was asked for `withinMs` starts to run, at most. */
  #graceMs = GRACE_MS;
  readonly #asked: Now;
  /** The payments that it had when it was asked for. Even one that is only prepared may have been sent by a copy of the journal. */
  readonly #known: Hex[] = [];

  constructor(
    private readonly ledger: Ledger,
    payer: Account,
    { payee, amount, reference = "", expiresAt = U64_MAX, withinMs }: Bill,
    now: Now,
    readonly isHeld = false,
  ) {
    [this.payee, this.#amount, this.#reference] = [parseAddress(payee), amount, referenceBytes(reference)];
    [this.expiresAt, this.#withinMs, this.#asked] = [expiresAt, withinMs, now];
    verifyAccount(this.payee);
    ensure(this.payee !== payer, "to_self", "a payment to oneself is a cancel, and moves no money");
    ensureAmount(amount);
    ensure(
      this.#reference.length <= MAX_REFERENCE_BYTES,
      "malformed",
      `a reference has at most ${MAX_REFERENCE_BYTES} bytes`,
    );
    ensure(
      !payBackOf({ reference: this.#reference }),
      "malformed",
      "that is a pay-back's reference, and only `refund` may use one",
    );
    ensure(typeof expiresAt === "bigint", "malformed", "`expiresAt` is a bigint of microseconds");
    const isPossible =
      withinMs === undefined || (withinMs * 1000 >= LEAST_LIFETIME && withinMs * 1000 <= MAX_LIFETIME);
    ensure(isPossible, "malformed", "`withinMs` is from 5,000 to 3,600,000");
    this.#subject = subjectOf({ payee: this.payee, reference: this.#reference });
    // The disk is read now, and not for a whole run in one turn of the event loop.
    if (this.isNamed) this.#known = ledger.about(this.#subject).map(({ id }) => id);
    // A request's reference may have been typed by hand, and its till still wants the request's dates.
    this.#request = parseReference(this.#reference);
    this.expiresAt = this.#latestDeadline(now);
  }

  get isNamed(): boolean {
    return this.#reference.length > 0;
  }

  /** The payments to its payee that are not dead, and have its reference or one that looks like it. */
  get payments(): OutgoingPayment[] {
    return this.ledger.about(this.#subject);
  }

  /** Whether this payment for the bill is an earlier call's or another device's, and so may have gone back since. */
  repeats(id: Hex): boolean {
    return this.#known.includes(id) || this.ledger.adopted.has(id);
  }

  earlier(): ReturnType<Task["earlier"]> {
    const alike = this.ledger.about(this.#subject);
    const same = alike.filter((it) => this.#hasReference(it) && it.payment.terms.amount === this.#amount);
    const counted = same.length > 0 ? same : alike.filter(({ id }) => !this.returned.has(id));
    const outgoing = counted.find(({ state }) => state === "confirmed") ?? counted[0];
    return outgoing && { outgoing, isSame: same.length > 0 };
  }

  judge(now: Now): Judgement {
    const earlier = this.isNamed ? this.#judgeByReference() : this.#takeOver(now);
    if (earlier) return earlier;
    const issuedAt = greatest(now.time, this.#request ? opensAt(this.#request) : 0n);
    const usedMs = Math.max(0, atMostMsSince(this.#asked, now) - this.#graceMs);
    const left =
      this.#withinMs === undefined ? MAX_LIFETIME : BigInt(Math.round((this.#withinMs - usedMs) * 1000));
    const deadline = least(
      issuedAt + least(left, this.ledger.network.longestDeadline),
      this.#latestDeadline(now),
    );
    const waited = BigInt(Math.round((now.steadyMs - this.#asked.steadyMs) * 1000));
    if (least(left, deadline - now.time) < greatest(LEAST_LIFETIME - waited, LAST_CHANCE)) {
      if (this.ledger.isBehind) return { wait: { for: "history" } };
      if (this.ledger.old.isShort) return { wait: { for: "old_receipts" } };
      throw new TallylineError(
        "expired",
        "too little time is left to pay the bill, and this wallet knows of no payment for it",
      );
    }
    if (now.isChecked && issuedAt > now.time + MAX_ISSUED_AHEAD)
      throw new TallylineError(
        "early",
        "the request's lifetime has not begun; its till's clock may be fast",
        true,
      );
    return {
      sign: { payee: this.payee, amount: this.#amount, reference: this.#reference, issuedAt, deadline },
    };
  }

  /** It is worked out at each signature, since a fast clock that made the request look expired may have been corrected. */
  #latestDeadline({ time }: Now): bigint {
    const named = this.#request?.expiresAt ?? U64_MAX;
    return time < named ? least(this.expiresAt, named) : this.expiresAt;
  }

  onSigned(now: Now): void {
    this.#graceMs = Math.min(this.#graceMs, atMostMsSince(this.#asked, now));
  }

  #hasReference({ payment }: OutgoingPayment): boolean {
    return equalBytes(payment.terms.reference, this.#reference);
  }

  #judgeByReference(): Judgement | undefined {
    const [{ ledger }, earlier] = [this, this.earlier()];
    if (!earlier) return undefined;
    const other = earlier.outgoing;
    if (earlier.isSame) return follow(ledger, other);
    if (isInDoubt(ledger, other)) return { wait: { for: "payment", id: other.id } };
    const ids = ledger
      .about(this.#subject)
      .map(({ id }) => id)
      .filter((id) => !this.returned.has(id));
    if (this.#hasReference(other))
      throw new Resembles(
        "reference_taken",
        `payment ${other.id} is for the same bill, but another amount`,
        ids,
      );
    const [given, paid] = [this.#reference, other.payment.terms.reference].map(showReference);
    const message =
      `the reference "${given}" only looks like "${paid}", which payment ${other.id} to this payee has: they differ in case, white space, leading zeros, ` +
      "hidden characters or how a letter is stored. Give that very reference for the same bill, or a plainly different one for another";
    throw new Resembles("look_alike", message, ids);
  }

  /** Takes over an equal payment whose caller has left. With no reference, nothing else tells a retry from a new bill. */
  #takeOver(now: Now): Judgement | undefined {
    const { abandoned, orphaned, takenOver, cutShort } = this.ledger;
    const own = takenOver.get(this);
    takenOver.delete(this);
    let taken: Set<Hex> | undefined;
    const isEqual = (id: Hex) => {
      const { state, payment } = this.ledger.get(id);
      const isRecent = id === own || now.time < this.ledger.timeOf(id) + MAX_LIFETIME;
      const isCurrent = state === "pending" || (state === "confirmed" && isRecent);
      return isCurrent && payment.terms.payee === this.payee && payment.terms.amount === this.#amount;
    };
    for (const id of [...abandoned, ...orphaned]) {
      if (taken?.has(id) || !isEqual(id)) continue;
      taken ??= new Set(takenOver.values());
      if (taken.has(id)) continue;
      takenOver.set(this, id);
      return follow(this.ledger, this.ledger.get(id));
    }
    for (const id of cutShort) {
      if (!isEqual(id)) continue;
      const advice = "`wallet.fate(id)` gives its receipt, and an equal bill after that is a new one";
      const message = `equal payment ${id} is final, and its call was cut short by the end of the program; ${advice}`;
      throw new TallylineError("repeated", message, false, { id });
    }
    return undefined;
  }
}

/** The steady clock stands still while the machine sleeps, and the time of day may be set back, so a deadline goes by whichever has run further. */
function atMostMsSince(then: Now, now: Now): number {
  const byDay = (now.machineTime ?? now.time) - (then.machineTime ?? then.time);
  return Math.max(now.steadyMs - then.steadyMs, Number(byDay) / 1000);
}

export function ensureAmount(amount: bigint): void {
  ensure(
    typeof amount === "bigint" && amount >= 0n && amount <= U64_MAX,
    "malformed",
    "an amount is a bigint, such as 350n",
  );
  ensure(amount > 0n, "zero_amount", "the amount is zero");
}

/** A payment that is being called off answers no new caller until it has ended. */
export function follow(ledger: Ledger, { id, state }: OutgoingPayment): Judgement {
  return state === "pending" && ledger.calledOff.has(id) ? { wait: { for: "payment", id } } : { follow: id };
}

/** Whether a payment may yet die, and so is no reason to refuse another. One that is only prepared ends when its owner says. */
export function isInDoubt(ledger: Ledger, { id, state }: OutgoingPayment): boolean {
  return state === "pending" && (!ledger.held.has(id) || ledger.calledOff.has(id) || ledger.isBehind);
}
