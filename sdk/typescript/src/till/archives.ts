// A till's polls of the archives about a sale, and what it has read of their clocks.

import { ask, askWord, GLANCE_MS, PATIENCE_MS } from "../client/archives.js";
import { call } from "../client/http.js";
import type { Nodes } from "../client/nodes.js";
import { type Coverage, common, isMajority, isWholeFor, Poll } from "../client/poll.js";
import { backoffMs, pause, Scope } from "../client/time.js";

/** What a till says has gone back may be this old. */
export const FRESH_MS = 2000;
/** How long a reading of an archive's clock is used for. */
const READING_LASTS_MS = 10_000;

type Finder = (archive: string, signal: AbortSignal) => Promise<Coverage>;

export interface Question {
  /** Searches one archive for payments and pay-backs. */
  findPayments: Finder;
  /** The same for the marks of giving up. */
  findMarks: Finder;
  /** An archive that has lost history from this time on may lack a part of the answer. */
  since: bigint;
  /** Whether archives that answer, and are behind, are given a while to catch up. A backlog of takings cannot afford that. */
  awaitsLaggards: boolean;
}

/** How far every archive of a majority has come. */
export interface Reach {
  /** They have listed the payments and pay-backs from before this time. */
  payments: number;
  marks: number;
  /** If false, most archives have lost history that matters, and these are the answers of all. */
  isWhole: boolean;
}

export class Archives {
  readonly #startedAtSteadyMs = performance.now();
  /** How far each archive's clock was ahead of this machine's, when that was, and what it made of the till's start. */
  readonly #readings = new Map<string, { aheadMs: number; atMs: number; startedAtMs: number }>();

  constructor(private readonly nodes: Nodes) {}

  /** Says whether any archive has answered, and how far they reach if enough have. */
  async ask(
    question: Question,
    patienceMs: number,
    signal: AbortSignal,
  ): Promise<{ isHeard: boolean; reach?: Reach }> {
    const [urls, scope] = [this.nodes.archives, new Scope(signal).endAfter(patienceMs)];
    const need = { since: question.since, fresh: "preferred" } as const;
    // A laggard's latest answer counts even if the time runs out while it is asked again.
    const latest = new Map<string, { payments: Coverage; marks: Coverage }>();
    await ask(urls, need, scope.signal, async (url, signal) => {
      for (let asked = 0; ; await pause(backoffMs(asked++), signal)) {
        const [answer, hadMost] = [
          await this.#visit(url, question, signal),
          isMajority(latest.size, urls.length),
        ];
        latest.set(url, answer);
        if (!question.awaitsLaggards) return answer.payments;
        if (!hadMost && isMajority(latest.size, urls.length)) scope.endAfter(PATIENCE_MS);
        if (answer.payments.isFresh || !isWholeFor(answer.payments, need) || signal.aborted)
          return answer.payments;
      }
    }).finally(scope.end);
    const [payments, marks] = (["payments", "marks"] as const).map((part) => {
      const verdict = Poll.judge(
        need,
        urls.map((url) => latest.get(url)?.[part]),
      );
      return verdict.is === "absent"
        ? verdict.coverage
        : verdict.is === "unknown"
          ? verdict.ofAll
          : undefined;
    });
    return {
      isHeard: latest.size > 0,
      reach: payments &&
        marks && {
          payments: payments.completeUntil,
          marks: marks.completeUntil,
          isWhole: isWholeFor(payments, need),
        },
    };
  }

  /** Whether a majority give fresh lists, with no history lost from `since` on. An archive may take 2 s over one. */
  confirm(since: bigint, find: Finder, patienceMs: number, signal: AbortSignal): Promise<boolean> {
    const scope = new Scope(signal).endAfter(Math.max(patienceMs, PATIENCE_MS));
    return askWord(this.nodes.archives, { since, fresh: "required" }, scope.signal, find).finally(scope.end);
  }

  /** Whether the clocks of a majority have shown that the till was running by this time. */
  sawTillBy(timeMs: number): boolean {
    return this.#mostShow((it) => it.startedAtMs <= timeMs);
  }

  /** Whether the clocks of a majority have shown this machine's to be out. */
  get doubtsTheClock(): boolean {
    return this.#mostShow((it) => Math.abs(it.aheadMs) >= FRESH_MS);
  }

  #mostShow(holds: (reading: { aheadMs: number; startedAtMs: number }) => boolean): boolean {
    const readings = this.nodes.archives.map((url) => this.#readings.get(url));
    return isMajority(readings.filter((it) => it && holds(it)).length, readings.length);
  }

  /** These lists are not asked for fresh, so that they come at once. Whether they are recent decides only how long laggards are waited for. */
  async #visit(
    url: string,
    question: Question,
    signal: AbortSignal,
  ): Promise<{ payments: Coverage; marks: Coverage }> {
    const askedAtMs = Date.now();
    const [payments, marks, aheadMs] = await Promise.all([
      question.findPayments(url, signal),
      question.findMarks(url, signal),
      this.#aheadMs(url, signal).catch(() => 0),
    ]);
    const isFresh = askedAtMs + aheadMs - payments.completeUntil / 1000 < FRESH_MS;
    const { wholeSince } = common([payments, marks]);
    return { payments: { ...payments, wholeSince, isFresh }, marks: { ...marks, wholeSince, isFresh } };
  }

  /** An archive's lag is measured by its own clock, since a till's may be far out. */
  async #aheadMs(url: string, signal: AbortSignal): Promise<number> {
    const [last, sentAtMs, ageMs] = [
      this.#readings.get(url),
      Date.now(),
      performance.now() - this.#startedAtSteadyMs,
    ];
    if (last && Math.abs(sentAtMs - last.atMs) < READING_LASTS_MS) return last.aheadMs;
    const { now } = await call<{ now: number }>(url, "/v1/status", { signal, withinMs: GLANCE_MS });
    const [nowMs, atMs] = [Number(BigInt(now) / 1000n), Date.now()];
    const aheadMs = nowMs - Math.min(Math.max(nowMs, sentAtMs), atMs);
    this.#readings.set(url, { aheadMs, atMs, startedAtMs: nowMs - ageMs });
    return aheadMs;
  }
}
