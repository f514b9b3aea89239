// What may be said of a bill whose caller gets no receipt. Whoever hears "not paid" may pay it another way.

import { TallylineError, TimedOut, Unknown } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import type { Driver } from "./driver.js";
import type { Task } from "./payer.js";

/** These name a payment, or say that there can be no such bill. A caller would take any other to mean that its bill is unpaid. */
const NO_CLAIM = [
  "timed_out",
  "closed",
  "held_back",
  "history_lost",
  "reference_taken",
  "look_alike",
  "repeated",
  "too_much",
  "none_kept",
  "malformed",
];

/** A signal that times out while the archives or the bank are asked has signed nothing. */
export function notSignedIfLate(error: unknown, signal?: AbortSignal): unknown {
  const isLate = error === signal?.reason && signal?.reason?.name === "TimeoutError";
  return isLate
    ? new TallylineError("not_signed", "the call timed out before anything was signed", true)
    : error;
}

/** A journal may fail after a payment has left, or as its receipt comes, so its error must not pass for a refusal. */
export function unknownIfUnsaved(
  { store: { failure } }: Driver,
  error: unknown,
  payment: () => Hex | undefined,
): unknown {
  return failure && error === failure
    ? new Unknown(failure, payment(), false, "the wallet has stopped")
    : error;
}

/**
 * Every failure of a task that began at `sinceMs` leaves by this way. A refusal is thrown only if neither the wallet nor most
 * archives have a payment for the bill that is not dead. If the bill turns out to be paid, this returns that payment.
 */
export async function conclude(
  driver: Driver,
  task: Task,
  failure: unknown,
  sinceMs: number,
  signal?: AbortSignal,
): Promise<Hex> {
  const error = notSignedIfLate(failure, signal);
  if (!(error instanceof TallylineError) || NO_CLAIM.includes(error.code)) throw error;
  if (!task.isNamed) {
    // No other device can have paid it, but it may repeat a payment that could not be followed to its end.
    const id = driver.ledger.takenOver.get(task);
    if (!id || driver.ledger.get(id).state === "dead") throw error;
    driver.ensureOpen();
    throw error.retry ? new TimedOut(id, driver.refusalOf(id)) : new Unknown(error, id);
  }
  driver.ensureOpen();
  const basis = task.earlier() ? undefined : await driver.glance(sinceMs, signal);
  await driver.store.saved();
  const earlier = task.earlier();
  if (!earlier) throw basis ? error : new Unknown(error, undefined, driver.store.passes.isShutOut);
  const { id, state } = earlier.outgoing;
  if (!earlier.isSame) throw new Unknown(error, id);
  if (state === "pending") throw new TimedOut(id, driver.refusalOf(id));
  return id;
}
