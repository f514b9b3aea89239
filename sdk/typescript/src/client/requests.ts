// A till's payment requests. Each gets one lasting outcome: paid by one payment, or expired.
//
// A change takes effect before anything is awaited, so no other call can decide otherwise, and is durable, in the mirror
// too, before anyone hears of it.

import { randomBytes } from "@noble/hashes/utils.js";
import { ensure, TallylineError } from "../error.js";
import type { JournalWriter } from "../journal/journal.js";
import type { Hex } from "../protocol/codec.js";
import { AUTOMATIC } from "../protocol/payback.js";
import type { Paid } from "../protocol/proof.js";
import {
  NONCE,
  type PaymentRequest,
  parseRequest,
  referenceFor,
  requestUri,
  stemOf,
} from "../protocol/request.js";
import { PATIENCE_MS } from "./archives.js";
import { fetchAllowance } from "./bank.js";
import { type Archives, ask } from "./findings.js";
import {
  type Disposition,
  decide,
  end,
  handleClaim,
  handleFindings,
  handleKeep,
  handlePayment,
  handleSettlement,
  hasEnded,
  isFurther,
  kept,
  type Opened,
  type Outcome,
  outcomeOf,
  wantsUpTo,
} from "./outcome.js";
import type { Refund } from "./state.js";
import { Scope } from "./time.js";
import type { Wallet } from "./wallet.js";

export interface Order {
  /** In minor units. */
  amount: bigint;
  /** Your label for the sale, such as an order's number. The request's reference is this with a random ending. */
  reference: string;
  /** Five minutes unless told. */
  expiresInMs?: number;
}

export type RequestEntry = { request: Opened } | { isAccountOpen: true };

/** What one of the till's journals has. */
export interface Recorded {
  entries: RequestEntry[];
  /** Whether the journal is known to have been put back from a backup. */
  isCopy: boolean;
}

export interface Surroundings extends Archives {
  /** The till's journal, and then its mirror. */
  writers: Pick<JournalWriter<RequestEntry>, "write" | "saved">[];
  onChange: () => void;
  onSetback?: (server: string, error: unknown) => void;
  wallet?: Pick<Wallet, "keep">;
}

export class Requests {
  /** By the stem of the reference. */
  readonly #opened = new Map<string, Opened>();
  /** Those that were opened in this run of the till. */
  readonly #watched = new Set<Opened>();
  readonly #asking = new Map<Opened, Promise<void>>();
  /** Whatever an old journal lacks happened before this. */
  readonly #startedAt = now();
  #isAccountOpen = false;

  constructor(private readonly till: Surroundings) {}

  /** Takes the further record of each request, and gives it to any journal that lacks it. Returns whether the first lacked one. */
  async load(journals: Recorded[]): Promise<boolean> {
    const held = journals.map(({ entries }) => {
      this.#isAccountOpen ||= entries.some((entry) => "isAccountOpen" in entry);
      const requests = entries.flatMap((entry) => ("request" in entry ? [entry.request] : []));
      return new Map(requests.map((request) => [stemOf(request.reference), request]));
    });
    for (const stem of new Set(held.flatMap((requests) => [...requests.keys()]))) {
      const records = held.flatMap((requests) => requests.get(stem) ?? []);
      const request = structuredClone(records.reduce((best, next) => (isFurther(next, best) ? next : best)));
      // One journal that was not put back has every outcome.
      const isCopy = held.every(
        (requests, index) => (requests.get(stem)?.isCopy ?? true) || journals[index]?.isCopy,
      );
      if (!hasEnded(request)) request.isCopy = isCopy;
      this.#opened.set(stem, request);
      for (const [index, writer] of this.till.writers.entries()) {
        if (JSON.stringify(held[index]?.get(stem)) !== JSON.stringify(request))
          await writer.write({ request });
      }
    }
    return this.#opened.size > (held[0]?.size ?? 0);
  }

  /** The request that has this label, or this very reference. */
  get(label: string): Opened {
    const request = this.#find(label);
    ensure(request, "unknown_request", `the till has no request ${label}`);
    return request;
  }

  /** Opening the same label again gives the first. */
  async open({
    amount,
    reference: label,
    expiresInMs = 300_000,
  }: Order): Promise<PaymentRequest & { uri: string }> {
    const { network, account: payee } = this.till;
    if (!this.#find(label) && !this.#isAccountOpen) {
      // A bank pays back whatever comes to an account that it has not opened.
      await fetchAllowance(network, payee, AbortSignal.timeout(PATIENCE_MS));
      this.#isAccountOpen = true;
      this.#write({ isAccountOpen: true });
    }
    if (!this.#find(label)) {
      const [reference, openedAt] = [referenceFor(label, randomBytes(NONCE)), now()];
      const expiresAt = openedAt + Math.round(expiresInMs) * 1000;
      parseRequest(network, requestUri(network, { payee, amount, reference, expiresAt: BigInt(expiresAt) }));
      const terms = { reference, amount: String(amount), openedAt, expiresAt };
      const request: Opened = {
        ...terms,
        state: "open",
        isCopy: false,
        hasExpiredUnwatched: false,
        candidates: [],
        replacements: 0,
      };
      this.#opened.set(stemOf(reference), request);
      this.#watched.add(request);
      this.#write({ request });
    }
    await this.saved();
    const { reference, amount: asked, expiresAt } = this.get(label);
    ensure(asked === String(amount), "reference_taken", `request ${label} is for another amount`);
    const request = { payee, amount, reference, expiresAt: BigInt(expiresAt) };
    return { ...request, uri: requestUri(network, request) };
  }

  /** The request's outcome, if it has one by now. This may ask the archives and the wallet. */
  async outcome(request: Opened): Promise<Outcome | undefined> {
    ensure(!this.till.signal.aborted, "closed", "the till is closed");
    if (!hasEnded(request) && (this.isDue(request) || !this.#watched.has(request))) {
      const asking =
        this.#asking.get(request) ?? this.#ask(request).finally(() => this.#asking.delete(request));
      this.#asking.set(request, asking);
      await asking;
    }
    return this.#durable(outcomeOf(request));
  }

  /** Whether `outcome` could say something new if it were called again. */
  isDue(request: Opened): boolean {
    return hasEnded(request) || now() >= request.expiresAt || kept(request).length > 0;
  }

  /** Ends what is undecided, on the merchant's word. */
  async settle(request: Opened, paidBy?: Hex): Promise<void> {
    const findings = await ask(this.till, request, 0);
    const isSettled = this.#change(request, () => {
      handleFindings(request, this.till.network.quorum, findings);
      return handleSettlement(request, now(), paidBy);
    });
    const why =
      "has yet to reach its expiry, or has ended otherwise, or that payment is late, has gone back, or is not one of its own";
    ensure(await this.#durable(isSettled), "cannot_settle", `request ${request.reference} ${why}`);
  }

  /** Shows a payment to the request that it names, if any. The answer may not be durable yet. */
  take(paid: Paid): Disposition {
    const request = this.#namedBy(paid);
    if (!request) return "unrequested";
    const isWatched = this.#watched.has(request);
    return this.#change(request, () =>
      handlePayment(request, this.till.network.quorum, now(), isWatched, paid),
    );
  }

  /** What a payment is to the till. It asks the archives only if its request is open and has to. */
  async dispose(paid: Paid): Promise<Disposition> {
    const request = this.#namedBy(paid);
    const mustAsk = () => this.take(paid) === "undecided" && request?.state === "open";
    // A question that was under way may not have been about this payment.
    if (request && mustAsk()) await this.#asking.get(request);
    if (request && mustAsk()) await this.outcome(request);
    return this.#durable(this.take(paid));
  }

  /** The pay-back that a payment is owed, if any. It throws while that is undecided, and meanwhile asks the archives again. */
  async payBack(paid: Paid): Promise<Refund | undefined> {
    const [request, disposition] = [this.#namedBy(paid), this.take(paid)];
    const unlessReturned = disposition === "duplicate" ? request?.paidBy : undefined;
    await this.saved();
    if (!request || disposition === "paid") return undefined;
    if (disposition !== "undecided") return { number: AUTOMATIC, unlessReturned };
    this.outcome(request).catch(() => {});
    throw new TallylineError("undecided", `payment ${paid.id} is kept until its request is settled`, true);
  }

  /**
   * The wallet shows that an earlier run of the till made `paid` the sale: it has that payment's keep, or else has paid back the
   * one that this run took for it, `returned`.
   */
  replace(returned: Hex | undefined, paid: Paid): void {
    const request = this.#namedBy(paid);
    if (!request || request.paidBy === paid.id || (returned && request.paidBy !== returned)) return;
    this.#change(request, () => {
      end(request, paid.id);
      request.replacements++;
    });
  }

  /** Resolves once all that has been written is durable. */
  async saved(): Promise<void> {
    await Promise.all(this.till.writers.map((writer) => writer.saved()));
  }

  async #ask(request: Opened): Promise<void> {
    const [askedAt, startedAt, { wallet }] = [now(), this.#startedAt, this.till];
    const findings = await ask(this.till, request, wantsUpTo(request, startedAt, askedAt));
    const claim = this.#change(request, () => {
      handleFindings(request, this.till.network.quorum, findings);
      const claim = decide(request, this.#watched.has(request), startedAt, askedAt, findings);
      if (claim && wallet) handleClaim(request, claim);
      else if (claim) request.state = "undecided";
      return claim;
    });
    // A bank credits only what an archive lists, so until then the wallet could not act on it.
    const paid = findings.payments.find(({ id }) => id === claim);
    if (!paid || !wallet) return;
    await this.saved();
    const scope = new Scope(this.till.signal).endAfter(2 * PATIENCE_MS);
    const keep = await wallet.keep(paid, { signal: scope.signal }).catch((error) => {
      if (error instanceof TallylineError && error.code === "returned") return undefined;
      this.till.onSetback?.("keeps", error);
      return null;
    });
    scope.end();
    if (keep !== null) this.#change(request, () => handleKeep(request, paid.id, keep));
  }

  #find(label: string): Opened | undefined {
    return this.#withReference(label) ?? this.#opened.get(stemOf(referenceFor(label, new Uint8Array(NONCE))));
  }

  #namedBy({ payment }: Paid): Opened | undefined {
    return this.#withReference(new TextDecoder("utf-8", { ignoreBOM: true }).decode(payment.terms.reference));
  }

  #withReference(reference: string): Opened | undefined {
    const request = this.#opened.get(stemOf(reference));
    return request?.reference === reference ? request : undefined;
  }

  #change<T>(request: Opened, change: () => T): T {
    ensure(!this.till.signal.aborted, "closed", "the till is closed");
    const [before, answer] = [JSON.stringify(request), change()];
    if (JSON.stringify(request) !== before) {
      this.#write({ request });
      this.till.onChange();
    }
    return answer;
  }

  /** A failure shows in `saved`. */
  #write(entry: RequestEntry): void {
    for (const writer of this.till.writers) writer.write(structuredClone(entry)).catch(() => {});
  }

  async #durable<T>(answer: T): Promise<T> {
    await this.saved();
    return answer;
  }
}

const now = () => Date.now() * 1000;
