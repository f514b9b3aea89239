// Handing saved releases to a bank that has given back less than they prove (protocol §9).
//
// A bank learns of votes from the archives. It never sees one that a liar has kept out of its log, and after losing its disks it
// does not see those that the archives have lost. It counts each point once, so handing it a vote again does no harm.

import { handToBank } from "../client/bank.js";
import { TallylineError } from "../error.js";
import type { RowList } from "../journal/rows.js";
import type { Network } from "../protocol/network.js";
import { base64 } from "../protocol/platform.js";
import { voidsIn } from "../protocol/proof.js";

/** How many proofs one word from the bank brings about. */
const AT_ONCE = 32;

export class Releases {
  /** Those from here up have been handed over since the bank fell short. */
  #handedFrom = 0;
  #isHanding = false;

  constructor(
    private readonly network: Network,
    /** The journal's lines that have releases and the receipts of cancels, oldest first. */
    readonly saved: RowList<number>,
    private readonly recall: (line: number) => Promise<{ proof: string }>,
  ) {}

  /**
   * The bank has said how much it has released, but not which points. So if that falls short it gets the newest proofs, at its next
   * word older ones, and after the oldest the newest again. This never throws: whoever waits for the money asks the bank again.
   */
  async handleWord(released: bigint, expected: bigint, signal: AbortSignal): Promise<void> {
    if (released >= expected) this.#handedFrom = 0;
    if (released >= expected || this.#isHanding) return;
    const end = this.#handedFrom || this.saved.length;
    [this.#handedFrom, this.#isHanding] = [Math.max(0, end - AT_ONCE), true];
    for (let [at, from] = [end - 1, this.#handedFrom]; at >= from; at--) {
      try {
        if ((await this.#hand(this.saved.at(at), signal)) >= expected) break;
      } catch (error) {
        if (!(error instanceof TallylineError) || error.retry) break;
      }
    }
    this.#isHanding = false;
  }

  /** Returns what the bank then says that it has released. */
  async #hand(line: number, signal: AbortSignal): Promise<bigint> {
    let released = 0n;
    for (const votes of voidsIn(this.network, base64.decode((await this.recall(line)).proof)))
      released = (await handToBank(this.network, votes, signal)).released;
    return released;
  }
}
