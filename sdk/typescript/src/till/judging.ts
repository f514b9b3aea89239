// Finding out what `sale.ts` needs to know. Takings, outcomes and pay-backs all get their answers here.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { GLANCE_MS } from "../client/archives.js";
import type { Nodes } from "../client/nodes.js";
import { type Coverage, common } from "../client/poll.js";
import { freshly, returnedBy, type Search, search } from "../client/search.js";
import { backoffMs, pause } from "../client/time.js";
import { TallylineError } from "../error.js";
import type { Account } from "../protocol/account.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { canBePaidBack } from "../protocol/payback.js";
import type { Paid } from "../protocol/proof.js";
import { least } from "../protocol/range.js";
import { referenceText } from "../protocol/reference.js";
import { giveUpMark, opensAt, type PaymentRequest, parseReference } from "../protocol/request.js";
import { Archives, FRESH_MS } from "./archives.js";
import { heldAt, markSearch, orderQuery } from "./findings.js";
import type { OrderRecord, Received } from "./order.js";
import type { Requests } from "./requests.js";
import type { Returns } from "./returns.js";
import { type Debt, type Disposition, isRuledOut, mayBePaid, type Sight, vouchedFor } from "./sale.js";
import { Surveyor } from "./survey.js";

/** For so long the takings wait at a second payment for one of the two to go back. The till with the key may be off. */
const PAY_BACK_WAIT_MS = 10_000;
/** How long the archives have, if a debt cannot be judged without them. */
const SLOWEST_ARCHIVE_MS = 20_000;

/**
 * How a request ended. `paid` says that the money came, and `returned` how much of the price has been refunded, or null if too few archives
 * can say. `payments` are those that the till knows of. If there are several, the shop keeps one, and no till can say which beforehand.
 *
 * It is `unknown` if it can no longer be paid, and most archives have lost the history that would show whether it was. A payer's receipt then
 * still pays it. An unpaid request has `isSalePaid` once the till knows that another, which outlives it, has paid its order.
 * Only then can an outcome be `open`. It is null if the till is behind, and too few archives answer to tell.
 */
export type Outcome =
  | { state: "paid"; payments: { id: Hex; returned: bigint | null }[]; returned: bigint | null }
  | { state: "open" | "expired" | "given_up" | "unknown"; expiresAt: bigint; isSalePaid?: true | null };

interface Surroundings {
  network: Network;
  account: Account;
  nodes: Nodes;
  requests: Requests;
  returns: Returns;
  /** Whether the till has every payment that a search of the archives would find. */
  isAbreast: () => boolean;
  /** Whether the till heard of a payment while it was behind. That may be long after it was made, whatever the clock says. */
  wasMissed: (id: Hex) => boolean;
  /** A payment's receipt, if the till has taken it. */
  receiptOf: (id: Hex) => Promise<Paid | undefined>;
}

/** What to ask about. The order and its payments may change while the archives answer. */
interface Topic {
  order: () => OrderRecord;
  payments: () => Received[];
  /** If given, the order's other payments are asked for too. */
  request?: PaymentRequest;
  awaitsLaggards?: boolean;
}

/** It doubles whenever it is used up, so that slow archives hold nothing up for good. */
class Patience {
  #ms = GLANCE_MS;

  async spendOn<T>(work: (patienceMs: number) => Promise<T>): Promise<T> {
    const began = performance.now();
    const result = await work(this.#ms);
    if (performance.now() - began >= this.#ms / 2) this.#ms = Math.min(2 * this.#ms, SLOWEST_ARCHIVE_MS);
    return result;
  }
}

/** One caller's wait for a request's outcome. */
interface Call {
  request: PaymentRequest;
  askedAtMs: number;
  /** Whether the order had no payment then. */
  wasUnpaid: boolean;
  patience: Patience;
}

export class Judge {
  readonly #archives: Archives;
  readonly #surveyor: Surveyor;
  readonly #startedAtMs = Date.now();
  /** By the validators' clocks, the till was running by then. */
  #runningByMs = Infinity;
  /** The taking that waits for a pay-back. Its caller may give up and come again. */
  #waiting: { id: Hex; sinceMs: number } | undefined;

  constructor(private readonly till: Surroundings) {
    this.#archives = new Archives(till.nodes);
    this.#surveyor = new Surveyor(till.nodes, till.account);
  }

  /** What to tell the shop of a payment. It asks the archives as little as it must, and waits for them if it needs them. */
  async taking(
    paid: Paid,
    isOfBacklog: boolean,
    signal: AbortSignal,
  ): Promise<{ disposition: Disposition; returned: bigint | null }> {
    const [{ requests }, received, patience] = [
      this.till,
      { id: paid.id, terms: paid.payment.terms },
      new Patience(),
    ];
    const isKnown = this.#ownSight(paid) === "whole" || (isOfBacklog && (await this.#survey(paid, signal)));
    const unasked = requests.rulingOn(received, "whole");
    if (unasked.disposition && isKnown)
      return { disposition: unasked.disposition, returned: unasked.returned };
    for (let asked = 0; ; await pause(Math.min(backoffMs(asked++), GLANCE_MS), signal)) {
      const heard = await patience.spendOn((ms) => this.#askAbout(received, ms, signal));
      signal.throwIfAborted();
      const own = this.#ownSight(paid);
      const { disposition, awaits, returned } = requests.rulingOn(
        received,
        heard === "disk" || own === "whole" ? own : heard,
      );
      if (disposition) return { disposition, returned };
      // Until an archive answers, the other payment may have been refunded, and this one be the sale.
      if (awaits !== "pay_back" || heard === "disk") continue;
      if (this.#waiting?.id !== paid.id) this.#waiting = { id: paid.id, sinceMs: performance.now() };
      if (performance.now() - this.#waiting.sinceMs >= PAY_BACK_WAIT_MS)
        return { disposition: "doubtful", returned };
    }
  }

  /** Whether a survey shows that nothing of a payment has gone back. Its order also learns that its request was not given up. */
  async #survey(paid: Paid, signal: AbortSignal): Promise<boolean> {
    const [{ network, requests }, { terms }] = [this.till, paid.payment];
    const caughtUpTo = await this.#surveyor.clear({ id: paid.id, terms }, signal);
    if (caughtUpTo === undefined) return false;
    const [order, reference = ""] = [requests.orderPaidBy(terms), referenceText(terms.reference)];
    const isInDoubt =
      order.givingUpOf(reference) === "possible" && order.payments.some(({ id }) => id === paid.id);
    if (isInDoubt && isRuledOut(heldAt(network, paid), [], caughtUpTo))
      requests.handleGivingUp(reference, "ruled_out");
    return true;
  }

  /** Whether receipts show that all of a payment has gone back. */
  async hasGoneBack(received: Received, signal: AbortSignal): Promise<boolean> {
    if (!this.till.returns.hasAllGoneBack(received)) await this.#askAbout(received, GLANCE_MS, signal);
    return this.till.returns.hasAllGoneBack(received);
  }

  /** What is still to go back of a payment. */
  async debt(received: Received, signal: AbortSignal): Promise<Debt> {
    const { requests, returns } = this.till;
    const debt = () => {
      const { debt } = requests.rulingOn(received, "disk");
      const isAnothers = typeof debt === "object" && "displaces" in debt;
      return returns.hasAllGoneBack(received) && !isAnothers ? "nothing" : debt;
    };
    if (debt() === "nothing") return "nothing";
    // Another till may have returned this payment, or the one that this till takes for the sale. No archive need answer for that,
    // since the wallet checks what is kept before it signs.
    await this.#askAbout(received, debt() === "unknown" ? SLOWEST_ARCHIVE_MS : GLANCE_MS, signal);
    return debt();
  }

  beginCall(request: PaymentRequest): Call {
    const wasUnpaid = this.till.requests.orderOf(utf8ToBytes(request.reference)).payments.length === 0;
    return { request, askedAtMs: Date.now(), wasUnpaid, patience: new Patience() };
  }

  /** The only payment of an ordinary sale, if it was made during the call. Nothing of it had gone back then, so nobody need be asked. */
  async #news({ request, askedAtMs, wasUnpaid }: Call): Promise<Hex | undefined> {
    const { requests, returns, receiptOf } = this.till;
    const payments = () => requests.orderOf(utf8ToBytes(request.reference)).payments;
    const [first] = wasUnpaid ? payments() : [];
    const paid =
      first && referenceText(first.terms.reference) === request.reference && (await receiptOf(first.id));
    if (!paid || paid.timestamp < askedAtMs * 1000 || this.#ownSight(paid) !== "whole") return undefined;
    const isAlone = payments().length === 1 && returns.payBacksOf(paid.id).size === 0;
    return isAlone && requests.isPlain(request) ? paid.id : undefined;
  }

  /** How a request has ended, unless it is open. If only its expiry is left to prove, that is begun. */
  async outcome(call: Call, signal: AbortSignal): Promise<Outcome | undefined> {
    const [{ requests, returns }, { request, patience }] = [this.till, call];
    const [{ reference, amount, expiresAt }, news] = [request, await this.#news(call)];
    if (news) return { state: "paid", payments: [{ id: news, returned: 0n }], returned: 0n };
    const order = () => requests.orderOf(utf8ToBytes(reference));
    const isInDoubt = () => order().givingUpOf(reference) === "possible";
    const [known, isOver] = [order().verdict(request), BigInt(Date.now()) * 1000n >= expiresAt];
    // Another request may have paid the order since this one ended.
    const mayLackTheSale =
      known.state !== "open" && known.sale === "open" && (!this.till.isAbreast() || mayBePaid(known));
    const needsNews =
      known.state === "open"
        ? known.isClaimed || mayBePaid(known) || (isOver && isInDoubt())
        : known.state === "paid" || mayLackTheSale;
    const listed = known.state === "open" || mayLackTheSale ? request : undefined;
    const { sight, listedTo } = needsNews
      ? await patience.spendOn((ms) =>
          this.#consult(
            { order, payments: () => order().paymentsOf(amount), request: listed, awaitsLaggards: true },
            ms,
            signal,
          ),
        )
      : ({ sight: "disk", listedTo: 0 } as const);
    const lifetime = requests.isLost(request) ? "lost" : listed && listedTo > expiresAt ? "listed" : "unseen";
    const verdict = order().verdict(request, lifetime, sight);
    const { state, sale, returned, isClaimed } = verdict;
    if (state === "open") {
      if (sale !== "open" && !isOver && !isClaimed) return { state, expiresAt, isSalePaid: true };
      if (isOver && !isClaimed && !isInDoubt()) requests.inquire(request);
      return undefined;
    }
    requests.endInquiry(request);
    if (state !== "paid") {
      if (sale !== "open") return { state, expiresAt, isSalePaid: true };
      const isSure = !mayBePaid(verdict) && (sight === "whole" || this.till.isAbreast());
      return isSure ? { state, expiresAt } : { state, expiresAt, isSalePaid: null };
    }
    const payments = order()
      .paymentsOf(amount)
      .map(({ id }) => ({ id, returned: vouchedFor(sight, returnedBy(returns.payBacksOf(id)), amount) }));
    return { state, payments, returned };
  }

  /** The payment of which a sale's refund is made. A till that can refund is paying any duplicate back already. */
  async toRefund(request: PaymentRequest, signal: AbortSignal): Promise<Hex> {
    const { amount, reference } = request;
    const order = () => this.till.requests.orderOf(utf8ToBytes(reference));
    const topic = { order, payments: () => order().paymentsOf(amount), request, awaitsLaggards: true };
    const { sight } = await this.#consult(topic, GLANCE_MS, signal);
    const found = order().toRefund(this.till.network, amount);
    if (typeof found === "object") {
      if ("ambiguous" in found) {
        const why = `${reference} was paid more than once, and one payment has been refunded in full, perhaps by this very refund`;
        const advice = `see what has gone back of each, and refund by the payment's id: ${found.ambiguous.join(", ")}`;
        throw new TallylineError("paid_twice", `${why}; ${advice}`);
      }
      if ("duplicate" in found) {
        const why = `${reference} was paid twice, and payment ${found.duplicate.id} must go back first`;
        throw new TallylineError("duplicate_owed", why, true);
      }
      // With two, another device may have refunded the other.
      const isSure = sight === "whole" || topic.payments().length === 1;
      // Format 1 saved only the start of its sale's id.
      if (isSure && topic.payments().some(({ id }) => id === found.payment)) return found.payment;
    }
    if (found === "unpaid" && sight === "whole" && order().inDoubt.length === 0)
      throw new TallylineError("unpaid", `${reference} is not paid, so there is nothing to refund`);
    throw new TallylineError("no_archive", `too few archives have shown the payments for ${reference}`, true);
  }

  /** How well the till knows a payment's pay-backs without asking. */
  #ownSight({ id, timestamp, payment: { terms } }: Paid): Sight {
    const atMs = Number(timestamp / 1000n);
    if (this.till.requests.isOfThisRun(referenceText(terms.reference)))
      this.#runningByMs = Math.min(this.#runningByMs, atMs);
    const isSinceStart =
      !this.#archives.doubtsTheClock && this.#startedAtMs <= atMs && atMs < Date.now() + FRESH_MS;
    const isFresh = isSinceStart && Date.now() - atMs < FRESH_MS && !this.till.wasMissed(id);
    if (isFresh || !canBePaidBack(terms)) return "whole";
    // Neither of these rests on this machine's clock.
    const wasRunning = this.#runningByMs <= atMs || this.#archives.sawTillBy(atMs);
    return isSinceStart || wasRunning || this.till.returns.hasAllGoneBack({ id, terms }) ? "partial" : "disk";
  }

  async #askAbout(received: Received, patienceMs: number, signal: AbortSignal): Promise<Sight> {
    const order = () => this.till.requests.orderPaidBy(received.terms);
    const others = () =>
      order()
        .paymentsOf(received.terms.amount)
        .filter(({ id }) => id !== received.id);
    return (await this.#consult({ order, payments: () => [received, ...others()] }, patienceMs, signal))
      .sight;
  }

  /** Asks what has gone back of some payments, and whether their order's requests were given up, which it saves. */
  async #consult(
    topic: Topic,
    patienceMs: number,
    signal: AbortSignal,
  ): Promise<{ sight: Sight; listedTo: number }> {
    const { order, payments, request, awaitsLaggards = false } = topic;
    const [{ network, account, requests, returns }, asked] = [this.till, payments()];
    const doubts = order().inDoubt.map((it) => ({ ...it, notices: [] as bigint[] }));
    const name = request && parseReference(utf8ToBytes(request.reference));
    const starts = [
      ...asked.map(({ terms }) => terms.issuedAt),
      ...[...doubts, ...(name ? [name] : [])].map(opensAt),
    ];
    const finding =
      (searches: Search[]) =>
      (archive: string, signal: AbortSignal): Promise<Coverage> =>
        Promise.all(searches.map((it) => search(network, archive, it, signal))).then(common);
    const ofLabel = request ? [{ ...requests.seeking(request), query: orderQuery(request) }] : [];
    const question = {
      // Only the marks must be listed beyond some time. For the rest a fresh list will do.
      awaitsLaggards: awaitsLaggards && doubts.length > 0,
      since: starts.reduce((a, b) => least(a, b), starts[0] ?? 0n),
      findPayments: finding([...asked.map((it) => returns.searchFor(it)), ...ofLabel]),
      findMarks: finding(
        doubts.flatMap(({ reference, notices }) => [
          markSearch(account, giveUpMark("notice", reference), ({ payment }) =>
            notices.push(payment.terms.deadline),
          ),
          markSearch(account, giveUpMark("decision", reference), () =>
            requests.handleGivingUp(reference, "done"),
          ),
        ]),
      ),
    };
    const { isHeard, reach } = await this.#archives.ask(question, patienceMs, signal);
    for (const { reference, expiresAt, notices } of doubts) {
      const claimant = order().sureClaimant(reference, expiresAt);
      const paid = claimant && (await this.till.receiptOf(claimant));
      // A sale that was found under format 1 has no receipt here, and is older than any notice.
      const endedAt = claimant ? least(expiresAt, paid ? heldAt(network, paid) : 0n) : expiresAt;
      if (reach && isRuledOut(endedAt, notices, reach.marks)) requests.handleGivingUp(reference, "ruled_out");
    }
    // How far a list reaches goes by the validators' clocks, and shows nothing here. So it is asked for again, fresh.
    const isCurrent =
      reach?.isWhole &&
      (await this.#archives.confirm(
        question.since,
        finding((asked.length > 0 ? asked.map((it) => returns.searchFor(it)) : ofLabel).map(freshly)),
        patienceMs,
        signal,
      ));
    // Nobody has been asked about a payment that has come meanwhile.
    if (payments().length > asked.length) return this.#consult(topic, patienceMs, signal);
    return {
      sight: isCurrent ? "whole" : isHeard ? "partial" : "disk",
      listedTo: reach?.isWhole ? reach.payments : 0,
    };
  }
}
