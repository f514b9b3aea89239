// The terms of the retry rule (protocol §9). An age is the time since the first copy was written.

import { TallylineError } from "../error.js";

export type Attempt = "first" | "retry" | "backlog";

/** How a call has ended without a proof. */
export type Setback =
  /** It has reached no server. */
  | "unreachable"
  /** It has had no answer, and the platform does not say why. In a browser, that is also how a busy server's refusal looks. */
  | "broken"
  /** The server cannot help, though another may: it has no quorum, or it lies. */
  | "unable"
  /** The server has no room at the moment. */
  | "busy"
  /** It has no seat, or expects to have no room for seconds. */
  | "overloaded"
  /** The same, and it has refused the call before the handshake. */
  | "shut"
  /** It has refused the payment for a reason of the payment's own. */
  | "refused";

export const FIRST_DEADLINE_MS = 500;
/** The round trip to a gateway that the rule allows for, and the time between two hedges. */
export const ROUND_MS = 100;
export const PROMISED_MS = 1000;
export const OUTAGE_MS = 2200;
export const LONGEST_BACKOFF_MS = 4000;
export const LONGEST_RETRY_AFTER_MS = 30_000;
/** How many gateways a payment tries within its second. */
export const COPIES_IN_TIME = 4;
/** A delay up to this is noise. */
const SLACK_MS = 50;
/** About so many times a payment waits for its process to run, from dialling to the receipt. */
const TURNS_A_PAYMENT = 8;
const OF_THE_PAYMENT = ["early", "bank_refused", "overlaps", "split", "too_many_holes", "refused"];

/** What to tell a gateway about a copy. It `isAsNew` if no gateway has an earlier one, or has refused one. */
export function attemptAt(ageMs: number, isAsNew: boolean): Attempt {
  if (ageMs >= PROMISED_MS) return "backlog";
  return isAsNew ? "first" : "retry";
}

/** What a request's error means to the rule. */
export function setbackOf(error: unknown): Setback {
  if (!(error instanceof TallylineError)) return "unable";
  const { code, members } = error;
  if (code === "unreachable")
    return members.call === "shut" || members.call === "unreachable" ? members.call : "broken";
  if (code === "busy" || code === "rate_limited")
    return Number(members.retry_after_ms) >= LONGEST_BACKOFF_MS ? "overloaded" : "busy";
  return OF_THE_PAYMENT.includes(code) ? "refused" : "unable";
}

/** How long a wallet that has just had a notice asks its holder to wait before the next. That comes well before its next move. */
export const nextNoticeAfterMs = (ageMs: number): number => Math.round(Math.max(ageMs, 0)) + OUTAGE_MS;

/**
 * Shortens any wait to half of the time that is left until the deadline, so that a payment does not sleep through the end of an outage
 * and die. In its last moments it is not hurried, since a copy could hardly be in time.
 */
export function beforeDeadlineMs(waitMs: number, leftMs: number): number {
  return leftMs < FIRST_DEADLINE_MS ? waitMs : Math.min(waitMs, leftMs / 2);
}

/**
 * A timer that fires late shows that this process was suspended, or is short of time. The answer may then be here unread, and a copy would
 * cost far more than reading it does. So a wallet first waits for the time that a payment takes at that pace.
 */
export function graceMs(lateMs: number): number {
  return lateMs > SLACK_MS ? Math.min(TURNS_A_PAYMENT * lateMs, LONGEST_BACKOFF_MS) : 0;
}

/** The same gateways in the same circle, starting anywhere. */
export function fromARandomOne(gateways: readonly string[]): string[] {
  const first = Math.floor(Math.random() * gateways.length);
  return [...gateways.slice(first), ...gateways.slice(0, first)];
}
