// A till's one question a minute to its bank. The answer says whether the account is closed, and whether the nodes have changed.
//
// A closed shop can pay nothing back, so it must open no more sales. A node that has been removed may go on answering.

import { PATIENCE_MS } from "../client/archives.js";
import { fetchTotals } from "../client/bank.js";
import { pause, Scope, until } from "../client/time.js";
import type { Account } from "../protocol/account.js";
import type { Network } from "../protocol/network.js";

const ASK_EVERY_MS = 60_000;
/** A till sells while its bank is down, so it waits no longer. A later answer counts for the next sale. */
const WAIT_MS = 250;

export class Checkup {
  #isClosed = false;
  #askedAtMs = -Infinity;

  constructor(
    private readonly network: Network,
    private readonly account: Account,
    private readonly signal: AbortSignal,
    private readonly onNodeChanges: (count: number) => void,
  ) {}

  /** Whether the bank has said that the account is closed. It is asked, unless it has been lately. */
  async isClosed(): Promise<boolean> {
    if (performance.now() - this.#askedAtMs < ASK_EVERY_MS + PATIENCE_MS) return this.#isClosed;
    const scope = new Scope(this.signal).endAfter(WAIT_MS);
    await until(this.ask(), scope.signal)
      .catch(() => {})
      .finally(scope.end);
    return this.#isClosed;
  }

  /** Asks every minute, so that no sale has to. */
  async keepAsking(): Promise<void> {
    while (await pause(ASK_EVERY_MS, this.signal).then(() => !this.signal.aborted)) void this.ask();
  }

  /** Returns the bank's count of changes of nodes, unless it fails. */
  ask(signal = this.signal): Promise<number | undefined> {
    this.#askedAtMs = performance.now();
    return fetchTotals(this.network, this.account, { fresh: false, signal }).then(
      ({ nodeChanges }) => {
        this.onNodeChanges(nodeChanges);
        return nodeChanges;
      },
      (error) => {
        this.#isClosed ||= error?.code === "account_closed";
        return undefined;
      },
    );
  }
}
