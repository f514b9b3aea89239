// A till's payment requests. Each gets one lasting outcome: paid by one payment, or expired.
//
// A change takes effect before anything is awaited, so no other call can decide otherwise, and is durable, in the mirror
// too, before anyone hears of it.

import { ensure, TallylineError } from "../error.js";
import type { JournalWriter } from "../journal/journal.js";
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
import { fetchCredit, fetchTotals } from "./bank.js";
import { type Archives, ask, forget } from "./findings.js";
import {
  type Disposition,
  endOf,
  type Findings,
  type Holdup,
  handleFindings,
  handlePayment,
  handleReturned,
  holdupOf,
  merge,
  type Opened,
  type Outcome,
  outcomeOf,
  proposalOf,
} from "./outcome.js";
import { NoUnit, type Refund } from "./state.js";
import { Scope } from "./time.js";
import type { Wallet } from "./wallet.js";

/** What an archive gets for a request that is nearly sure to be new. */
const GLANCE_MS = 1000;

export interface Order {
  /** In minor units. */
  amount: bigint;
  /**
   * Your label for the sale, such as an order's number. The request's reference is this with an ending that no payer can guess.
   * With the amount, it names one sale for as long as the account lasts.
   */
  reference: string;
  /** Five minutes unless told. */
  expiresInMs?: number;
}

export type RequestEntry = { request: Opened } | { paidBackUntil: number } | { unrequested: string };

export interface Surroundings extends Archives {
  /** The till's journal, and then its mirror. */
  writers: Pick<JournalWriter<RequestEntry>, "write" | "saved">[];
  onChange: () => void;
  /** A request is about to be saved that an earlier payment named. */
  onReopened: () => void;
  onSetback?: (server: string, error: unknown) => void;
  wallet?: Pick<Wallet, "keep" | "referenceFor">;
}

export class Requests {
  /** By the stem of the reference. */
  readonly #opened = new Map<string, Opened>();
  readonly #asking = new Map<Opened, Promise<void>>();
  readonly #holdups = new Map<Opened, Holdup>();
  /** The references that payments named while there was no such request. The till may have lost it, and be given it again. */
  readonly #unrequested = new Set<string>();
  /** Requests that are opened from then on are fresh. */
  readonly #startedAt = now();
  /** The latest `issuedAt` of a payment that can have gone back, once the bank has said that the account is open. */
  #paidBackUntil: number | undefined;

  constructor(private readonly till: Surroundings) {}

  /**
   * Joins the records of each request, and gives that to any journal that lacks it. If the first lacks a whole request,
   * `beforeGaining` goes first, since nothing would show afterwards that it was due.
   */
  async load(journals: RequestEntry[][], beforeGaining?: () => Promise<void>): Promise<void> {
    const held = journals.map((entries) => {
      this.#paidBackUntil ??= entries.find((entry) => "paidBackUntil" in entry)?.paidBackUntil;
      for (const entry of entries) if ("unrequested" in entry) this.#unrequested.add(entry.unrequested);
      const requests = entries.flatMap((entry) => ("request" in entry ? [entry.request] : []));
      return new Map(requests.map((request) => [stemOf(request.reference), request]));
    });
    const stems = new Set(held.flatMap((requests) => [...requests.keys()]));
    if (stems.size > (held[0]?.size ?? 0)) await beforeGaining?.();
    for (const stem of stems) {
      const records = held.flatMap((requests) => requests.get(stem) ?? []);
      const request = structuredClone(records.reduce(merge));
      this.#opened.set(stem, request);
      for (const [index, writer] of this.till.writers.entries()) {
        if (JSON.stringify(held[index]?.get(stem)) !== JSON.stringify(request))
          await writer.write({ request });
      }
    }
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
    const { network, account: payee, wallet } = this.till;
    ensure(wallet, "no_wallet", "a till needs its account's wallet to open and end requests");
    // A bank pays back whatever comes to an account that it has not opened.
    if (!this.#find(label)) await this.paidBackUntil();
    if (!this.#find(label)) {
      const [reference, openedAt] = [wallet.referenceFor(label, amount), now()];
      const expiresAt = openedAt + Math.round(expiresInMs) * 1000;
      parseRequest(network, requestUri(network, { payee, amount, reference, expiresAt: BigInt(expiresAt) }));
      const request: Opened = { reference, amount: String(amount), openedAt, expiresAt, candidates: [] };
      if (this.#unrequested.has(reference)) this.till.onReopened();
      this.#opened.set(stemOf(reference), request);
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
    if (!outcomeOf(request)) {
      const asking =
        this.#asking.get(request) ?? this.#advance(request).finally(() => this.#asking.delete(request));
      this.#asking.set(request, asking);
      await asking;
    }
    return this.#durable(outcomeOf(request));
  }

  /** What kept a request from ending when this till last tried. */
  holdup(request: Opened): Holdup | undefined {
    return outcomeOf(request) ? undefined : this.#holdups.get(request);
  }

  /** Whether `outcome` could say something new if it were called again. */
  isDue(request: Opened): boolean {
    return !!request.keep || now() >= request.expiresAt || !!proposalOf(request, now(), []);
  }

  /** Shows a payment to the request that it names, if any. The answer may not be durable yet. */
  take(paid: Paid): Disposition {
    const request = this.#namedBy(paid);
    if (!request) return "unrequested";
    return this.#change(request, () => handlePayment(request, this.till.network.quorum, paid));
  }

  /** What a payment is to the till. If its request has not ended, this tries to end it. If it names none, this may ask the bank. */
  async dispose(paid: Paid): Promise<Disposition> {
    const request = this.#namedBy(paid);
    const stays = !!request || (await this.#stays(paid));
    // An attempt that was under way may not have known of this payment.
    if (request && this.take(paid) === "undecided") await this.#asking.get(request);
    if (request && this.take(paid) === "undecided") await this.outcome(request);
    const disposition = await this.#durable(this.take(paid));
    return disposition === "unrequested" && !stays ? "doubtful" : disposition;
  }

  /** It throws unless the bank has said, now or before, that the account is open. */
  async paidBackUntil(): Promise<number> {
    if (this.#paidBackUntil !== undefined) return this.#paidBackUntil;
    const { network, account, signal } = this.till;
    const scope = new Scope(signal).endAfter(PATIENCE_MS);
    const { paidBackUntil } = await fetchTotals(network, account, scope.signal).finally(scope.end);
    ensure(!signal.aborted, "closed", "the till is closed");
    if (this.#paidBackUntil === undefined) this.#write({ paidBackUntil });
    this.#paidBackUntil ??= paidBackUntil;
    return this.#paidBackUntil;
  }

  /** The pay-back that a payment is owed, if any. It throws while that is undecided, and meanwhile tries to end its request. */
  async payBack(paid: Paid): Promise<Refund | undefined> {
    const unrequested = referenceOf(paid);
    if (!this.#namedBy(paid) && unrequested.at(-NONCE - 1) === "." && !this.#unrequested.has(unrequested)) {
      this.#unrequested.add(unrequested);
      this.#write({ unrequested });
    }
    const [request, disposition] = [this.#namedBy(paid), await this.#durable(this.take(paid))];
    if (!request || disposition === "paid") return undefined;
    if (disposition !== "undecided") return { number: AUTOMATIC };
    this.outcome(request).catch(() => {});
    throw new TallylineError("undecided", `payment ${paid.id} stays until its request has ended`, true);
  }

  /** Resolves once all that has been written is durable. */
  async saved(): Promise<void> {
    await Promise.all(this.till.writers.map((writer) => writer.saved()));
  }

  /**
   * Whether the bank has ruled out that it pays this payment back. Both times that are compared are some payment's own
   * `issuedAt`, so it does not matter whose clock is wrong.
   */
  async #stays(paid: Paid): Promise<boolean> {
    try {
      if (paid.payment.terms.issuedAt > (await this.paidBackUntil())) return true;
      const scope = new Scope(this.till.signal).endAfter(PATIENCE_MS);
      await fetchCredit(this.till.network, paid, scope.signal).finally(scope.end);
      return true;
    } catch {
      return false;
    }
  }

  async #advance(request: Opened): Promise<void> {
    const { network, wallet, signal, onSetback } = this.till;
    for (let findings: Findings[] | undefined; !outcomeOf(request); ) {
      const [proposal, isOver] = [proposalOf(request, now(), findings ?? []), now() >= request.expiresAt];
      if (proposal && wallet) {
        const scope = new Scope(signal).endAfter(2 * PATIENCE_MS);
        try {
          const keep = await wallet.keep(proposal, { signal: scope.signal }).finally(scope.end);
          this.#change(request, () => Object.assign(request, { keep }));
        } catch (error) {
          if (!(error instanceof TallylineError && error.code === "returned")) {
            const [isBanks, { message }] = [error instanceof NoUnit, error as Error];
            this.#holdups.set(request, { for: isBanks ? "bank" : "keep", message });
            return onSetback?.("keeps", error);
          }
          this.#change(request, () => handleReturned(request, proposal));
        }
      } else if (!proposal && !findings) {
        const isFresh = !isOver && request.openedAt >= this.#startedAt;
        const upTo = isOver && !request.keep ? endOf(request) : 0;
        const shown = await ask(this.till, request, upTo, isFresh ? GLANCE_MS : PATIENCE_MS);
        this.#change(request, () => handleFindings(request, network.quorum, shown));
        findings = shown;
      } else return this.#report(request, holdupOf(request, now(), findings ?? []));
    }
    this.#holdups.delete(request);
    forget(request);
  }

  #report(request: Opened, holdup: Holdup | undefined): void {
    if (!holdup || this.#holdups.get(request)?.for === holdup.for) return;
    this.#holdups.set(request, holdup);
    const message = `the request ${request.reference} is still open: ${holdup.message}`;
    this.till.onSetback?.("requests", new TallylineError("undecided", message, true));
  }

  #find(label: string): Opened | undefined {
    return this.#withReference(label) ?? this.#opened.get(stemOf(referenceFor(label, new Uint8Array(NONCE))));
  }

  #namedBy(paid: Paid): Opened | undefined {
    return this.#withReference(referenceOf(paid));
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

const referenceOf = ({ payment }: Paid) =>
  new TextDecoder("utf-8", { ignoreBOM: true }).decode(payment.terms.reference);

const now = () => Date.now() * 1000;
