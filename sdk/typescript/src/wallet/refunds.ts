// What a pay-back needs. Together, the pay-backs of one payment never exceed it. No I/O, and time is an argument.

import { ensure, TallylineError } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import {
  AUTOMATIC,
  canBePaidBack,
  isABanksReturn,
  payBackOf,
  payBackReference,
} from "../protocol/payback.js";
import type { Terms } from "../protocol/payment.js";
import { greatest } from "../protocol/range.js";
import { ensureAmount, follow } from "./bills.js";
import type { Ledger } from "./ledger.js";
import type { OutgoingPayment } from "./outgoing.js";
import type { Draft, Judgement, Now, Task } from "./payer.js";

export interface Refund {
  /** In minor units. By default, all that has not been paid back. */
  amount?: bigint;
  /**
   * From 1. Asking for the same number again pays nothing more. By default it is that of an unfinished refund of the same
   * amount, or else the next. A second refund of one amount must give it, since nothing else tells that from a retry of the first.
   */
  number?: number;
  /**
   * For a till: it allows the number 0, after which no till takes the payment for a sale. If that returned only a part, asking for
   * number 0 again returns more, under the next number.
   */
  isTurnedDown?: boolean;
  /** For a till: nothing is signed unless one of these payments is neither turned down nor gone back in full, and has had no less refunded. Otherwise it throws `none_kept`. */
  whileKept?: { id: Hex; amount: bigint }[];
}

const numberOf = ({ payment }: OutgoingPayment) => payBackOf(payment.terms)?.number ?? AUTOMATIC;
const nextNumber = (payBacks: OutgoingPayment[]) => 1 + Math.max(0, ...payBacks.map(numberOf));
const isTurnedDown = (payBacks: OutgoingPayment[]) => payBacks.some((it) => numberOf(it) === AUTOMATIC);
const sumOf = (payments: OutgoingPayment[]) =>
  payments.reduce((sum, { payment }) => sum + payment.terms.amount, 0n);

export class RefundTask implements Task {
  readonly isNamed = true;
  /** The refunds that had been confirmed when it was last judged to be a new one. */
  #others: Hex[] = [];

  constructor(
    private readonly network: Network,
    private readonly ledger: Ledger,
    private readonly original: { id: Hex; terms: Terms },
    private readonly refund: Refund,
  ) {
    ensure(
      canBePaidBack(original.terms),
      "not_refundable",
      `payment ${original.id} is a deposit, a pay-back or a cancel`,
    );
    if (refund.amount !== undefined) ensureAmount(refund.amount);
    ensure(
      refund.number === undefined || Number.isInteger(refund.number),
      "malformed",
      "a refund's `number` is a whole number, such as 1, or is left out",
    );
  }

  /** A payment that is turned down may go back in parts. The first has the number 0, and decides that all of it is owed. */
  get #wanted(): Refund {
    const earlier = this.#earlier;
    if (this.refund.number !== AUTOMATIC || !isTurnedDown(earlier)) return this.refund;
    const last = earlier.find(({ state }) => state === "pending");
    const isOwed = sumOf(earlier) < this.original.terms.amount;
    return {
      amount: this.refund.amount,
      number: isOwed ? nextNumber(earlier) : last ? numberOf(last) : AUTOMATIC,
    };
  }

  get #earlier(): OutgoingPayment[] {
    const { id, terms } = this.original;
    return this.ledger.about(id).filter(({ payment }) => payment.terms.payee === terms.payer);
  }

  readonly #isTheMerchants = (it: OutgoingPayment): boolean =>
    !isABanksReturn(this.network, it.payment.terms);

  earlier(): ReturnType<Task["earlier"]> {
    const { amount, number } = this.#wanted;
    const hasAmount = ({ payment }: OutgoingPayment) =>
      (amount ?? payment.terms.amount) === payment.terms.amount;
    const mayBeMeant = (it: OutgoingPayment) =>
      number === undefined
        ? it.state === "pending" || (hasAmount(it) && !this.#others.includes(it.id))
        : numberOf(it) === number;
    const outgoing = this.ledger.about(this.original.id).filter(this.#isTheMerchants).find(mayBeMeant);
    const isNamed = number !== undefined || (amount !== undefined && outgoing?.state === "pending");
    return outgoing && { outgoing, isSame: isNamed && hasAmount(outgoing) };
  }

  judge({ time }: Now, run: ReadonlyMap<string, Draft>): Judgement {
    const [ledger, { id, terms }, { amount, number, whileKept }] = [this.ledger, this.original, this.#wanted];
    // Catch up first, or a refund that ended long ago may look unfinished.
    if (ledger.isBehind) return { wait: { for: "history" } };
    if (ledger.old.isShort) return { wait: { for: "old_receipts" } };
    const earlier = this.#earlier;
    const left = terms.amount - sumOf(earlier);
    const hasAmount = ({ payment }: OutgoingPayment) =>
      amount === undefined || payment.terms.amount === amount;
    const isUnfinished = (it: OutgoingPayment) =>
      it.state === "pending" && numberOf(it) !== AUTOMATIC && (amount !== undefined || left <= 0n);
    const own = earlier.filter(this.#isTheMerchants);
    const same = own.find(
      (it) => hasAmount(it) && (number === undefined ? isUnfinished(it) : numberOf(it) === number),
    );
    if (same) return follow(ledger, same);
    // Wait for any pending pay-back, whose death would make every figure below false.
    const open = earlier.find(({ state }) => state === "pending");
    if (open) return { wait: { for: "payment", id: open.id } };

    const taken = own.find((it) => numberOf(it) === number);
    ensure(!taken, "reference_taken", `payment ${taken?.id} has that number, but another amount`);
    const next = nextNumber(earlier);
    // An equal refund may be this very one: the caller may have timed out, and a till or another bill have finished it since.
    const equal = own.find((it) => numberOf(it) !== AUTOMATIC && it.payment.terms.amount === amount);
    if (equal && number === undefined) {
      const advice = `ask for number ${numberOf(equal)} to see it, or for number ${next} to make another`;
      throw new TallylineError("repeated", `refund ${equal.id} has that amount, and is final; ${advice}`);
    }
    const rest = `only ${this.network.format(greatest(left, 0n))} of payment ${id} is left to pay back`;
    ensure(left > 0n && (amount ?? left) <= left, "too_much", rest);
    if (whileKept) {
      const returning = whileKept
        .flatMap((it) => ledger.about(it.id))
        .find(({ state }) => state === "pending");
      if (returning) return { wait: { for: "payment", id: returning.id } };
      const isOneKept = whileKept.some((it) => {
        const [payBacks, draft] = [ledger.about(it.id), run.get(it.id)];
        if (isTurnedDown(payBacks) || (draft && payBackOf(draft)?.number === AUTOMATIC)) return false;
        const returned = sumOf(payBacks) + (draft?.amount ?? 0n);
        return sumOf(earlier) <= returned && returned < it.amount;
      });
      ensure(isOneKept, "none_kept", `payment ${id} is the one that its order keeps`);
    }
    this.#others = earlier.map((it) => it.id);
    const reference = payBackReference({ original: id, number: number ?? next });
    return {
      sign: {
        payee: terms.payer,
        amount: amount ?? left,
        reference,
        issuedAt: time,
        deadline: time + this.network.longestDeadline,
      },
    };
  }
}
