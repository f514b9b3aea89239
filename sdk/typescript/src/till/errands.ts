// When a till stops waiting for its delivery nodes to bring the archives' word on an expiry.
//
// A node that keeps a question is waiting for the archives or the validators, and all tills find that at the same time. So a till then
// stays with its nodes, and goes to the archives only at a moment of its own in every two minutes.

import { PROMPT_MS, pauseAfterMs, SELDOM_MS, waitsForOthers } from "../client/lines.js";
import { pause, Scope, until } from "../client/time.js";

/** After this time the second node is asked too, and a caller that wants an answer now goes to the archives. */
const PATIENCE_MS = 2000;
/** One of this program's moments for going to the archives. */
const TURN_AT_MS = performance.now() + Math.random() * SELDOM_MS;

/**
 * Says whether one of the till's first two nodes has brought what `ask` wants of it. It ends at once if both have failed at once.
 * Otherwise it ends at the till's turn, or soon after the caller has begun to `hurry`.
 */
export async function runErrand(
  ask: (rank: number, signal: AbortSignal) => Promise<boolean>,
  hurry: Promise<void>,
  signal: AbortSignal,
): Promise<boolean> {
  const beganMs = performance.now();
  const turns = Math.ceil((beganMs + PATIENCE_MS - TURN_AT_MS) / SELDOM_MS);
  const scope = new Scope(signal).endAfter(TURN_AT_MS + turns * SELDOM_MS - beganMs);
  const patience = pause(PATIENCE_MS, scope.signal);
  void Promise.all([hurry, patience]).then(scope.end);
  let isBrought = false;
  const keepAsking = async (rank: number) => {
    for (; !scope.signal.aborted; await pause(pauseAfterMs(beganMs), scope.signal)) {
      const askedAtMs = performance.now();
      const answer = await until(ask(rank, scope.signal), scope.signal).catch((error: unknown) => error);
      if (answer === true) {
        isBrought = true;
        return scope.end();
      }
      if (waitsForOthers(answer)) await pause(PROMPT_MS, scope.signal);
      else if (performance.now() < askedAtMs + PROMPT_MS) return;
    }
  };
  const first = keepAsking(0);
  await Promise.all([first, Promise.race([first, patience]).then(() => keepAsking(1))]).finally(scope.end);
  return isBrought;
}
