// One look through the account's incoming payments, which answers for many repeated bills at once.
//
// A repeated bill counts as paid only if its payment has not gone back. A payroll that is run again would ask each archive about each of
// its rows. So once many are waiting, one list says which are worth a question, as it does for the Rust wallet's batches.

import { ask, callWhenFree, PATIENCE_MS } from "../client/archives.js";
import { cursorFrom, fromBase64 } from "../client/http.js";
import { ALL, basisOf, type Coverage, type Covering, common, coverageOf } from "../client/poll.js";
import { PAGE } from "../client/search.js";
import { nextTurn, Queue } from "../client/slices.js";
import { type Credentials, Scope, until } from "../client/time.js";
import type { Account } from "../protocol/account.js";
import { decode, type Hex } from "../protocol/codec.js";
import { payBackOf } from "../protocol/payback.js";
import { MAX_LIFETIME, Payment } from "../protocol/payment.js";
import { greatest, least } from "../protocol/range.js";

/** So many bills ask by themselves at once. More would queue at the archives, and use up their patience there. */
const AT_ONCE = 16;

type Page = Covering & { payments: { payment: string; timestamp?: number | null }[]; next: string | null };

/** It has what the account's payments from `since` on have had paid back, if a majority of the archives could say. */
type Look = { since: bigint; named: Promise<Set<Hex> | undefined> };

export class Repeats {
  readonly #questions = new Queue(AT_ONCE);
  #asking = 0;
  /** The look that has yet to begin. A bill joins no earlier one, which could lack a pay-back from just before its call. */
  #next: Look | undefined;
  #last: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly account: Account,
    private readonly archives: () => readonly string[],
    private readonly passes: Credentials,
  ) {}

  /** How much of a payment has gone back. That is what `search` says, unless a look shows that nothing has. */
  async returned(
    id: Hex,
    issuedAt: bigint,
    search: () => Promise<bigint | null>,
    signal?: AbortSignal,
  ): Promise<bigint | null> {
    try {
      const named =
        ++this.#asking > AT_ONCE ? await until(this.#join(issuedAt), signal).catch(() => {}) : undefined;
      return named?.has(id) === false ? 0n : await this.#questions.run(search);
    } finally {
      this.#asking--;
    }
  }

  #join(issuedAt: bigint): Look["named"] {
    this.#next ??= {
      since: issuedAt,
      named: this.#last.then(nextTurn).then(() => {
        const { since } = this.#next as Look;
        this.#next = undefined;
        return this.#look(since);
      }),
    };
    [this.#next.since, this.#last] = [least(this.#next.since, issuedAt), this.#next.named];
    return this.#next.named;
  }

  async #look(issuedAt: bigint): Look["named"] {
    // No pay-back is dated earlier, even by a slow clock.
    const [since, named] = [greatest(0n, issuedAt - 2n * MAX_LIFETIME), new Set<Hex>()];
    const scope = new Scope().showing(this.passes).endAfter(PATIENCE_MS);
    const read = (archive: string, signal: AbortSignal) => this.#read(archive, since, named, signal);
    const verdict = await ask(this.archives(), { since, fresh: "required" }, scope.signal, read).finally(
      scope.end,
    );
    return basisOf(verdict) ? named : undefined;
  }

  async #read(archive: string, since: bigint, named: Set<Hex>, signal: AbortSignal): Promise<Coverage> {
    const get = (query: Record<string, string>) =>
      callWhenFree<Page>(
        archive,
        `/v1/accounts/${this.account}/payments?${new URLSearchParams(query)}`,
        signal,
      );
    for (let [cursor, coverage] = ["", ALL]; ; ) {
      // The list grows only at its top, so its first page answers for the freshness of the rest.
      const page = await get({ direction: "incoming", limit: String(PAGE), cursor, fresh: String(!cursor) });
      for (const { payment } of page.payments) {
        const payBack = payBackOf(decode(Payment, fromBase64(payment)).terms);
        if (payBack) named.add(payBack.original);
      }
      coverage = common([coverage, coverageOf({ ...page, fresh: page.fresh || cursor !== "" })]);
      // An archive lists the payment that it saw last first.
      const times = page.payments.flatMap(({ timestamp }) => timestamp ?? []);
      if (page.next === null || (times.length > 0 && Math.max(...times) < since)) return coverage;
      cursor = cursorFrom(page.next);
    }
  }
}
