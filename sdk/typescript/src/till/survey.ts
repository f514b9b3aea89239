// One look through the account's own latest payments, which answers for many takings at once.
//
// Every pay-back and every mark of giving up is a payment by the shop. A shop makes few, so a till that has a backlog reads those
// once a second, and asks only about the takings that they name.

import { hex } from "@scure/base";
import { ask, callWhenFree, GLANCE_MS } from "../client/archives.js";
import { cursorFrom, fromBase64 } from "../client/http.js";
import type { Nodes } from "../client/nodes.js";
import { ALL, type Coverage, type Covering, common, coverageOf } from "../client/poll.js";
import { PAGE } from "../client/search.js";
import { Scope } from "../client/time.js";
import { TallylineError } from "../error.js";
import type { Account } from "../protocol/account.js";
import { decode, type Hex } from "../protocol/codec.js";
import { payBackOf } from "../protocol/payback.js";
import { isCancel, MAX_ISSUED_AHEAD, MAX_LIFETIME, Payment } from "../protocol/payment.js";
import { least } from "../protocol/range.js";
import { referenceText } from "../protocol/reference.js";
import { giveUpMark, isRevocable, opensAt, parseReference } from "../protocol/request.js";
import type { Received } from "./order.js";

/** An account that has paid more pages than this lately is not surveyed. */
const MAX_PAGES = 8;

interface Survey {
  endedAtMs: number;
  /** It has all that the account has signed from this time on. */
  since: bigint;
  /** Present if a majority of the archives gave fresh lists. */
  coverage: Coverage | undefined;
  /** The payments that it pays back, and the references of its cancels, whether or not those are confirmed. */
  named: Set<Hex>;
}

type Page = Covering & {
  payments: { payment: string; state: string; timestamp?: number | null }[];
  next: string | null;
};

export class Surveyor {
  #last: Survey | undefined;

  constructor(
    private readonly nodes: Nodes,
    private readonly account: Account,
  ) {}

  /** How far a majority has caught up, if it has just shown that searches about this payment would find nothing. */
  async clear({ id, terms }: Received, signal: AbortSignal): Promise<number | undefined> {
    // The survey reads only the line of format 2.
    if (terms.format === 1) return undefined;
    if (!this.#last || performance.now() - this.#last.endedAtMs >= GLANCE_MS)
      this.#last = await this.#take(terms.issuedAt - MAX_LIFETIME, signal);
    const [{ since, coverage, named }, name] = [this.#last, parseReference(terms.reference)];
    const request = name && isRevocable(name) ? name : undefined;
    const steps = request ? (["notice", "decision"] as const) : [];
    const marks = steps.map((step) => giveUpMark(step, referenceText(terms.reference) ?? ""));
    const earliest = request ? least(opensAt(request), terms.issuedAt) : terms.issuedAt;
    const isClear = since + MAX_ISSUED_AHEAD <= earliest && ![id, ...marks].some((it) => named.has(it));
    return isClear ? coverage?.completeUntil : undefined;
  }

  async #take(since: bigint, signal: AbortSignal): Promise<Survey> {
    const [scope, named] = [new Scope(signal).endAfter(GLANCE_MS), new Set<Hex>()];
    const verdict = await ask(
      this.nodes.archives,
      { since, fresh: "required" },
      scope.signal,
      (url, signal) => this.#read(url, since, named, signal),
    ).finally(scope.end);
    const coverage = verdict.is === "absent" ? verdict.coverage : undefined;
    return { endedAtMs: performance.now(), since, coverage, named };
  }

  /**
   * The list starts at the highest range. Whatever lies below a confirmed payment was signed before that was confirmed. That holds
   * within one line only, so `above` leaves out format 1's.
   */
  async #read(archive: string, since: bigint, named: Set<Hex>, signal: AbortSignal): Promise<Coverage> {
    const query = new URLSearchParams({
      direction: "outgoing",
      above: "0",
      fresh: "true",
      limit: String(PAGE),
    });
    for (let pages = 0, coverage = ALL; pages < MAX_PAGES; pages++) {
      const page = await callWhenFree<Page>(
        archive,
        `/v1/accounts/${this.account}/payments?${query}`,
        signal,
      );
      let isPast = false;
      for (const { payment, state, timestamp } of page.payments) {
        const { terms } = decode(Payment, fromBase64(payment));
        const name = isCancel(terms) ? hex.encode(terms.reference) : payBackOf(terms)?.original;
        if (name) named.add(name);
        isPast ||= state === "confirmed" && !isCancel(terms) && (timestamp ?? Infinity) < since;
      }
      coverage = common([coverage, coverageOf(page)]);
      if (isPast || page.next === null) return coverage;
      query.set("cursor", cursorFrom(page.next));
    }
    throw new TallylineError("malformed", `${archive}'s list is too long to survey`);
  }
}
