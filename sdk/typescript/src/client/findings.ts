// What the archives can show of a request: the payments that name it, and whether a lost run has called it expired.
//
// Only receipts and the account's own signatures are believed. A caller's patience bounds its wait, and not the search: one
// that is cut short stands still, and the next caller takes it up where it stood. So a slow archive or a long history costs
// only time, and an archive that is down or lies costs each caller a few seconds.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ensure, TallylineError } from "../error.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { keepReference } from "../protocol/payback.js";
import {
  type Account,
  isCancel,
  Payment,
  paymentId,
  type Terms,
  verifyPayment,
} from "../protocol/payment.js";
import { type Paid, verifyFate } from "../protocol/proof.js";
import { ANSWER_WITHIN_MS, call, fromBase64 } from "./http.js";
import type { Findings, Opened } from "./outcome.js";
import { backoffMs, pause, Scope, until } from "./time.js";

const PAGE = 500;
/** How far a payer's clock may be out, in microseconds. */
const CLOCK_SLACK = 30_000_000;

export interface Archives {
  network: Network;
  account: Account;
  archives: readonly string[];
  /** Aborts when the till closes. */
  signal: AbortSignal;
}

type Page = {
  payments: { payment: string }[];
  next: string | null;
  caught_up_to: number;
  horizon: number | null;
};

/** One search for each archive, while any of them is in the middle of a round. */
const unfinished = new WeakMap<Opened, Search[]>();

/** Asks every archive, and waits so long for each to answer and to catch up to `upTo`. A request has one caller at a time. */
export async function ask(
  till: Archives,
  request: Opened,
  upTo: number,
  patienceMs: number,
): Promise<Findings[]> {
  const searches = unfinished.get(request) ?? till.archives.map((it) => new Search(till, it, request));
  unfinished.set(request, searches);
  const scope = new Scope(till.signal).endAfter(patienceMs);
  await Promise.allSettled(searches.map((search) => search.run(upTo, scope.signal)));
  scope.end();
  if (!searches.some((search) => search.round)) forget(request);
  return searches.map((search) => search.findings(upTo));
}

/** Drops the searches for a request. */
export function forget(request: Opened): void {
  unfinished.delete(request);
}

/** The search of one archive for one request. */
class Search {
  /** The pass through all that the archive has of the request, if one is under way. It says whether it came to its end. */
  round: Promise<boolean> | undefined;
  readonly #payments = new Map<Hex, Paid>();
  #reach = { caughtUpTo: 0, hasHorizon: false };
  #wasExpired = false;
  /** How far the archive had come, by a search that no customer's payment holds back: before `#reach` was read, and after. */
  #reached = { before: 0, after: 0 };
  /** For each answer. It doubles whenever it runs out. */
  #patienceMs = ANSWER_WITHIN_MS;
  /** Aborts when the latest caller stops waiting. */
  #caller: AbortSignal | undefined;
  #takeUp = () => {};

  constructor(
    private readonly till: Archives,
    private readonly archive: string,
    private readonly request: Opened,
  ) {}

  async run(upTo: number, signal: AbortSignal): Promise<void> {
    this.#caller = signal;
    this.#takeUp();
    // An earlier caller's round may have missed what came since.
    if (this.round) await until(this.round, signal);
    for (let failures = 0; !signal.aborted; await pause(backoffMs(failures++), signal)) {
      this.round = this.#makeRound();
      if (!(await until(this.round, signal))) return;
      // A payment may be pending for days, and the till has others to see to.
      if (this.#wasExpired || this.#reach.caughtUpTo >= upTo || this.#isHeld(upTo)) return;
    }
  }

  findings(upTo: number): Findings {
    const payments = [...this.#payments.values()].filter(({ id }) => !this.#isCandidate(id));
    return {
      payments,
      wasExpired: this.#wasExpired,
      ...this.#reach,
      ...(this.#isHeld(upTo) && { isHeld: true }),
    };
  }

  #isHeld(upTo: number): boolean {
    return this.#reach.caughtUpTo < upTo && this.#reached.before >= upTo;
  }

  #isCandidate(id: Hex): boolean {
    return this.request.candidates.some((it) => it.id === id);
  }

  async #makeRound(): Promise<boolean> {
    try {
      const reach = await this.#findPayments().catch(() => undefined);
      // An archive that has failed no longer stands by what it said before.
      this.#reach = reach ?? { caughtUpTo: 0, hasHorizon: false };
      this.#reached.before = reach ? this.#reached.after : 0;
      if (reach) await this.#findExpiry();
      return !!reach;
    } catch {
      return false;
    } finally {
      this.round = undefined;
    }
  }

  /** Fetches the receipts that the till lacks. Returns the least that any page claims. */
  async #findPayments() {
    const [{ network, account }, { reference, amount, openedAt }] = [this.till, this.request];
    const isRight = (terms: Terms) =>
      terms.payee === account && String(terms.amount) === amount && !isCancel(terms);
    let [caughtUpTo, hasHorizon] = [Infinity, false];
    // Anyone may use this reference, and what the till does not want must not lengthen a search or hold it back.
    for await (const page of this.#pages(hex.encode(utf8ToBytes(reference)), { payee: account, amount })) {
      for (const { terms } of page.listed)
        if (isRight(terms)) await this.#fetchReceipt(paymentId(network, terms));
      caughtUpTo = Math.min(caughtUpTo, page.caughtUpTo);
      hasHorizon ||= typeof page.horizon === "number" && page.horizon + CLOCK_SLACK >= openedAt;
    }
    return { caughtUpTo, hasHorizon };
  }

  async #fetchReceipt(id: Hex): Promise<void> {
    if (this.#isCandidate(id) || this.#payments.has(id)) return;
    const { proof } = await this.#get<{ proof: string }>(`/v1/payments/${id}/receipt`);
    const fate = verifyFate(this.till.network, id, fromBase64(proof));
    ensure(fate.verdict === "confirmed", "malformed", `${this.archive} has no receipt for what it lists`);
    this.#payments.set(id, fate);
  }

  async #findExpiry(): Promise<void> {
    const { network, account } = this.till;
    const expiry = keepReference(undefined, utf8ToBytes(this.request.reference));
    let [reached, keep] = [Infinity, undefined as Payment | undefined];
    for await (const { listed, caughtUpTo } of this.#pages(expiry, { cancels_of: account })) {
      reached = Math.min(reached, caughtUpTo);
      keep = listed.find(({ terms }) => terms.payer === account && isCancel(terms));
      if (keep) break;
    }
    this.#reached.after = reached;
    this.#wasExpired = !!keep && !!verifyPayment(network, keep);
  }

  /** The pages of the payments with a reference, unverified. */
  async *#pages(reference: Hex, narrowing: Record<string, string>) {
    for (let cursor: string | null = ""; cursor !== null; ) {
      const query: URLSearchParams = new URLSearchParams({
        reference,
        ...narrowing,
        cursor,
        limit: String(PAGE),
      });
      const { payments, next, caught_up_to, horizon } = await this.#get<Page>(`/v1/payments?${query}`);
      ensure(payments.length <= PAGE, "malformed", `${this.archive} lists too much`);
      const listed = payments.map(({ payment }) => decode(Payment, fromBase64(payment)));
      const fits = listed.every(({ terms }) => hex.encode(terms.reference) === reference);
      ensure(fits, "malformed", `${this.archive} lists what was not asked for`);
      yield { listed, caughtUpTo: Number(caught_up_to) || 0, horizon };
      cursor = next;
    }
  }

  async #get<T>(path: string): Promise<T> {
    const { signal } = this.till;
    for (let failures = 0; ; await pause(backoffMs(failures++), signal)) {
      if (this.#caller?.aborted) {
        await new Promise<void>((resolve) => {
          this.#takeUp = resolve;
        });
      }
      try {
        return await call<T>(this.archive, path, { signal, withinMs: this.#patienceMs });
      } catch (error) {
        if (!(error instanceof TallylineError)) throw error;
        if (error.code === "unreachable" && error.members.isLate) this.#patienceMs *= 2;
        else if (!["busy", "rate_limited"].includes(error.code)) throw error;
      }
    }
  }
}
