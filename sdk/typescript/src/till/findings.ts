// What the archives can show of a request: a payment for its order, or that it has expired.

import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { ANSWER_WITHIN_MS, call, fromBase64 } from "../client/http.js";
import { pauseAfterMs } from "../client/lines.js";
import type { Nodes } from "../client/nodes.js";
import { ALL, Poll, type Verdict } from "../client/poll.js";
import { type Search, search } from "../client/search.js";
import { backoffMs, pause, Scope } from "../client/time.js";
import type { Account } from "../protocol/account.js";
import { decode, type Hex } from "../protocol/codec.js";
import { isBrief, SignedExpiry, verifyExpiry } from "../protocol/expiry.js";
import type { Network } from "../protocol/network.js";
import type { Terms } from "../protocol/payment.js";
import { type Paid, voidsIn } from "../protocol/proof.js";
import { least } from "../protocol/range.js";
import { votesIn } from "../protocol/receipt.js";
import { type PaymentRequest, parseReference } from "../protocol/request.js";
import { quickly } from "../protocol/signature.js";
import { runErrand } from "./errands.js";
import { inOrder } from "./streams.js";

/** How long an archive is asked to wait for a request to end. While it waits for the validators, that doubles up to the second time. */
const [LONG_POLL_MS, LONGEST_POLL_MS] = [1000, 16_000];
/** A delivery node keeps a question for less than this. */
const KEPT_MS = 25_000;
/** How many microseconds later than the others a vote may be, and still be believed. */
const STRAGGLING = 2_000_000n;

/** Why a request that may have ended is still open. The `message` says what its owner can do. */
export interface Holdup {
  for: keyof typeof HOLDUPS;
  message: string;
}

/** The most telling first. */
const HOLDUPS = {
  payment:
    "a payment for it has some votes, and has not ended; it ends by itself once enough validators are up",
  validators:
    "too few validators have passed its expiry; they may be down, or this machine's clock may be fast",
  archives:
    "fewer than a majority of the archives have signed that it expired; see that they are up and have caught up",
  key: "the bank has replaced the account's key, so this till hears of no payment; set it up again from the new key",
  wallet:
    "it is of format 1, and only a till with the wallet can put its expiry in the log; open this one with the wallet",
};

export const SHUT_OUT: Holdup = { for: "key", message: HOLDUPS.key };
export const NEEDS_WALLET: Holdup = { for: "wallet", message: HOLDUPS.wallet };

/** The holdup of a request that the till cannot judge until more archives have listed what it has asked for. */
export const UNLISTED: Holdup = {
  for: "archives",
  message:
    "too few archives have shown whether it was paid or given up; see that most of them are up and have caught up",
};

/** The search for the payments of a request's order, which may be under a request that this till has lost. */
export function orderQuery({ payee, amount, reference }: PaymentRequest): Search["query"] {
  const stem = parseReference(utf8ToBytes(reference))?.stem;
  return {
    [stem ? "label" : "reference"]: hex.encode(utf8ToBytes(stem ?? reference)),
    payee,
    amount: String(amount),
  };
}

/** The search for a shop's own cancels with this reference. */
export function markSearch(shop: Account, reference: Hex, onFound: Search["onFound"]): Search {
  return {
    query: { reference, cancels_of: shop },
    isWanted: (_, terms) =>
      terms.payer === shop && terms.payee === shop && hex.encode(terms.reference) === reference,
    onFound,
  };
}

export interface Inquirer {
  network: Network;
  nodes: Pick<Nodes, "archives" | "delivery">;
  /** Whether the till has every payment that a search of the archives would find. */
  isAbreast: () => boolean;
  /** Whether it is a right payment that the till lacks. */
  isWanted: (id: Hex, terms: Terms) => boolean;
  onFound: (paid: Paid) => Promise<void>;
  /** Aborts when the till closes. */
  signal?: AbortSignal;
  onSetback?: (server: string, error: unknown) => void;
}

type Answer =
  { state: "expired"; statement: string } | { state: "paid" } | { state: "open"; waits_for: string };

/** The questions about one request. They go on by themselves, so a caller's patience bounds only its own wait. */
export class Inquiry {
  /** What each archive last waited for. */
  readonly #awaited = new Map<string, string>();
  /** The archives, by their places in the network file, that have signed the expiry and then shown the order's payments. */
  readonly #signers = new Set<string>();
  /** For a request of format 1, which none signs for: the URLs of those that have listed all of its time. */
  readonly #listers = new Set<string>();
  /** Somebody wants to know how things stand now, and only the archives can say. */
  hurry = () => {};
  readonly #hurried = new Promise<void>((resolve) => {
    this.hurry = resolve;
  });

  constructor(
    private readonly till: Inquirer,
    private readonly request: PaymentRequest,
  ) {}

  get holdup(): Holdup | undefined {
    const awaited = [...this.#awaited.values()];
    const reason = (["payment", "validators"] as const).find((it) => awaited.includes(it)) ?? "archives";
    return awaited.length > 0 ? { for: reason, message: HOLDUPS[reason] } : undefined;
  }

  /**
   * The poll is of the archives that the network lists now, whatever URLs the caller has named, since a statement counts for its
   * signer. Which URL is which signer is not known, so only the numbers of each kind of answer are given.
   */
  get #verdict(): Verdict {
    const [listed, urls] = [this.till.network.archives, this.till.nodes.archives];
    const signed = [
      ...listed.filter(({ link_key }) => this.#signers.has(link_key)),
      ...urls.filter((it) => this.#listers.has(it)),
    ];
    const holed = [...this.#awaited.values()].filter((it) => it === "history");
    const answers = [...signed.map(() => ALL), ...holed.map(() => ({ ...ALL, wholeSince: Infinity }))];
    return Poll.judge(
      { since: 0 },
      listed.map((_, place) => answers[place]),
    );
  }

  /** Whether every archive has answered, and too few have signed because the rest have lost that part of history. */
  get isLost(): boolean {
    const verdict = this.#verdict;
    return verdict.is === "unknown" && verdict.ofAll !== undefined;
  }

  /** Asks until the request is proved to have expired, or the signal aborts. Says which. */
  async proveExpiry(signal: AbortSignal, onHoldup: () => void): Promise<boolean> {
    const isBrought = await runErrand((rank, signal) => this.#askNode(rank, signal), this.#hurried, signal);
    return isBrought || this.#askArchives(signal, onHoldup);
  }

  /**
   * A delivery node asks the archives for all of its tills at once, and brings their brief statements. Those have no
   * date, so a liar could bring old ones after another request has paid the sale. Only a till that is abreast would know of that.
   * Whatever else a node says or does counts for nothing.
   */
  async #askNode(rank: number, signal: AbortSignal): Promise<boolean> {
    const [{ network, nodes }, { payee, amount }] = [this.till, this.request];
    const [node, reference] = [inOrder(nodes.delivery, payee)[rank], utf8ToBytes(this.request.reference)];
    if (!node || !parseReference(reference) || !this.till.isAbreast()) return false;
    const path = `/v1/accounts/${payee}/expiry?amount=${amount}&reference=${hex.encode(reference)}`;
    const { statements } = await call<{ statements: string[] }>(node, path, {
      signal,
      withinMs: KEPT_MS,
    });
    for (const text of statements.slice(0, network.archives.length)) {
      const statement = decode(SignedExpiry, fromBase64(text));
      if (!isBrief(statement) || !this.till.isAbreast()) return false;
      const signer = network.archives[await quickly(() => verifyExpiry(network, this.request, statement))];
      if (signer) this.#signers.add(signer.link_key);
    }
    return this.#verdict.is === "absent";
  }

  async #askArchives(signal: AbortSignal, onHoldup: () => void): Promise<boolean> {
    const scope = new Scope(signal);
    const isProved = () => this.#verdict.is === "absent";
    const persist = async (archive: string) => {
      let [waitMs, usefulAtMs] = [LONG_POLL_MS, performance.now()];
      const restMs = (asked: number) => Math.max(backoffMs(asked), pauseAfterMs(usefulAtMs));
      for (let asked = 0; !scope.signal.aborted; await pause(restMs(asked++), scope.signal)) {
        const awaited = await this.#ask(archive, waitMs, scope.signal).catch((error) => {
          if (!scope.signal.aborted) this.till.onSetback?.(archive, error);
          // With very few validators, an archive of a closed network cannot even judge the pass.
          return error?.members?.waits_for === "validators" ? "validators" : "archives";
        });
        if (isProved()) scope.end();
        if (scope.signal.aborted) return;
        // In an outage the archive keeps the question for longer, and still answers as soon as that ends.
        waitMs = awaited === "validators" ? Math.min(2 * waitMs, LONGEST_POLL_MS) : LONG_POLL_MS;
        if (awaited === "validators" || awaited === "payment") usefulAtMs = performance.now();
        // This archive has signed. If the other signatures do not follow soon, the other archives are the holdup.
        if (!awaited) await pause(LONG_POLL_MS, scope.signal);
        this.#awaited.set(archive, awaited ?? "archives");
        if (!scope.signal.aborted) onHoldup();
        if (!awaited) return;
      }
    };
    const listed = this.till.network.archives;
    this.till.network.onRelisting(() => scope.end(), scope.signal);
    await Promise.all(this.till.nodes.archives.map(persist)).finally(scope.end);
    if (isProved() || signal.aborted || listed === this.till.network.archives) return isProved();
    this.#awaited.clear();
    return this.#askArchives(signal, onHoldup);
  }

  /** Returns what the archive waits for, unless it has signed. */
  async #ask(archive: string, waitMs: number, signal: AbortSignal): Promise<string | undefined> {
    const [{ network }, { payee }, amount] = [this.till, this.request, String(this.request.amount)];
    const reference = utf8ToBytes(this.request.reference);
    if (!parseReference(reference)) return this.#askAboutOld(archive, signal);
    const query = new URLSearchParams({
      payee,
      amount,
      reference: hex.encode(reference),
      wait_ms: String(waitMs),
      brief: "true",
    });
    const answer = await call<Answer>(archive, `/v1/expiry?${query}`, {
      signal,
      withinMs: waitMs + ANSWER_WITHIN_MS,
    });
    if (answer.state === "open" && answer.waits_for !== "history") return String(answer.waits_for);
    const statement =
      answer.state === "expired" ? decode(SignedExpiry, fromBase64(answer.statement)) : undefined;
    const signer =
      statement && network.archives[await quickly(() => verifyExpiry(network, this.request, statement))];
    if (!statement || !isBrief(statement))
      await search(network, archive, { ...this.till, query: orderQuery(this.request) }, signal);
    if (signer === undefined) return answer.state === "open" ? "history" : "archives";
    this.#signers.add(signer.link_key);
    return undefined;
  }

  /** No archive signs for a request of format 1. Its word will do, since the till shows whatever is confirmed after all as doubtful. */
  async #askAboutOld(archive: string, signal: AbortSignal): Promise<string | undefined> {
    const query = orderQuery(this.request);
    const { completeUntil, wholeSince } = await search(
      this.till.network,
      archive,
      { ...this.till, query },
      signal,
    );
    if (completeUntil <= this.request.expiresAt) return "archives";
    if (wholeSince !== 0) return "history";
    this.#listers.add(archive);
    return undefined;
  }
}

/** The times of a receipt's votes, the latest first. */
function voteTimes(network: Network, paid: Paid): bigint[] {
  // Only in a later round can a vote have another time than its validator's first yes.
  const times =
    paid.round === 0
      ? paid.votes.filter((time) => time !== null)
      : voidsIn(network, paid.proof).flatMap(({ endorsement }) =>
          votesIn(endorsement.parts).map((it) => it.timestamp),
        );
  return times.sort((a, b) => (a < b ? 1 : a > b ? -1 : 0));
}

/** When, by the validators' clocks, a receipt had all its votes. An archive that has caught up beyond that lists the payment. */
export function heldAt(network: Network, paid: Paid): bigint {
  const times = voteTimes(network, paid);
  return least(times[0] as bigint, (times[network.quorum.byzantine] as bigint) + STRAGGLING);
}
