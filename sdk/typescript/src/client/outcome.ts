// How a payment request ends, and what each payment that names it is. No I/O, and time is an argument.
//
// The first right payment that is not late pays a request, whenever the till hears of it, and a request expires only once an
// archive has shown that there was none. So the validators' votes decide, and every run of a till comes to the same answer.
//
// An earlier run, on a journal that is lost, may all the same have paid that payment back. Wherever that could be, the till
// says "paid" only once its wallet has a receipt for the payment's keep, which rules it out.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import type { Quorum } from "../protocol/bounds.js";
import type { Hex } from "../protocol/codec.js";
import { keepReference } from "../protocol/payback.js";
import type { Paid } from "../protocol/proof.js";
import { timeliness } from "../protocol/request.js";

/** A payment that has its first votes at the expiry has the rest this many microseconds later. */
const IN_FLIGHT = 1_000_000;

/** `undecided` is no end: it lasts until there is one answer, or the merchant settles the request. */
export type Outcome =
  { state: "paid"; id: Hex } | { state: "expired" } | { state: "undecided"; payments: Hex[] };

/** What a payment is to a till. The last three are paid back, and only `undecided` gives way to another. */
export type Disposition = "unrequested" | "paid" | "undecided" | "late" | "duplicate" | "wrong_amount";

/** A payment with a request's reference and amount. */
interface Candidate {
  id: Hex;
  isTimely: boolean;
  /** The till saved a timely receipt before the expiry, so no later copy of this journal has called the request expired. */
  wasSavedInTime: boolean;
  /** The account has signed its pay-back number 0, or will, since its first receipt was late. */
  isReturned: boolean;
  /** The account has signed its keep, or is about to. */
  isClaimed: boolean;
}

/** A request, as a journal holds it. Times are in microseconds. */
export interface Opened {
  reference: string;
  amount: string;
  openedAt: number;
  expiresAt: number;
  state: "open" | Outcome["state"];
  paidBy?: Hex;
  /** It had not ended in a backup that was put back. */
  isCopy: boolean;
  /** It expired while it was not watched, so a payment that turns up may be one that had paid it. */
  hasExpiredUnwatched: boolean;
  candidates: Candidate[];
  /** How often the payment that paid it has turned out to have gone back. */
  replacements: number;
}

/** What the archives have shown of a request. */
export interface Findings {
  /** Payments to the account with its reference. */
  payments: Paid[];
  /** The candidates that were asked about, those of them that have a pay-back number 0, and those that have a keep. */
  asked: Hex[];
  returned: Hex[];
  claimed: Hex[];
  /** For each archive, the time up to which it says that it has shown everything. Zero if it has not answered in full. */
  caughtUpTo: number[];
}

export const hasEnded = ({ state }: Opened) => state === "paid" || state === "expired";

/** The payments that may have paid it. The first is the sale, unless it has gone back. */
export function kept({ candidates }: Opened): Candidate[] {
  const order = (a: Candidate, b: Candidate) => Number(b.isClaimed) - Number(a.isClaimed);
  return candidates.filter(({ isReturned }) => !isReturned).sort(order);
}

export function outcomeOf(request: Opened): Outcome | undefined {
  const { state, paidBy } = request;
  if (paidBy) return { state: "paid", id: paidBy };
  if (state === "undecided") return { state, payments: kept(request).map(({ id }) => id) };
  return state === "expired" ? { state } : undefined;
}

/** Of two records of one request, whether the first is the later. */
export function isFurther(first: Opened, second: Opened): boolean {
  const progress = (it: Opened) => [
    Number(hasEnded(it)),
    Number(!it.hasExpiredUnwatched),
    it.replacements,
    Number(it.state !== "open"),
    it.candidates.flatMap((it) => [true, it.isTimely, it.isReturned, it.isClaimed]).filter(Boolean).length,
  ];
  const other = progress(second);
  return (
    (progress(first)
      .map((part, index) => part - (other[index] ?? 0))
      .find(Boolean) ?? 0) > 0
  );
}

/** The till has a payment with the request's reference by `now`. It is watched if the till has run ever since it was opened. */
export function handlePayment(
  request: Opened,
  quorum: Quorum,
  now: number,
  isWatched: boolean,
  paid: Paid,
): Disposition {
  if (String(paid.payment.terms.amount) !== request.amount) return "wrong_amount";
  const candidate = note(request, quorum, paid);
  if (candidate?.isTimely && now < request.expiresAt) candidate.wasSavedInTime = true;
  const [first] = kept(request);
  if (isWatched && first?.isTimely && !hasEnded(request)) end(request, first.id);
  const isKept = candidate && !candidate.isReturned;
  if (request.paidBy === paid.id) return "paid";
  if (!isKept && timeliness(quorum, paid.votes, BigInt(request.expiresAt)) === "late") return "late";
  if (request.state === "paid") return "duplicate";
  return request.state === "expired" && !isKept ? "late" : "undecided";
}

/** Takes in what the archives have shown, and decides nothing. */
export function handleFindings(
  request: Opened,
  quorum: Quorum,
  { payments, returned, claimed }: Findings,
): void {
  const order = (a: Paid, b: Paid) => Number(a.timestamp - b.timestamp) || (a.id < b.id ? -1 : 1);
  for (const paid of [...payments].sort(order)) note(request, quorum, paid);
  for (const candidate of request.candidates) {
    candidate.isReturned ||= returned.includes(candidate.id);
    candidate.isClaimed ||= claimed.includes(candidate.id);
  }
}

/** How far the archives must have caught up for a question at `now`. Whatever an old journal lacks happened before `startedAt`. */
export function wantsUpTo(request: Opened, startedAt: number, now: number): number {
  const needsTheEnd = now >= request.expiresAt && (request.isCopy || kept(request).length === 0);
  return Math.max(needsTheEnd ? request.expiresAt + IN_FLIGHT : 0, request.isCopy ? startedAt : 0);
}

/**
 * Ends the request if it can, once it has the findings of a question at `askedAt`. Otherwise it may return the payment that
 * would pay it, given a keep.
 */
export function decide(
  request: Opened,
  isWatched: boolean,
  startedAt: number,
  askedAt: number,
  { asked, caughtUpTo }: Findings,
): Hex | undefined {
  if (hasEnded(request)) return;
  const [{ expiresAt, isCopy }, [first, second]] = [request, kept(request)];
  const isOver = askedAt >= expiresAt;
  const allAnswered = caughtUpTo.every((time) => time >= wantsUpTo(request, startedAt, askedAt));
  if (first) {
    // No earlier run has called the request expired, and none is known to have had another payment to prefer.
    const isPlain = first.isTimely && (first.wasSavedInTime || !isOver) && !second;
    if (first.isTimely && isWatched) end(request, first.id);
    else if (!asked.includes(first.id)) return;
    else if (first.isClaimed) return first.id;
    else if (isCopy && !(isPlain && allAnswered)) request.state = "undecided";
    else if (isPlain && !isCopy) end(request, first.id);
    else return first.id;
  } else if (isOver) {
    // One that was saved in time went back as a duplicate, so the sale is hidden.
    if (request.candidates.some(({ wasSavedInTime }) => wasSavedInTime)) request.state = "undecided";
    else if (caughtUpTo.every((time) => time < expiresAt + IN_FLIGHT)) return;
    else if (isCopy && !allAnswered) request.state = "undecided";
    else Object.assign(request, { state: "expired", hasExpiredUnwatched: !isWatched });
  }
}

/** The wallet is to be asked for a keep of this payment, and of no other. */
export function handleClaim(request: Opened, id: Hex): void {
  for (const candidate of request.candidates) candidate.isClaimed = candidate.id === id;
}

/** The wallet's answer about the payment `id`: the reference of the request's keep, or none if the payment has gone back. */
export function handleKeep(request: Opened, id: Hex, keep?: Hex): void {
  const sale = request.candidates.find((it) => keepReference(it.id, utf8ToBytes(request.reference)) === keep);
  for (const candidate of request.candidates) candidate.isReturned ||= !keep && candidate.id === id;
  if (sale && sale.id !== id) handleClaim(request, sale.id);
  else if (sale && !hasEnded(request)) end(request, id);
}

/** The merchant says which payment paid it, if any. False if that contradicts what the till knows. */
export function handleSettlement(request: Opened, now: number, paidBy?: Hex): boolean {
  const canEnd = now >= request.expiresAt || (request.state === "undecided" && paidBy);
  const [isUndecided, [first]] = [hasEnded(request) ? request.hasExpiredUnwatched : canEnd, kept(request)];
  // Another copy of this journal would call that one the sale unasked.
  const isFirm = first && (first.isClaimed || (first.wasSavedInTime && !request.isCopy));
  const fits = isFirm ? paidBy === first.id : !paidBy || kept(request).some(({ id }) => id === paidBy);
  if (isUndecided && fits) end(request, paidBy);
  return hasEnded(request) && request.paidBy === paidBy;
}

export function end(request: Opened, paidBy?: Hex): void {
  Object.assign(request, { state: paidBy ? "paid" : "expired", paidBy, hasExpiredUnwatched: false });
}

/** Remembers a candidate for as long as it could matter. Its first receipt says for good whether it is late. */
function note(request: Opened, quorum: Quorum, { id, payment, votes }: Paid): Candidate | undefined {
  const when = timeliness(quorum, votes, BigInt(request.expiresAt));
  const isRight = String(payment.terms.amount) === request.amount;
  if (!isRight || (hasEnded(request) && !request.hasExpiredUnwatched)) return undefined;
  let candidate = request.candidates.find((it) => it.id === id);
  if (!candidate) {
    candidate = {
      id,
      isTimely: false,
      wasSavedInTime: false,
      isReturned: when === "late",
      isClaimed: false,
    };
    request.candidates.push(candidate);
  }
  candidate.isTimely ||= when === "timely";
  return candidate;
}
