// The one way in which a wallet or a till calls an archive.
//
// Every client asks every archive, and a new connection costs an archive far more than a question does. So an archive that is late
// must get less from each client, and never more.
//
// - A call goes on when its caller has left. Hanging up would lose the connection, and the next call would begin another.
// - Only a few calls are out at once, however many callers wait. Each prompt answer makes room for one more.
// - None begins while one is *overdue*, which it is once its caller's patience has run out.
// - An overdue call is given up after a random pause, which grows to two minutes. Calls then go singly until one is answered.

import { TallylineError } from "../error.js";
import { listenersOf, Scope, until } from "./time.js";

/** What a till does to an archive out of turn, it does this seldom once it has been doing it for a while. */
export const SELDOM_MS = 120_000;
/** An answer or a failure that takes less than this is prompt. */
export const PROMPT_MS = 1000;
/** An archive that takes longer than this over a page has not answered. */
export const PATIENCE_MS = 3000;
/** The first call that an archive leaves overdue is given up within this time, since its connection may just have been lost. */
const FIRST_PAUSE_MS = 20_000;
/** How many calls may be out at one archive: at first, and after a run of prompt answers. */
const [LEAST_ROOM, MOST_ROOM] = [8, 64];

/** One call's share of a line. */
export interface Place {
  /** When the call is to be given up. */
  withinMs: number;
  /** Only the first time counts. */
  leave(outcome: "answered" | "refused" | "lost"): void;
}

/** One client's calls to one archive. */
export class Line {
  readonly #out = new Set<{ overdueAtMs: number }>();
  /** Callers wait for room in their order. */
  readonly #queue = new Set<() => void>();
  /** How many prompt answers have come in a row, and when the last did. */
  #run = { count: 0, atMs: -Infinity };
  /** Whether the last call to end was overdue, and got no answer. */
  #isSilent = false;

  /** `open` makes the scope of a call, which must outlast its caller's. */
  constructor(private readonly open: () => Scope = () => new Scope()) {}

  /** The signal ends only the wait, for room or for the answer. */
  async call<T>(
    ask: (signal: AbortSignal) => Promise<T>,
    patienceMs: number,
    signal: AbortSignal,
  ): Promise<T> {
    const place = await this.enter(patienceMs, signal);
    const scope = this.open().endAfter(place.withinMs);
    const answer = ask(scope.signal).finally(scope.end);
    answer.then(
      () => place.leave("answered"),
      (error) => place.leave(outcomeOf(error)),
    );
    return until(answer, signal);
  }

  /** Waits for room. The caller must leave the place when its call ends. */
  enter(patienceMs: number, signal: AbortSignal): Promise<Place> {
    return new Promise((resolve, reject) => {
      const stopWaiting = () => this.#queue.delete(admit) && listenersOf(signal).delete(giveUp);
      const admit = () => void (stopWaiting() && resolve(this.#take(patienceMs)));
      const giveUp = () => void (stopWaiting() && reject(signal.reason));
      signal.throwIfAborted();
      listenersOf(signal).add(giveUp);
      this.#queue.add(admit);
      this.#admit();
    });
  }

  #take(patienceMs: number): Place {
    const [beganMs, pauseMs] = [performance.now(), this.#isSilent ? SELDOM_MS : FIRST_PAUSE_MS];
    const call = { overdueAtMs: beganMs + Math.max(patienceMs, PATIENCE_MS) };
    this.#out.add(call);
    return {
      withinMs: call.overdueAtMs - beganMs + (pauseMs * (1 + Math.random())) / 2,
      leave: (outcome) => {
        const nowMs = performance.now();
        if (!this.#out.delete(call)) return;
        this.#isSilent = outcome === "lost" && nowMs >= call.overdueAtMs;
        if (outcome === "answered" && nowMs < beganMs + PROMPT_MS)
          this.#run = { count: this.#promptAnswers + 1, atMs: nowMs };
        this.#admit();
      },
    };
  }

  #admit(): void {
    for (const admit of this.#queue) {
      const room = this.#isSilent ? 1 : Math.min(MOST_ROOM, LEAST_ROOM + this.#promptAnswers);
      if (this.#out.size >= room || [...this.#out].some((it) => it.overdueAtMs <= performance.now())) return;
      admit();
    }
  }

  get #promptAnswers(): number {
    return performance.now() < this.#run.atMs + PATIENCE_MS ? this.#run.count : 0;
  }
}

/** What a call's failure says of the line. */
export const outcomeOf = (error: unknown): "refused" | "lost" =>
  error instanceof TallylineError && "status" in error.members ? "refused" : "lost";

/** A random pause before another try at a server that has been failing since then. It grows with that time. */
export const pauseAfterMs = (sinceMs: number): number =>
  (Math.random() * Math.min(performance.now() - sinceMs, FIRST_PAUSE_MS)) / 2;

/** Whether a delivery node refuses only because it waits for the archives, so that going to those would be of no use. */
export const waitsForOthers = (error: unknown): boolean =>
  error instanceof TallylineError && "waits_for" in error.members;
