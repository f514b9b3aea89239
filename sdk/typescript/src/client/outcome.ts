// How a payment request ends, and what each payment that names it is. No I/O, and time is an argument.
//
// A till that has run ever since a request was opened knows all that it has said of it, and ends it alone. Any other may
// be on an old journal, and may already have told the merchant either outcome. It ends the request only where the payments
// leave one answer, and otherwise leaves it undecided, which moves no money.

import type { Quorum } from "../protocol/bounds.js";
import type { Hex } from "../protocol/codec.js";
import type { Paid } from "../protocol/proof.js";
import { timeliness } from "../protocol/request.js";

/** `undecided` is no end: it lasts until the archives leave one answer, or the merchant settles the request. */
export type Outcome =
  { state: "paid"; id: Hex } | { state: "expired" } | { state: "undecided"; payments: Hex[] };

/** What a payment is to a till. The last three are paid back, and only `undecided` gives way to another. */
export type Disposition = "unrequested" | "paid" | "undecided" | "late" | "duplicate" | "wrong_amount";

/** A payment with a request's reference and amount. */
interface Candidate {
  id: Hex;
  timestamp: number;
  isTimely: boolean;
  /** The till saved a timely receipt before the expiry, so no later copy of this journal has called the request expired. */
  wasSavedInTime: boolean;
  /** The account has signed its pay-back number 0, or will, since it has a late receipt. */
  isReturned: boolean;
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
  /** It expired on an archive's word, so a payment that turns up may be one that had paid it. */
  hasExpiredUnwatched: boolean;
  candidates: Candidate[];
  /** How often the payment that paid it has turned out to have gone back. */
  replacements: number;
}

/** What the archives have shown of a request. */
export interface Findings {
  /** Payments to the account with its reference. */
  payments: Paid[];
  /** The candidates whose pay-backs were looked for, and those of them that have a number 0. */
  asked: Hex[];
  returned: Hex[];
  /** For each archive, the time up to which it says that it has shown everything. Zero if it has not answered in full. */
  caughtUpTo: number[];
}

export const hasEnded = ({ state }: Opened) => state === "paid" || state === "expired";

/** The payments that may have paid it, oldest first. */
export function kept({ candidates }: Opened): Candidate[] {
  const order = (a: Candidate, b: Candidate) => a.timestamp - b.timestamp || (a.id < b.id ? -1 : 1);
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
    it.candidates.reduce((known, it) => known + 1 + Number(it.isTimely) + Number(it.isReturned), 0),
  ];
  const other = progress(second);
  return (
    (progress(first)
      .map((part, index) => part - (other[index] ?? 0))
      .find(Boolean) ?? 0) > 0
  );
}

/** Whether no earlier run of the till can have called it expired. */
export function cannotHaveExpired({ expiresAt, candidates }: Opened, now: number): boolean {
  return now < expiresAt || candidates.some(({ wasSavedInTime }) => wasSavedInTime);
}

/** It is `now`. A request is watched if the till has run ever since it was opened. */
export function handleTime(request: Opened, now: number, isWatched: boolean): void {
  if (isWatched && request.state === "open" && now >= request.expiresAt) request.state = "expired";
}

/** The till has a payment with the request's reference by `now`. */
export function handlePayment(
  request: Opened,
  quorum: Quorum,
  now: number,
  isWatched: boolean,
  paid: Paid,
): Disposition {
  if (String(paid.payment.terms.amount) !== request.amount) return "wrong_amount";
  handleTime(request, now, isWatched);
  const when = timeliness(quorum, paid.votes, BigInt(request.expiresAt));
  if (isWatched && request.state === "open" && when === "timely") end(request, paid.id);
  const candidate = note(request, quorum, paid);
  if (candidate?.isTimely && now < request.expiresAt) candidate.wasSavedInTime = true;
  if (request.paidBy === paid.id) return "paid";
  if (when === "late") return "late";
  if (request.state === "paid") return "duplicate";
  return request.state === "expired" && (!candidate || candidate.isReturned) ? "late" : "undecided";
}

/** Takes in what the archives have shown, and decides nothing. */
export function handleFindings(request: Opened, quorum: Quorum, { payments, returned }: Findings): void {
  for (const paid of payments) note(request, quorum, paid);
  for (const candidate of request.candidates) candidate.isReturned ||= returned.includes(candidate.id);
}

/**
 * Ends a request that is not watched, if it can. The archives were asked at `askedAt`, and whatever an old journal lacks
 * happened before `startedAt`.
 */
export function decide(
  request: Opened,
  startedAt: number,
  askedAt: number,
  { asked, caughtUpTo }: Findings,
): void {
  if (hasEnded(request)) return;
  const [{ expiresAt, isCopy }, candidates] = [request, kept(request)];
  const [isOver, wasNeverExpired] = [askedAt >= expiresAt, cannotHaveExpired(request, askedAt)];
  const wanted = isOver ? Math.max(startedAt, expiresAt) : startedAt;
  const allAnswered = caughtUpTo.every((time) => time >= wanted);
  const first = candidates.find(({ id, isTimely }) => isTimely && asked.includes(id));
  if (first) {
    // A run that called it expired has returned the payment, and no archive can show a pay-back that is on its way.
    const isSure = wasNeverExpired && (!isCopy || (allAnswered && candidates.length === 1));
    if (isSure) end(request, first.id);
    else request.state = "undecided";
  } else if (isOver && candidates.every(({ id }) => asked.includes(id))) {
    if (candidates.length > 0 || wasNeverExpired) request.state = "undecided";
    else if (!caughtUpTo.some((time) => time >= expiresAt)) return;
    else if (isCopy && !allAnswered) request.state = "undecided";
    else Object.assign(request, { state: "expired", hasExpiredUnwatched: true });
  }
}

/** The merchant says which payment paid it, if any. False if that contradicts what the till knows. */
export function handleSettlement(request: Opened, now: number, paidBy?: Hex): boolean {
  const canEnd = now >= request.expiresAt || (request.state === "undecided" && paidBy);
  const isUndecided = hasEnded(request) ? request.hasExpiredUnwatched : canEnd;
  if (isUndecided && (!paidBy || kept(request).some(({ id }) => id === paidBy))) end(request, paidBy);
  return hasEnded(request) && request.paidBy === paidBy;
}

function end(request: Opened, paidBy?: Hex): void {
  Object.assign(request, { state: paidBy ? "paid" : "expired", paidBy, hasExpiredUnwatched: false });
}

/** Remembers a candidate for as long as it could matter. */
function note(
  request: Opened,
  quorum: Quorum,
  { id, payment, timestamp, votes }: Paid,
): Candidate | undefined {
  const when = timeliness(quorum, votes, BigInt(request.expiresAt));
  const isRight = String(payment.terms.amount) === request.amount;
  if (!isRight || (hasEnded(request) && !request.hasExpiredUnwatched)) return undefined;
  let candidate = request.candidates.find((it) => it.id === id);
  if (!candidate) {
    candidate = {
      id,
      timestamp: Number(timestamp),
      isTimely: false,
      wasSavedInTime: false,
      isReturned: false,
    };
    request.candidates.push(candidate);
  }
  candidate.isReturned ||= when === "late";
  candidate.isTimely ||= when === "timely";
  return candidate;
}
