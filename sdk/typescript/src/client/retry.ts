// When a payment is sent again (protocol §9). It needs no statistics. An age is the time since the first copy.

export type Attempt = "first" | "retry" | "backlog";

const PROMISED_MS = 1000;
export const FIRST_DEADLINE_MS = 600;
const LAST_CHANCE_MS = 775;
const LONGEST_BACKOFF_MS = 4000;
const LONGEST_RETRY_AFTER_MS = 30_000;

const clamp = (value: number, least: number, most: number) => Math.min(Math.max(value, least), most);

/**
 * What to tell a gateway about a payment that has been sent before. A lost copy may have votes, which do not keep. It
 * `isAsNew` if every copy so far had no connection or lost it, and some gateway is still untried.
 */
export function attemptAt(ageMs: number, wasLost: boolean, isAsNew: boolean): Attempt {
  if (ageMs < PROMISED_MS) return isAsNew ? "first" : "retry";
  return wasLost ? "retry" : "backlog";
}

/**
 * How long to wait for the answer to a copy that leaves now, before trying another gateway as well. It `isHedge` if the
 * copy before it is still unanswered, and then leaves a third gateway time to keep the promise.
 */
export function patienceMs(ageMs: number, isHedge: boolean): number {
  if (isHedge && ageMs < LAST_CHANCE_MS) return LAST_CHANCE_MS - ageMs;
  return clamp(ageMs, FIRST_DEADLINE_MS, LONGEST_BACKOFF_MS);
}

/** How long to wait after the newest copy was refused. `askedMs` is whatever the gateway said. */
export function pauseMs(refused: Attempt, ageMs: number, askedMs: unknown): number {
  if (refused === "first") return 0;
  const age = Math.max(ageMs, FIRST_DEADLINE_MS / 8);
  const believed = clamp(
    typeof askedMs === "number" ? askedMs : 0,
    Math.min(age / 8, LONGEST_BACKOFF_MS),
    age,
  );
  return Math.min(believed, LONGEST_RETRY_AFTER_MS) * (0.5 + Math.random() / 2);
}

/** Where a backlog goes that was told `busy`, counting round the list. It moves on by the clock, so that it keeps together. */
export function backlogGateway(): number {
  return Math.floor(Date.now() / LONGEST_BACKOFF_MS);
}
