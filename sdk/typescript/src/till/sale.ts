// The one judgement of a sale: how its request stands, what each payment is, and what is owed back. No I/O and no clock.
//
// With any number of tills, restarts and old copies:
//
// 1. If any till calls a sale paid, the shop keeps one payment for it, unless the merchant refunds that.
// 2. A payment that a till says goes back does go back, once.
// 3. A request's ending never changes.
// 4. "Nothing returned" is said only when it is known.
//
// No answer names which of two right payments the shop keeps. Each till aims to keep the first that it heard of, and the wallet returns
// one only while it has the other. The cases are in vectors/sales.jsonl.

import type { Hex } from "../protocol/codec.js";
import type { Fit } from "../protocol/request.js";

/**
 * What a payment is to a till. It is `paid` if the sale that it names is, though the shop may keep a second payment in its place.
 * The last four are paid back. One is `late` if its payer let it outlive its request.
 *
 * It is `doubtful` while it is not known whether the shop keeps it. Either it names no request, and the bank has not ruled out that it
 * came before the account was opened; or it names a request of a secret that this till lacks, and may have gone back; or its order has
 * an earlier payment, and neither has gone back yet.
 */
export type Disposition =
  "unrequested" | "doubtful" | "paid" | "late" | "duplicate" | "wrong_amount" | "given_up";

export type RequestState = "open" | "paid" | "expired" | "given_up" | "unknown";

/** Whether a request is given up. Only `possible` ever changes. */
export type GivingUp = "possible" | "ruled_out" | "done";

/**
 * How well a till knows a sale's pay-backs. Its `disk` may be an old copy. The sight is `partial` if an archive has listed them, or the
 * till has been running since before the payment. It is `whole` if a majority has given fresh lists with no hole there, or if the
 * payment has only just been made.
 */
export type Sight = "disk" | "partial" | "whole";

/**
 * What the archives have shown of a request's whole lifetime. A majority has `listed` every payment in it, or signed that the request is
 * `unpaid`. It is `lost` if all have passed it, and most have lost a part.
 */
export type Lifetime = "unseen" | "listed" | "unpaid" | "lost";

/** The request whose state is wanted. */
export interface Asked {
  expiresAt: bigint;
  givingUp: GivingUp;
  lifetime: Lifetime;
  /** Whether it was saved as paid by a release in which any payment for its sale paid it. */
  wasPaid?: boolean;
}

/** A payment whose receipt the till has verified. */
export interface SalePayment {
  id: Hex;
  /** It pays the sale's other requests that expire no earlier than this. */
  deadline: bigint;
  /** How it stands to the request that it names. */
  fit: Fit;
  /** Whether that is the request that is asked about, and not another of the same sale. */
  namesAsked: boolean;
  /** Of the request that it names. */
  givingUp: GivingUp;
  /** The sum of its pay-backs that the till has verified. */
  returned: bigint;
  /** Whether one of those was made unasked. */
  wasTurnedDown: boolean;
}

/** All that a till knows of one label and amount. */
export interface Sale {
  amount: bigint;
  asked?: Asked;
  /** In the order in which the till heard of them. */
  payments: SalePayment[];
  /** The payment that ended the sale under format 1, which no other can replace. */
  fixed?: Hex;
  sight: Sight;
}

/**
 * What a till with the key pays back. With `whileKept` it is all, but only if that payment has not gone back in full when the wallet signs.
 * One that `displaces` another stays. The till may have passed that other as the sale's, and it goes back while this one is kept.
 */
export type Debt = "nothing" | "all" | { whileKept: Hex } | { displaces: Hex } | "unknown";

/** What one payment is, or else what that `awaits`. */
export interface Ruling {
  disposition?: Disposition;
  awaits?: "archives" | "pay_back";
  debt: Debt;
  /** It is null if none is known to have gone back, and some may have. */
  returned: bigint | null;
}

export interface Verdict {
  state: RequestState;
  /** Of the sale, which any of its requests can pay. */
  sale: "open" | "paid";
  /** How much of the sale's price has been refunded, unless more may have been. A duplicate that goes back does not count. */
  returned: bigint | null;
  /** Whether a payment keeps the request from expiring, though perhaps not one that is known to pay it. */
  isClaimed: boolean;
  /** One for each payment. */
  rulings: Ruling[];
}

export function judge(sale: Sale): Verdict {
  const [{ asked, payments, sight }, kept] = [sale, keptOf(sale)];
  const id = soldBy(sale);
  const sold = id ? "paid" : "open";
  return {
    state: asked ? stateOf(sale, asked, kept, sold) : "open",
    sale: sold,
    returned: id ? vouchedFor(sight, payments.find((it) => it.id === id)?.returned ?? 0n, sale.amount) : 0n,
    isClaimed: asked !== undefined && payments.some((it) => claims(it, asked)),
    rulings: payments.map((it) => ({
      ...rulingOn(sale, it, kept),
      returned: vouchedFor(sight, it.returned, sale.amount),
    })),
  };
}

/** Whether the sale is open only because the archives have yet to show whether a payment's request was given up. */
export const mayBePaid = ({ sale, rulings }: Verdict): boolean =>
  sale === "open" && rulings.some(({ debt }) => debt === "unknown");

/**
 * It is `unknown` until the archives show whether a payment's request was given up. A `duplicate` must go back first, or a whole refund
 * would make it the sale. It is `ambiguous` if the merchant has refunded one of several in full, as the sale or as its duplicate.
 */
export type ToRefund =
  { payment: Hex } | "unpaid" | "unknown" | { duplicate: { id: Hex; kept: Hex } } | { ambiguous: Hex[] };

/**
 * What a refund by the label means. A refund in the log names a payment and no sale, so a label stands for a payment only once every
 * other has been turned down, or is among those that the bank has returned in full. The cases are in vectors/refunds.jsonl.
 */
export function toRefund(sale: Sale, returnedByBank: Hex[]): ToRefund {
  const [own, kept] = [candidatesOf(sale).filter(({ id }) => !returnedByBank.includes(id)), soldBy(sale)];
  const [first, second] = own;
  if (sale.fixed) return { payment: sale.fixed };
  if (own.some((it) => it.givingUp === "possible")) return "unknown";
  if (!kept) return "unpaid";
  if (!first || !second) return { payment: first?.id ?? kept };
  if (own.some((it) => it.returned >= sale.amount)) return { ambiguous: own.map(({ id }) => id) };
  return { duplicate: { id: first.id === kept ? second.id : first.id, kept } };
}

/** What a till says has gone back of a payment's `amount`, given the sum that it knows of. */
export function vouchedFor(sight: Sight, returned: bigint, amount: bigint): bigint | null {
  return sight === "whole" || returned >= amount ? returned : null;
}

/**
 * Whether a request that was paid or expired at `endedAt`, and for which the archives show no decision, can never have one. They show
 * notices with these deadlines. One that they lack is later than `caughtUpTo`, so whoever gave it finds the ending, and decides nothing.
 */
export function isRuledOut(endedAt: bigint, notices: bigint[], caughtUpTo: number): boolean {
  return [endedAt, ...notices].every((time) => time < caughtUpTo);
}

/**
 * A payment for another request of the sale pays this one too, unless it could outlive this. So the archives, which sign an expiry only
 * once each such payment has ended, have shown it to every till. No vote's time and no clock decides.
 */
export function claims(
  payment: SalePayment,
  { expiresAt, wasPaid }: Pick<Asked, "expiresAt" | "wasPaid">,
): boolean {
  return mayPay(payment) && (payment.namesAsked || wasPaid || payment.deadline <= expiresAt);
}

const mayPay = ({ fit, givingUp }: SalePayment): boolean => fit === "right" && givingUp !== "done";

/** The payment that the shop keeps, if any, unless the archives must be asked first. */
type Kept = { isKnown: boolean; id?: Hex };

const candidatesOf = ({ payments }: Sale): SalePayment[] =>
  payments.filter((it) => mayPay(it) && !it.wasTurnedDown);

/**
 * Of the right payments that have not gone back in full, the first with the greatest refund, since keeping another would undo that.
 * Or else the first that the merchant chose to refund.
 */
function keptOf(sale: Sale): Kept {
  if (sale.fixed) return { isKnown: true, id: sale.fixed };
  const rank = ({ givingUp, returned }: SalePayment): bigint =>
    (returned >= sale.amount ? 2n * sale.amount : 0n) - (givingUp === "ruled_out" ? returned : 0n);
  const [first] = candidatesOf(sale).sort((a, b) => Number(rank(a) - rank(b)));
  return first?.givingUp === "possible" ? { isKnown: false } : { isKnown: true, id: first?.id };
}

/** The payment that stands for the sale at this till, if the sale is paid. Another till may have another. */
function soldBy(sale: Sale): Hex | undefined {
  const kept = keptOf(sale);
  if (kept.isKnown) return kept.id;
  // A refunded payment stays the sale's until another is known to take its place.
  return candidatesOf(sale).find((it) => it.givingUp === "ruled_out" && it.returned >= sale.amount)?.id;
}

function stateOf(
  { payments, fixed, sight }: Sale,
  asked: Asked,
  kept: Kept,
  sold: Verdict["sale"],
): RequestState {
  const claimants = payments.filter((it) => claims(it, asked));
  const isPaid =
    asked.givingUp === "ruled_out" && (fixed || claimants.some((it) => it.givingUp === "ruled_out"));
  const isNamed = claimants.some((it) => it.namesAsked);
  if (asked.givingUp === "done") return "given_up";
  if (asked.lifetime === "unpaid" && !isNamed) return "expired";
  if (isPaid && sold !== "open") return sold;
  if (!kept.isKnown) return "open";
  // Every right payment went back unasked, so a till that left no decision in the log gave it up.
  if (!kept.id && asked.lifetime === "listed" && isNamed && sight === "whole") return "given_up";
  return asked.lifetime === "lost" ? "unknown" : "open";
}

function rulingOn(sale: Sale, payment: SalePayment, kept: Kept): Omit<Ruling, "returned"> {
  const back = (disposition: Disposition) => ({ disposition, debt: "all" }) as const;
  const stays = (disposition: Disposition) => ({ disposition, debt: "nothing" }) as const;
  if (payment.fit === "wrong_dates") return back("late");
  if (payment.fit === "wrong_amount") return back("wrong_amount");
  // The pay-back shows that some till knew the request and turned the payment down, but not why.
  if (payment.fit === "unrelated") return payment.wasTurnedDown ? back("doubtful") : stays("unrequested");
  if (payment.givingUp === "done") return back("given_up");
  if (payment.givingUp === "possible") return { awaits: "archives", debt: "unknown" };
  if (payment.wasTurnedDown) return back("duplicate");
  if (!kept.id) return { awaits: "archives", debt: "unknown" };
  // An old disk may have forgotten that this one went back as a duplicate.
  if (kept.id === payment.id) {
    const earlier = sale.payments.slice(0, sale.payments.indexOf(payment));
    const rivals = earlier.filter((it) => mayPay(it) && it.returned < sale.amount);
    const displaced = rivals.find((it) => it.givingUp === "ruled_out");
    // One that may have been given up may also turn out to be the sale, and one that was turned down may have parts to go.
    // So this one must not be passed as owing nothing.
    const debt = displaced ? { displaces: displaced.id } : rivals.length > 0 ? "unknown" : "nothing";
    return sale.sight === "disk" ? { awaits: "archives", debt } : { disposition: "paid", debt };
  }
  if (sale.fixed) return back("duplicate");
  if (payment.returned >= sale.amount) return stays("duplicate");
  return { awaits: "pay_back", debt: { whileKept: kept.id } };
}
