// Handing saved votes to a bank that has released less than they prove (protocol §9).
//
// A bank learns of votes from the archives. It never sees one that a liar has kept out of its log, and after losing its disks it
// does not see those that the archives have lost. It counts each point once, so handing it a vote again does no harm.

import { base64 } from "@scure/base";
import { TallylineError } from "../error.js";
import type { Recall } from "../journal/journal.js";
import { decode, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { isCancel } from "../protocol/payment.js";
import { endorsementsIn } from "../protocol/proof.js";
import { Endorsement, type VoidVotes } from "../protocol/receipt.js";
import { handToBank } from "./bank.js";
import type { WalletState } from "./state.js";

/** How many sets of votes one word from the bank brings about. */
const AT_ONCE = 32;

/** A payment's votes as the journal has them. Without `votes`, they are its receipt. */
type Saved = { id: Hex; votes?: string };

export class Releases {
  /** Oldest first. */
  readonly saved: Saved[] = [];
  /** Those from here up have been handed over since the bank fell short. */
  #handedFrom: number | undefined;
  #isHanding = false;

  constructor(
    private readonly network: Network,
    private readonly state: WalletState,
    private readonly proofs: ReadonlyMap<Hex, Recall<{ proof: string }>>,
  ) {}

  /**
   * The bank has said what it has released, but not which points. So if that falls short it gets the newest votes, at its next
   * word older ones, and after the oldest the newest again. This never throws: whoever waits for the money asks the bank again.
   */
  async handleWord(signal: AbortSignal): Promise<void> {
    if (this.state.returning === 0n) this.#handedFrom = undefined;
    if (this.state.returning === 0n || this.#isHanding) return;
    const [expected, next] = [this.state.releasedTotal, this.#next()];
    this.#isHanding = true;
    for (const saved of next) {
      try {
        if ((await handToBank(this.network, await this.#voidVotes(saved), signal)).released >= expected)
          break;
      } catch (error) {
        if (!(error instanceof TallylineError) || error.retry) break;
      }
    }
    this.#isHanding = false;
  }

  #next(): Saved[] {
    const next: Saved[] = [];
    let at = this.#handedFrom ?? this.saved.length;
    while (at > 0 && next.length < AT_ONCE) {
      const saved = this.saved[--at] as Saved;
      const { state, payment } = this.state.get(saved.id);
      if (state === "dead" || isCancel(payment.terms)) next.push(saved);
    }
    this.#handedFrom = at || undefined;
    return next;
  }

  async #voidVotes({ id, votes }: Saved): Promise<VoidVotes> {
    const proof = (await this.proofs.get(id)?.())?.proof ?? "";
    const inProof = () => endorsementsIn(this.network, { proof: base64.decode(proof) });
    const endorsement = votes ? decode(Endorsement, base64.decode(votes)) : (inProof()[0] as Endorsement);
    return { endorsement, rivals: isCancel(endorsement.payment.terms) ? [] : inProof() };
  }
}
