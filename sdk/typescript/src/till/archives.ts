// Putting one question to every archive, and finding how complete their answers are. A minority that is down, slow or lying costs nothing.

import { GLANCE_MS, PATIENCE_MS } from "../client/archives.js";
import { call } from "../client/http.js";
import type { Nodes } from "../client/nodes.js";
import type { Extent } from "../client/search.js";
import { backoffMs, pause, Scope } from "../client/time.js";

/** What a till says has gone back may be this old. */
export const FRESH_MS = 2000;
/** How long a reading of an archive's clock is used for. */
const READING_LASTS_MS = 10_000;

export interface Question {
  /** Searches one archive for payments and pay-backs. */
  findPayments(archive: string, signal: AbortSignal): Promise<Extent[]>;
  /** The same for the marks of giving up. */
  findMarks(archive: string, signal: AbortSignal): Promise<Extent[]>;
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
  /** Whether `payments` was within `FRESH_MS` of the question. */
  isRecent: boolean;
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
    const [scope, answers] = [new Scope(signal).endAfter(patienceMs), new Map<string, Reach>()];
    const urls = this.nodes.archives;
    const majority = (isGood: (it: Reach) => boolean) => {
      const good = [...answers.values()].filter(isGood);
      return 2 * good.length > urls.length ? good : undefined;
    };
    const best = () => majority((it) => it.isWhole && it.isRecent);
    const visit = async (url: string) => {
      for (let asked = 0; !scope.signal.aborted; await pause(backoffMs(asked++), scope.signal)) {
        const answer = await this.#visit(url, question, scope.signal);
        const hadMost = majority(() => true);
        answers.set(url, answer);
        if (best()) return scope.end();
        if (!question.awaitsLaggards) return;
        if (!hadMost && majority(() => true)) scope.endAfter(PATIENCE_MS);
        if (answer.isRecent || !answer.isWhole) return;
      }
    };
    await Promise.allSettled(urls.map(visit)).finally(scope.end);
    const all = answers.size === urls.length ? [...answers.values()] : undefined;
    const counted = best() ?? majority((it) => it.isWhole) ?? all;
    return {
      isHeard: answers.size > 0,
      reach: counted && {
        payments: Math.min(...counted.map((it) => it.payments)),
        marks: Math.min(...counted.map((it) => it.marks)),
        isRecent: counted.every((it) => it.isRecent),
        isWhole: counted.every((it) => it.isWhole),
      },
    };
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
    return 2 * readings.filter((it) => it && holds(it)).length > readings.length;
  }

  async #visit(url: string, question: Question, signal: AbortSignal): Promise<Reach> {
    const askedAtMs = Date.now();
    const [payments, marks, aheadMs] = await Promise.all([
      question.findPayments(url, signal),
      question.findMarks(url, signal),
      this.#aheadMs(url, signal).catch(() => 0),
    ]);
    const reachOf = (extents: Extent[]) => Math.min(...extents.map((it) => it.caughtUpTo));
    return {
      payments: reachOf(payments),
      marks: reachOf(marks),
      isRecent: askedAtMs + aheadMs - reachOf(payments) / 1000 < FRESH_MS,
      isWhole: [...payments, ...marks].every(({ horizon }) => horizon < question.since),
    };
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
