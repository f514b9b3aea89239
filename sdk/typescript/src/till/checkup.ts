// A till's one question to its bank. The answer says whether the account is closed, and whether the nodes have changed.
//
// A closed shop can pay nothing back, so it must open no more sales. A node that has been removed may go on answering.

import { fetchTotals } from "../client/bank.js";
import { pause, Scope, until } from "../client/time.js";
import type { Account } from "../protocol/account.js";
import type { Network } from "../protocol/network.js";

const ASK_EVERY_MS = 60_000;
/** For so long the bank's word that the account is open counts for new sales. */
const TRUSTED_FOR_MS = 5000;
/** A till sells while its bank is down, so it waits no longer, and not at all if the last question failed. */
const WAIT_MS = 2000;

export class Checkup {
  /** Whether the bank has said so, now or before. That is for good. */
  wasClosed = false;
  #hasFailed = false;
  #question: { atMs: number; answer: Promise<unknown> } | undefined;

  constructor(
    private readonly network: Network,
    private readonly account: Account,
    private readonly signal: AbortSignal,
    private readonly onNodeChanges: (count: number) => void,
    private readonly onClosed: () => void,
  ) {}

  /** Whether the bank has said that the account is closed. It is asked, unless it has just been. */
  async isClosed(): Promise<boolean> {
    if (this.wasClosed) return true;
    if (!this.#question || performance.now() - this.#question.atMs >= TRUSTED_FOR_MS)
      this.#question = { atMs: performance.now(), answer: this.ask() };
    const leftMs = this.#question.atMs + WAIT_MS - performance.now();
    if (this.#hasFailed || leftMs <= 0) return this.wasClosed;
    const scope = new Scope(this.signal).endAfter(leftMs);
    await until(this.#question.answer, scope.signal)
      .catch(() => {})
      .finally(scope.end);
    return this.wasClosed;
  }

  async keepAsking(): Promise<void> {
    while (await pause(ASK_EVERY_MS, this.signal).then(() => !this.signal.aborted)) void this.ask();
  }

  /** Returns the bank's count of changes of nodes, unless it fails. */
  ask(signal = this.signal): Promise<number | undefined> {
    return fetchTotals(this.network, this.account, { fresh: false, signal }).then(
      ({ nodeChanges }) => {
        this.#hasFailed = false;
        this.onNodeChanges(nodeChanges);
        return nodeChanges;
      },
      (error) => {
        // A refusal is an answer, and a frozen account is the likeliest to be closed next.
        this.#hasFailed = error?.code !== "account_frozen" && error?.retry !== false;
        if (error?.code === "account_closed" && !this.wasClosed) {
          this.wasClosed = true;
          this.onClosed();
        }
        return undefined;
      },
    );
  }
}
