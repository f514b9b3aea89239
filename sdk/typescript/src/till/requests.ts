// A till's orders, and the payment requests that it has opened for them.
//
// A change takes effect before anything is awaited, so no other call can decide otherwise, and is durable before anyone hears of it.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ask, PATIENCE_MS } from "../client/archives.js";
import { type PayBacks, search } from "../client/search.js";
import { backoffMs, pause, Scope } from "../client/time.js";
import { ensure, TallylineError } from "../error.js";
import { RowList, type Rows } from "../journal/rows.js";
import type { Account } from "../protocol/account.js";
import { decode, encode, type Hex } from "../protocol/codec.js";
import { pastedLabel } from "../protocol/pasted.js";
import { isTransfer, MAX_ISSUED_AHEAD, Terms } from "../protocol/payment.js";
import { base64 } from "../protocol/platform.js";
import { Recent } from "../protocol/recent.js";
import { referenceText } from "../protocol/reference.js";
import {
  type Fit,
  fitOf,
  fitOfDates,
  makeRequest,
  oldReferenceOf,
  oldStemOf,
  opensAt,
  type PaymentRequest,
  parseOldStem,
  parseReference,
  parseRequest,
  requestUri,
  stemOf,
} from "../protocol/request.js";
import { type Holdup, type Inquirer, Inquiry, NEEDS_WALLET, UNLISTED } from "./findings.js";
import { findFormerSales, oldExpiryMark } from "./former.js";
import { OrderRecord, type Received } from "./order.js";
import type { GivingUp, Ruling, Sight } from "./sale.js";

export interface Order {
  /** In minor units. */
  amount: bigint;
  /**
   * Your label for the sale, such as an order's number. The request's reference is this with an ending that no payer can guess.
   * With the amount, it names one sale for as long as the account lasts.
   */
  reference: string;
  /** The request's lifetime. Five minutes unless told. */
  expiresInMs?: number;
  /**
   * When that lifetime ends, in microseconds since the Unix epoch. With the same lifetime it gives the very same request at any
   * terminal, even one that has lost its disk. A later time opens a new request for an order whose last one expired.
   */
  expiresAt?: bigint;
}

export type RequestEntry =
  | { request: string; amount: string; former?: string; old?: { expiresAt: string } & OrderRecord["old"] }
  | { expired: string }
  | { revocable: string; givingUp: GivingUp }
  // Only an earlier release wrote `cameAt` and `goesLast`, for the payments of a lost secret.
  | { soldBefore: string; sale: Hex; terms: string; cameAt?: number; goesLast?: boolean };

/** How many of its latest requests a run remembers as its own. */
const MAX_OWN = 1024;

/** Anyone can make up a nonce, so a label keeps only so many payments that fit no secret. */
const MAX_STRAYS = 8;

/** Keeps the orders of format 1 apart. No label has this character. */
const OLD = "\ufffd";

const stemIn = (reference: Uint8Array) =>
  parseReference(reference)?.stem ?? OLD + (parseOldStem(reference) ?? "");

export interface Surroundings extends Omit<Inquirer, "isWanted"> {
  account: Account;
  /** What new requests are made with. */
  secret: Hex | undefined;
  /** It has each order by its label's stem. */
  rows: Rows;
  signal: AbortSignal;
  /** A failure shows when the journal is next waited for. */
  save: (entry: RequestEntry) => void;
  payBacksOf: (id: Hex) => PayBacks;
  /** Has a cancel with this reference confirmed. A terminal cannot. */
  putInLog: ((reference: Uint8Array, signal: AbortSignal) => Promise<void>) | undefined;
}

export class Requests {
  /** By the request's reference. */
  readonly #inquiries = new Map<string, { inquiry: Inquiry; scope: Scope }>();
  /** Every secret that the till has had, by which it recognises the requests of the account's earlier keys too. */
  readonly secrets = new Set<Hex>();
  /** The payments that look like a request's of either format, and that no secret had made when they came. */
  readonly #strays: RowList<{ id: Hex; terms: string; cameAt?: number; number: number; isEarly: boolean }>;
  /** The orders that were used last. */
  readonly #records = new Recent<OrderRecord>(1024);
  readonly #ofThisRun = new Set<string | undefined>();

  constructor(private readonly till: Surroundings) {
    this.#strays = new RowList(till.rows, "strays");
  }

  /** Returns the number of the first taking that only this secret recognises, or Infinity. */
  addSecret(secret: Hex): number {
    this.secrets.add(secret);
    let first = Infinity;
    for (let at = 0; at < this.#strays.length; at++) {
      const { id, cameAt, number, isEarly, ...stray } = this.#strays.at(at);
      const terms = decode(Terms, base64.decode(stray.terms));
      if (fitOf(secret, this.till.account, terms) === "unrelated") continue;
      this.handlePayment({ id, terms, cameAt }, number, isEarly);
      first = Math.min(first, number);
    }
    return first;
  }

  apply(entry: RequestEntry): void {
    if ("revocable" in entry) {
      this.till.rows.set(`giving up ${entry.revocable}`, entry.givingUp);
      return;
    }
    const reference =
      "request" in entry ? entry.request : "expired" in entry ? entry.expired : entry.soldBefore;
    const expiresAt = parseReference(utf8ToBytes(reference))?.expiresAt ?? 0n;
    this.#change(stemIn(utf8ToBytes(reference)), (order) => {
      if ("expired" in entry) return void order.expired.add(reference);
      if ("soldBefore" in entry) {
        order.former = undefined;
        const sale = {
          id: entry.sale,
          terms: decode(Terms, base64.decode(entry.terms)),
          cameAt: entry.cameAt,
        };
        return order.add(sale, entry.goesLast ? (order.payments.at(-1)?.number ?? -1) : -1);
      }
      order.former ??= entry.former;
      const request = { payee: this.till.account, amount: BigInt(entry.amount), reference };
      // Format 1 wrote its one request again at each change.
      if (entry.old) [order.old, order.requests.length] = [entry.old, 0];
      order.requests.push({ ...request, expiresAt: BigInt(entry.old?.expiresAt ?? expiresAt) });
    });
  }

  /** The request that has this very reference, or else the latest with this label. */
  find(name: string): PaymentRequest | undefined {
    const label = pastedLabel(name);
    const exact = this.orderOf(utf8ToBytes(label)).requests.find(({ reference }) => reference === label);
    const latest = (key: string) => this.#order(key).requests.at(-1);
    // Format 1 took a label just as it was given.
    return exact ?? latest(stemOf(label)) ?? latest(OLD + oldStemOf(name)) ?? latest(OLD + oldStemOf(label));
  }

  get(name: string): PaymentRequest {
    this.#ensureSecret();
    const request = this.find(name);
    ensure(request, "unknown_request", `the till has no request ${name}`);
    return request;
  }

  /** Opening a label again with no `expiresAt` gives its latest request. */
  open({ amount, reference: label, expiresInMs = 300_000, expiresAt }: Order): PaymentRequest {
    const [{ network, account }, secret, latest] = [this.till, this.#ensureSecret(), this.find(label)];
    ensure(typeof amount === "bigint", "malformed", "an amount is a bigint, such as 350n");
    ensure(!latest || latest.amount === amount, "reference_taken", `request ${label} is for another amount`);
    const order = this.orderOf(utf8ToBytes(latest?.reference ?? ""));
    if (latest && (expiresAt === undefined || (order.old && order.expired.size === 0))) return latest;
    ensure(
      Number.isFinite(expiresInMs) && typeof (expiresAt ?? 0n) === "bigint",
      "malformed",
      "`expiresInMs` is a number, and `expiresAt` a bigint of microseconds",
    );
    const now = BigInt(Date.now()) * 1000n;
    const name = {
      stem: stemOf(pastedLabel(label)),
      expiresAt: expiresAt ?? now + BigInt(Math.round(expiresInMs)) * 1000n,
      lifetimeS: Math.max(1, Math.ceil(expiresInMs / 1000)),
    };
    const tooShort =
      "the request could not be paid yet: give an `expiresInMs` that reaches from now to its `expiresAt`";
    ensure(opensAt(name) <= now + MAX_ISSUED_AHEAD, "malformed", tooShort);
    const { reference } = parseRequest(
      network,
      requestUri(network, makeRequest(secret, account, amount, name)),
    );
    // An earlier key gave the same request another nonce.
    const start = reference.slice(0, reference.lastIndexOf(".") + 1);
    const same = this.#order(name.stem).requests.find((it) => it.reference.startsWith(start));
    if (same) return same;
    const former = order.old
      ? latest?.reference
      : latest
        ? undefined
        : oldReferenceOf([...this.secrets][0] ?? secret, amount, label);
    this.#record({ request: reference, amount: String(amount), former });
    if (expiresAt === undefined) this.#ofThisRun.add(reference);
    if (this.#ofThisRun.size > MAX_OWN) this.#ofThisRun.delete(this.#ofThisRun.values().next().value);
    const request = this.get(reference);
    if (this.#mayHaveFormerSale(request)) {
      const scope = new Scope(this.till.signal).endAfter(PATIENCE_MS);
      this.#inBackground(this.#recall(request, scope.signal).finally(scope.end));
    }
    return request;
  }

  /** Whether the till hears all payments, and the request's order has no other request, nothing in doubt and nothing of format 1. */
  isPlain(request: PaymentRequest): boolean {
    const order = this.orderOf(utf8ToBytes(request.reference));
    return order.requests.length === 1 && order.inDoubt.length === 0 && !this.#mayHaveFormerSale(request);
  }

  #mayHaveFormerSale({ reference }: PaymentRequest): boolean {
    const { old, sought } = this.orderOf(utf8ToBytes(reference));
    const isNamed = sought !== undefined && this.till.rows.has(`strays of ${stemIn(utf8ToBytes(sought))}`);
    return !this.till.isAbreast() || old !== undefined || isNamed;
  }

  /** Whether this run chose the request's expiry, so that nobody could have paid it before the till started. */
  isOfThisRun(reference: string | undefined): boolean {
    return this.#ofThisRun.has(reference);
  }

  /**
   * The till has saved a payment's receipt, as the taking with this number. It `isEarly` if the journal has no secret before it. The
   * release that saved requests and no secrets let any right payment pay every request of its order.
   */
  handlePayment(
    { id, terms, cameAt }: Received,
    number: number,
    isEarly: boolean = this.secrets.size === 0,
  ): void {
    const fit = this.#fitOf({ id, terms });
    const stem = stemIn(terms.reference);
    if (fit === "unrelated" && stem !== OLD) {
      const places = [...this.#placesOfStrays(stem), this.#strays.length].slice(0, MAX_STRAYS);
      this.till.rows.set(`strays of ${stem}`, JSON.stringify(places));
      this.#strays.push({ id, terms: base64.encode(encode(Terms, terms)), cameAt, number, isEarly });
    }
    if (fit !== "right") return;
    const order = this.#change(this.#keyOf(terms), (order) => {
      order.add({ id, terms, cameAt }, number);
      for (const { amount, reference } of order.requests)
        if (isEarly && amount === terms.amount) order.werePaid.add(reference);
    });
    for (const request of order.requests)
      if (this.#inquiries.has(request.reference) && order.verdict(request).isClaimed)
        this.endInquiry(request);
  }

  /** The payments that name a label, and fit no secret. */
  straysOf(label: string): Received[] {
    return this.#placesOfStrays(stemOf(pastedLabel(label)))
      .map((at) => this.#strays.at(at))
      .map(({ id, terms }) => ({ id, terms: decode(Terms, base64.decode(terms)) }))
      .filter((it) => this.#fitOf(it) === "unrelated");
  }

  /** Has the till take the archives' payments for a label and amount. Says whether a majority have listed them. */
  async seekStrays(label: string, amount: bigint, signal: AbortSignal): Promise<boolean> {
    const [{ network, account, nodes, onFound }, stem] = [this.till, stemOf(pastedLabel(label))];
    const query = { label: hex.encode(utf8ToBytes(stem)), payee: account, amount: String(amount) };
    const isWanted = (_: Hex, terms: Terms) =>
      terms.payee === account && parseReference(terms.reference)?.stem === stem;
    const verdict = await ask(nodes.archives, {}, signal, (archive, signal) =>
      search(network, archive, { query, isWanted, onFound }, signal),
    );
    return verdict.is === "absent";
  }

  #placesOfStrays(stem: string): number[] {
    return JSON.parse(this.till.rows.get(`strays of ${stem}`) ?? "[]");
  }

  /** The archives have shown the shop's decision, or that there can be none. */
  handleGivingUp(reference: string, givingUp: GivingUp): void {
    if (
      !this.till.signal.aborted &&
      this.orderOf(utf8ToBytes(reference)).givingUpOf(reference) === "possible"
    )
      this.#record({ revocable: reference, givingUp });
  }

  rulingOn(received: Received, sight: Sight): Ruling {
    return this.orderPaidBy(received.terms).ruling(received, this.#fitOf(received), sight);
  }

  /** The order that a payment is judged by. */
  orderPaidBy(terms: Terms): OrderRecord {
    return this.#order(this.#keyOf(terms));
  }

  /** The order that a reference names, as it is now. It is empty if the till knows nothing of it. */
  orderOf(reference: Uint8Array): OrderRecord {
    return this.#order(stemIn(reference));
  }

  /** What takes the right payments that a request's order lacks, as a search lists them. */
  seeking({ reference }: PaymentRequest): Inquirer {
    const isWanted = (id: Hex, terms: Terms) =>
      this.#fitOf({ id, terms }) === "right" &&
      !this.orderOf(utf8ToBytes(reference)).payments.some((it) => it.id === id);
    return { ...this.till, isWanted };
  }

  /** Starts asking the archives about a request whose time is up, unless that has begun. */
  inquire(request: PaymentRequest): void {
    if (this.#inquiries.has(request.reference)) return;
    const order = () => this.orderOf(utf8ToBytes(request.reference));
    const [inquiry, scope] = [new Inquiry(this.seeking(request), request), new Scope(this.till.signal)];
    this.#inquiries.set(request.reference, { inquiry, scope });
    let told: Holdup | undefined;
    const tell = () => {
      if (inquiry.holdup?.for === told?.for) return;
      told = inquiry.holdup;
      this.till.onSetback?.(
        "requests",
        new TallylineError(
          "undecided",
          `the request ${request.reference} is still open: ${told?.message}`,
          true,
        ),
      );
    };
    const proving = inquiry.proveExpiry(scope.signal, tell).then(async (isProved) => {
      for (let asked = 0; isProved && !scope.signal.aborted && !(await this.#recall(request, scope.signal)); )
        await pause(backoffMs(asked++), scope.signal);
      if (!isProved || order().old?.sale) return;
      const isOver = !order().old || (await this.#markOldExpiry(request, scope.signal));
      if (scope.signal.aborted) return;
      this.endInquiry(request);
      if (isOver && !order().verdict(request).isClaimed) this.#record({ expired: request.reference });
    });
    this.#inBackground(proving);
  }

  holdup(request: PaymentRequest, isBehind: boolean): Holdup | undefined {
    const order = this.orderOf(utf8ToBytes(request.reference));
    const { state, isClaimed } = order.verdict(request);
    if (state !== "open") return undefined;
    const inquiry = this.#inquiries.get(request.reference)?.inquiry;
    inquiry?.hurry();
    const isOver = BigInt(Date.now()) * 1000n >= request.expiresAt;
    if (isOver && order.old && !isClaimed && !this.till.putInLog) return NEEDS_WALLET;
    const isInDoubt = isOver && order.givingUpOf(request.reference) === "possible";
    return inquiry?.holdup ?? (isClaimed || isInDoubt || isBehind ? UNLISTED : undefined);
  }

  hasPayment({ reference, amount }: PaymentRequest): boolean {
    return this.orderOf(utf8ToBytes(reference)).paymentsOf(amount).length > 0;
  }

  /** Whether most archives have lost the history that would show how a request ended. */
  isLost(request: PaymentRequest): boolean {
    return this.#inquiries.get(request.reference)?.inquiry.isLost ?? false;
  }

  endInquiry(request: PaymentRequest): void {
    this.#inquiries.get(request.reference)?.scope.end();
    this.#inquiries.delete(request.reference);
  }

  /**
   * A reference of format 1 has no expiry. So before a till calls such a request expired, it puts that in the log for the other tills.
   * One that has no wallet cannot. It returns false after a while, and the request can still be paid.
   */
  async #markOldExpiry({ reference }: PaymentRequest, signal: AbortSignal): Promise<boolean> {
    const { putInLog } = this.till;
    if (!putInLog) return pause(PATIENCE_MS, signal).then(() => false);
    for (let tries = 0; !signal.aborted; await pause(backoffMs(tries++), signal)) {
      try {
        await putInLog(hex.decode(oldExpiryMark(reference)), signal);
        return true;
      } catch (error) {
        if (!signal.aborted) this.till.onSetback?.("requests", error);
      }
    }
    return false;
  }

  /** Looks for a sale of the request's order under format 1, and says whether that question is settled. */
  async #recall(request: PaymentRequest, signal: AbortSignal): Promise<boolean> {
    const formerNow = () => this.orderOf(utf8ToBytes(request.reference)).sought;
    const former = formerNow();
    const mustAsk = former && this.#mayHaveFormerSale(request);
    const sales = mustAsk ? await findFormerSales(this.till, request, former, signal) : [];
    const sale = sales?.[0];
    if (sale && !signal.aborted && formerNow()) {
      const terms = base64.encode(encode(Terms, sale.terms));
      this.#record({ soldBefore: request.reference, sale: sale.id, terms });
      this.endInquiry(request);
    }
    return sales !== undefined;
  }

  /** Judging one payment looks at its order a dozen times, so the record is shared, and must not be changed. */
  #order(stem: string): OrderRecord {
    return this.#records.get(stem) ?? this.#records.set(stem, this.#read(stem));
  }

  #read(stem: string): OrderRecord {
    return new OrderRecord(
      this.till.payBacksOf,
      this.till.rows.get(`order ${stem}`),
      (reference) => this.till.rows.get(`giving up ${reference}`) as GivingUp | undefined,
    );
  }

  /** Another till may have asked anew for an order whose request of format 1 this one holds. A stem of 32 letters may be a hash. */
  #keyOf({ reference, amount }: Terms): string {
    const stem = stemIn(reference);
    if (stem.startsWith(OLD) || this.#order(stem).requests.length > 0) return stem;
    const old = [oldStemOf(stem), ...(stem.length === 32 ? [stem.slice(0, 22)] : [])].map((it) => OLD + it);
    return old.find((key) => this.#order(key).requests[0]?.amount === amount) ?? stem;
  }

  #change(key: string, change: (order: OrderRecord) => void): OrderRecord {
    const order = this.#read(key);
    change(order);
    this.till.rows.set(`order ${key}`, order.toRow());
    return this.#records.set(key, order);
  }

  #inBackground(work: Promise<unknown>): void {
    work.catch((error) => this.till.onSetback?.("requests", error));
  }

  #fitOf({ id, terms }: Received): Fit {
    if (terms.payee !== this.till.account) return "unrelated";
    const [order, name] = [this.orderOf(terms.reference), parseReference(terms.reference)];
    if (order.old) return order.fitToOld({ id, terms });
    // A journal may know a request of an earlier key, and lack its secret.
    const amount = order.amountOf(referenceText(terms.reference));
    if (amount && name && isTransfer(terms))
      return amount === terms.amount ? fitOfDates(name, terms) : "wrong_amount";
    const fits = [...this.secrets].map((secret) => fitOf(secret, this.till.account, terms));
    return fits.find((fit) => fit !== "unrelated") ?? "unrelated";
  }

  #ensureSecret(): Hex {
    ensure(
      this.till.secret,
      "no_wallet",
      "a till needs its account's `wallet` or `requestSecret` to open and end requests",
    );
    return this.till.secret;
  }

  #record(entry: RequestEntry): void {
    this.apply(entry);
    this.till.save(entry);
  }
}
