// A till's payment requests. Each gets one lasting outcome: paid by one payment, or expired.
//
// An outcome is whatever is written first, and is durable before anyone hears of it. A journal that was put back from a
// backup may have lost one, so its open requests are in doubt until every archive has shown what happened since.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ensure } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { AUTOMATIC, payBackOf } from "../protocol/payback.js";
import { type Account, isCancel, type Payment } from "../protocol/payment.js";
import type { Paid } from "../protocol/proof.js";
import { least } from "../protocol/range.js";
import { type PaymentRequest, parseRequest, requestUri } from "../protocol/request.js";
import { fetchReceipt, history, noArchive, PATIENCE_MS } from "./archives.js";
import { fetchAllowance } from "./bank.js";

/** A pay-back comes after its original, give or take two clocks that may each be 30 s out. */
const CLOCK_SLACK_US = 60_000_000n;

export type Outcome = { state: "paid"; id: Hex } | { state: "expired" };

/** What a payment is to a till. The last three are paid back. */
export type Disposition = "unrequested" | "paid" | "late" | "duplicate" | "wrong_amount";

export interface Order {
  /** In minor units. */
  amount: bigint;
  /** Text of 1 to 36 bytes that this account has never used, such as a UUID. */
  reference: string;
  /** Five minutes unless told. */
  expiresInMs?: number;
}

export type RequestEntry =
  | { opened: string; atMs: number }
  /** With no outcome, the request is still open, and no longer in doubt. */
  | { decided: string; outcome?: Outcome }
  | { restored: true };

interface Opened extends PaymentRequest {
  openedAt: bigint;
  outcome?: Outcome;
  inDoubt?: boolean;
  /** The payment from before the request was opened, if one is what raised that doubt. */
  early?: Paid;
}

export interface Surroundings {
  network: Network;
  account: Account;
  archives: readonly string[];
  write: (entry: RequestEntry) => Promise<void>;
  /** Resolves once all that has been written is durable. */
  saved: () => Promise<void>;
  /** Whether the till has this payment, and it named no request when it came. */
  isUnrequested: (id: Hex) => boolean;
}

export class Requests {
  /** By the reference in hex. */
  readonly #opened = new Map<Hex, Opened>();
  /** Whatever a backup lacks happened before this. */
  readonly #startedAt = BigInt(Date.now()) * 1000n;

  constructor(private readonly till: Surroundings) {}

  apply(entry: RequestEntry): void {
    if ("opened" in entry) {
      const request = parseRequest(this.till.network, entry.opened);
      const openedAt = BigInt(entry.atMs) * 1000n;
      this.#opened.set(keyOf(request.reference), { ...request, openedAt });
    } else if ("decided" in entry) {
      Object.assign(this.get(entry.decided), { outcome: entry.outcome, inDoubt: false, early: undefined });
    } else {
      for (const request of this.#opened.values()) request.inDoubt = !request.outcome;
    }
  }

  get(reference: string): Opened {
    const request = this.#opened.get(keyOf(reference));
    ensure(request, "unknown_request", `the till has no request ${reference}`);
    return request;
  }

  /** The reference of the request that a payment names, if there is one so far. */
  namedBy({ payment }: Paid): string | undefined {
    return this.#opened.get(hex.encode(payment.terms.reference))?.reference;
  }

  /** Opening the same request again gives the first. */
  async open({ amount, reference, expiresInMs = 300_000 }: Order): Promise<PaymentRequest & { uri: string }> {
    const { network, account: payee } = this.till;
    if (!this.#opened.has(keyOf(reference))) {
      // A bank pays back whatever comes to an account that it has not opened.
      await fetchAllowance(network, payee, AbortSignal.timeout(PATIENCE_MS)).catch((error) => {
        if (error.code === "unknown_account") throw error;
      });
    }
    const atMs = Date.now();
    if (!this.#opened.has(keyOf(reference))) {
      const expiresAt = BigInt(atMs + Math.round(expiresInMs)) * 1000n;
      await this.#record({ opened: requestUri(network, { payee, amount, reference, expiresAt }), atMs });
    }
    await this.till.saved();
    const first = this.get(reference);
    ensure(first.amount === amount, "reference_taken", `request ${reference} is for another amount`);
    return { payee, amount, reference, expiresAt: first.expiresAt, uri: requestUri(network, first) };
  }

  /** The request's outcome, if it has one by now. A payment that is given is its first, if that is in time. */
  async settle(reference: string, paidBy?: Hex, signal?: AbortSignal): Promise<Outcome | undefined> {
    const request = this.get(reference);
    if (request.inDoubt) {
      const outcome = await this.#recover(request, signal);
      if (request.inDoubt) await this.#record({ decided: reference, outcome });
    }
    if (!request.outcome && isOver(request)) {
      await this.#record({ decided: reference, outcome: { state: "expired" } });
    } else if (!request.outcome && paidBy) {
      await this.#record({ decided: reference, outcome: { state: "paid", id: paidBy } });
    }
    const { outcome } = request;
    await this.till.saved();
    return outcome;
  }

  /** What a payment is, which named this request when it came. The answer never changes. */
  async dispose(reference: string, paid: Paid, signal?: AbortSignal): Promise<Disposition> {
    const { id, payment, sway } = paid;
    const request = this.get(reference);
    const latest = sway.max ?? request.openedAt;
    if (payment.terms.amount !== request.amount) return "wrong_amount";
    // Either the till's clock is ahead, or the request was lost with a backup and has been opened again.
    if (!request.outcome && !request.inDoubt && latest < request.openedAt && !isOver(request)) {
      Object.assign(request, { inDoubt: true, early: paid });
    }
    const outcome = await this.settle(request.reference, id, signal);
    if (outcome?.state !== "paid") return "late";
    return outcome.id === id ? "paid" : "duplicate";
  }

  /**
   * The till may have called the request paid. If so, it was by the first payment in time that it did not pay back.
   * If it has paid one back and kept none, it had called the request expired.
   *
   * A customer can guess a reference and use it beforehand for something else. So an early payment that raised the doubt
   * pays the request itself, unless it has gone back. If it was refunded, only a later one can. Otherwise early ones come last.
   */
  async #recover(request: Opened, signal?: AbortSignal): Promise<Outcome | undefined> {
    const { network, account, archives } = this.till;
    const [candidates, unwanted, refunded] = [new Set<Hex>(), new Set<Hex>(), new Set<Hex>()];
    const fits = ({ terms }: Payment) =>
      !isCancel(terms) && terms.payee === account && terms.amount === request.amount;
    const search = { network, upTo: this.#startedAt, signal };
    const attempts = archives.map(async (archive) => {
      let first = request.openedAt;
      for await (const [id, payment] of history(archive, {
        ...search,
        of: { reference: keyOf(request.reference) },
      })) {
        if (!fits(payment) || this.till.isUnrequested(id)) continue;
        candidates.add(id);
        first = least(first, payment.terms.issuedAt);
      }
      const since = first - CLOCK_SLACK_US;
      for await (const [, { terms }] of history(archive, { ...search, of: { payer: account }, since })) {
        const payBack = payBackOf(terms);
        if (payBack?.number === AUTOMATIC) unwanted.add(payBack.original);
        else if (payBack && terms.issuedAt < request.openedAt) refunded.add(payBack.original);
      }
    });
    if ((await Promise.allSettled(attempts)).some(({ status }) => status === "rejected")) throw noArchive();
    const { early, openedAt } = request;
    const returned = new Set([...unwanted, ...refunded]);
    if (early && !returned.has(early.id)) return { state: "paid", id: early.id };
    const from = early && !unwanted.has(early.id) ? early.timestamp : 0n;
    const isEarly = ({ sway }: Paid) => (sway.max ?? openedAt) < openedAt;
    const precedes = (a: Paid, b: Paid) =>
      isEarly(a) === isEarly(b) ? a.timestamp < b.timestamp : isEarly(b);
    let first: Paid | undefined;
    for (const id of [...candidates].filter((id) => !returned.has(id))) {
      const paid = await fetchReceipt(network, archives, id, signal);
      const isInTime = paid && from <= paid.timestamp && paid.sway.min < request.expiresAt;
      if (isInTime && (!first || precedes(paid, first))) first = paid;
    }
    if (first) return { state: "paid", id: first.id };
    return [...candidates].some((id) => returned.has(id)) ? { state: "expired" } : undefined;
  }

  /** It takes effect before anything is awaited, so no other call can decide otherwise. */
  #record(entry: RequestEntry): Promise<void> {
    this.apply(entry);
    return this.till.write(entry);
  }
}

const isOver = ({ expiresAt }: PaymentRequest) => BigInt(Date.now()) * 1000n >= expiresAt;
const keyOf = (reference: string) => hex.encode(utf8ToBytes(reference));
