// Learning that the bank has closed the account. Such a shop can pay nothing back, so it must open no more sales.

import { fetchTotals } from "../client/bank.js";
import { Scope, until } from "../client/time.js";
import type { Account } from "../protocol/account.js";
import type { Network } from "../protocol/network.js";

const ASK_EVERY_MS = 60_000;
/** A till sells while its bank is down, so it waits no longer. A later answer counts for the next sale. */
const WAIT_MS = 250;

export class Closure {
  #isClosed = false;
  #askedAtMs = -Infinity;

  constructor(
    private readonly network: Network,
    private readonly account: Account,
    private readonly signal: AbortSignal,
  ) {}

  /** Whether the bank has said so. It is asked, unless it has been lately. */
  async isKnown(): Promise<boolean> {
    if (performance.now() - this.#askedAtMs < ASK_EVERY_MS) return this.#isClosed;
    this.#askedAtMs = performance.now();
    const answer = fetchTotals(this.network, this.account, { fresh: false, signal: this.signal }).catch(
      (error) => {
        this.#isClosed ||= error?.code === "account_closed";
      },
    );
    const scope = new Scope(this.signal).endAfter(WAIT_MS);
    await until(answer, scope.signal)
      .catch(() => {})
      .finally(scope.end);
    return this.#isClosed;
  }
}
