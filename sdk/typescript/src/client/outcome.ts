// How a payment request ends, and what each payment that names it is. No I/O, and time is an argument.
//
// A till cannot tell a restart from an old journal, so nothing that it remembers, hears or reads from its clock ends a request.
// All that only makes a *proposal*. The request ends as its confirmed keep says, and a request's confirmed keeps all say the
// same. No right payment goes back before then. So every run of a till gives one answer, and a sale never goes back.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { Quorum } from "../protocol/bounds.js";
import type { Hex } from "../protocol/codec.js";
import { keepNames, keepReference } from "../protocol/payback.js";
import type { Paid } from "../protocol/proof.js";
import { timeliness } from "../protocol/request.js";

/** A payment that has its first votes at the expiry has the rest this many microseconds later. */
const IN_FLIGHT = 1_000_000;

export type Outcome = { state: "paid"; id: Hex } | { state: "expired" };

/**
 * What a payment is to a till. The last three are paid back. It is `undecided` until its request has ended. One that names no
 * request is `doubtful` until the bank has ruled out that it went back for coming before the account was opened.
 */
export type Disposition =
  "unrequested" | "doubtful" | "paid" | "undecided" | "late" | "duplicate" | "wrong_amount";

/** Why a request that has been paid, or whose time is up, is still open. The `message` says what its owner can do. */
export interface Holdup {
  for: "archives" | "payment" | "bank" | "keep";
  message: string;
}

/** A request, as a journal holds it. Times are in microseconds. */
export interface Opened {
  reference: string;
  amount: string;
  openedAt: number;
  expiresAt: number;
  /** The payments with its reference and amount. One is out, and not proposed, if its first receipt was late or it was refunded. */
  candidates: { id: Hex; isOut: boolean }[];
  /** The reference of its confirmed keep. */
  keep?: Hex;
}

/** What one archive has shown of a request. */
export interface Findings {
  /** The right payments that the request lacks. */
  payments: Paid[];
  /** Whether the account has signed a keep which says that it has expired. */
  wasExpired: boolean;
  /** The time up to which it says that it has shown everything. Zero if it has not answered in full. */
  caughtUpTo: number;
  /** Whether it may lack history from the request's time. */
  hasHorizon: boolean;
  /** Set if it has caught up as far as was asked, but for a right payment that is pending. That only explains a wait. */
  isHeld?: true;
}

/** A keep has room for only part of an id, so there is no outcome until the till has heard of the sale itself. */
export function outcomeOf({ keep, candidates }: Opened): Outcome | undefined {
  if (!keep) return undefined;
  const sale = candidates.find(({ id }) => keepNames(keep, id));
  if (sale) return { state: "paid", id: sale.id };
  return keepNames(keep, undefined) ? { state: "expired" } : undefined;
}

/** Joins two records of one label. They may be of two openings, and a customer may have been shown either's expiry. */
export function merge(first: Opened, second: Opened): Opened {
  const [further, other] = structuredClone<[Opened, Opened]>(
    isFurther(second, first) ? [second, first] : [first, second],
  );
  if (further.reference !== other.reference || outcomeOf(further)) return further;
  further.openedAt = Math.min(further.openedAt, other.openedAt);
  further.expiresAt = Math.max(further.expiresAt, other.expiresAt);
  for (const candidate of other.candidates) {
    const known = further.candidates.find(({ id }) => id === candidate.id);
    // If it was refunded, the wallet says so again.
    if (known) known.isOut &&= candidate.isOut;
    else further.candidates.push(candidate);
  }
  return further;
}

/** Of two records of one request, whether the first is the later. */
export function isFurther(first: Opened, second: Opened): boolean {
  const stage = (it: Opened) => Number(!!it.keep) + Number(!!outcomeOf(it));
  return (stage(first) - stage(second) || first.candidates.length - second.candidates.length) > 0;
}

/** How far an archive must have caught up to show that nothing came in time. */
export const endOf = ({ expiresAt }: Opened) => expiresAt + IN_FLIGHT;

/** The till has a payment with the request's reference. */
export function handlePayment(request: Opened, quorum: Quorum, { id, payment, votes }: Paid): Disposition {
  const { amount, candidates, expiresAt, keep } = request;
  if (String(payment.terms.amount) !== amount) return "wrong_amount";
  if (!outcomeOf(request) && !candidates.some((it) => it.id === id)) {
    candidates.push({ id, isOut: timeliness(quorum, votes, BigInt(expiresAt)) === "late" });
  }
  if (!keep) return "undecided";
  if (keepNames(keep, id)) return "paid";
  return keepNames(keep, undefined) ? "late" : "duplicate";
}

/** Takes in the payments that the archives have shown, the earliest first. */
export function handleFindings(request: Opened, quorum: Quorum, findings: Findings[]): void {
  const order = (a: Paid, b: Paid) => Number(a.timestamp - b.timestamp) || (a.id < b.id ? -1 : 1);
  for (const paid of findings.flatMap(({ payments }) => payments).sort(order))
    handlePayment(request, quorum, paid);
}

/** The end that the till asks its wallet to record, if it has grounds for one. */
export function proposalOf(request: Opened, now: number, findings: Findings[]): Hex | undefined {
  const sale = request.candidates.find(({ isOut }) => !isOut)?.id;
  const hasPassed = ({ caughtUpTo }: Findings) => now >= request.expiresAt && caughtUpTo >= endOf(request);
  // An archive that has lost history cannot show that nothing came, but if all have, nobody ever will.
  const isOver =
    findings.some((it) => it.wasExpired || (hasPassed(it) && !it.hasHorizon)) ||
    (findings.length > 0 && findings.every(hasPassed));
  return !request.keep && (sale || isOver) ? keepReference(sale, utf8ToBytes(request.reference)) : undefined;
}

/** What a request waits for, if these findings have led to no proposal. */
export function holdupOf(request: Opened, now: number, findings: Findings[]): Holdup | undefined {
  if (!request.keep && now < endOf(request)) return undefined;
  if (request.keep || !findings.some(({ isHeld }) => isHeld)) {
    const message =
      "no archive has shown all the payments that bear on it; see that one is up and has caught up";
    return { for: "archives", message };
  }
  const message =
    "a payment of its price lacks only a few votes, and its payer may have the receipt. It ends when that is handed over, " +
    "the payer cancels, validators that are away return, or the payer's bank is resumed. Meanwhile any other payment for it " +
    "can be refunded by hand";
  return { for: "payment", message };
}

/** The wallet refuses `proposal`, since it has paid that payment back. */
export function handleReturned({ candidates }: Opened, proposal: Hex): void {
  for (const candidate of candidates) candidate.isOut ||= keepNames(proposal, candidate.id);
}
