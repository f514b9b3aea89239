// Hearing of an account's payments (protocol §10). This file decides when each stream is opened, and `stream.ts` reads one.
//
// A till takes proofs from one delivery node and ids from another, so one that dies or hides a payment costs a fraction of a second.
// No node is believed about what is missing. At the start the till reads the ids that each archive has, and then one archive's every
// minute, in turn. Only an archive's own word moves a saved cursor.
// While no delivery node answers, the archives take the nodes' place.

import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";
import { refusesCursor } from "../client/http.js";
import { outcomeOf, PROMPT_MS, waitsForOthers } from "../client/lines.js";
import type { Nodes } from "../client/nodes.js";
import { pause, Scope, until } from "../client/time.js";
import { TallylineError } from "../error.js";
import type { Hex } from "../protocol/codec.js";
import { LEAST_VISIT_MS, Retries, Spacing } from "./pacing.js";
import { Roles, type Source } from "./roles.js";
import { type Ending, type Listener, receiptsPath, Stream, type Watch } from "./stream.js";

/** How often an archive is read. They take turns, so 60,000 tills make 333 connections a second to each of three. */
const VISIT_EVERY_MS = 60_000;
/** A lane that has moved tries its own node again after one to five times this, so that restarts leave the load even. */
const AWAY_MS = 120_000;
/** The longest that a lane waits before it connects again, while the other lane's node brings the payments. */
const SPARED_MS = 3000;

/** How a stream ended. It is `broken` if it had served well, and has `failed` otherwise, unless its node is `waiting` for the archives. */
interface Outcome {
  ending: Ending | "broken" | "failed" | "waiting" | "stopped";
  /** Whether anything answered. */
  wasReached: boolean;
}

export interface StreamOptions extends Listener {
  nodes: Nodes;
  onCutOff?: (isCutOff: boolean) => void;
  onSetback?: (server: string, error: unknown) => void;
}

/** What one archive has said of the payments that the streams have brought, until the till asks. */
interface Listing {
  /** When each was heard, or `listed`. */
  payments: Map<Hex, number | "listed">;
  /** When the last stream was opened that has been read to its end. */
  readAt: number;
}

export class Streams implements Watch {
  /** Where each archive's list has got to. They are saved with the next payment that is news, so an archive that repeats itself costs no writes. */
  readonly cursors: Record<string, string> = {};
  roles = new Roles([], []);
  fetching: Promise<unknown> = Promise.resolve();
  taking: Promise<unknown> = Promise.resolve();
  #listings = new Map<string, Listing>();
  readonly #waiters = new Set<() => void>();
  #wasCutOff = false;
  /** How long after the start the first archive has its turn. Tills that start together must not come back together. */
  readonly #phaseMs = PROMPT_MS + (VISIT_EVERY_MS - PROMPT_MS) * Math.random();

  constructor(readonly listener: StreamOptions) {
    this.#takeLists();
  }

  #takeLists(): void {
    const [{ account }, { archives, delivery }] = [this.listener, this.listener.nodes];
    this.roles = new Roles(inOrder(delivery, account), archives, this.#phaseMs);
    this.#listings = new Map(archives.map((url) => [url, { payments: new Map(), readAt: -Infinity }]));
  }

  get isCutOff(): boolean {
    return this.roles.isCutOff;
  }

  /** Follows the nodes that are listed. When the lists change, it starts again from the cursors. */
  start(signal: AbortSignal): void {
    const scope = new Scope(signal);
    this.#takeLists();
    for (const lane of this.roles.lanes) void this.#followNodes(lane, scope.signal);
    for (const [turn, archive] of this.roles.archivesInTurn.entries())
      void this.#followArchive(
        archive,
        performance.now() + this.#phaseMs + turn * VISIT_EVERY_MS,
        scope.signal,
      );
    this.listener.network.onRelisting(() => {
      this.hurry();
      scope.end();
      this.start(signal);
    }, scope.signal);
  }

  /**
   * Whether an archive has listed a payment, and so need not be handed it. If the payment has just been heard, this waits until
   * that archive has next been read, or until `hurry`. It can be asked once for each archive and payment.
   */
  async isListed(archive: string, id: Hex, signal: AbortSignal): Promise<boolean> {
    const listing = this.#listings.get(archive);
    const heardAt = listing?.payments.get(id);
    if (!listing) return false;
    if (typeof heardAt === "number")
      await this.when(() => this.roles.holds(archive) || listing.readAt >= heardAt, signal);
    const isListed = listing.payments.get(id) === "listed";
    listing.payments.delete(id);
    return isListed;
  }

  /** Ends the waits of `isListed` for every payment so far. */
  hurry(): void {
    for (const listing of this.#listings.values()) listing.readAt = performance.now();
    this.handleChange();
  }

  /** Resolves once `holds` does, or the signal aborts. */
  async when(holds: () => boolean, signal: AbortSignal): Promise<void> {
    let look = () => {};
    const held = new Promise<void>((resolve) => {
      look = () => void (holds() && resolve());
    });
    this.#waiters.add(look);
    look();
    await until(held, signal).catch(() => {});
    this.#waiters.delete(look);
  }

  handleChange(): void {
    for (const look of this.#waiters) look();
    if (this.isCutOff === this.#wasCutOff) return;
    this.#wasCutOff = this.isCutOff;
    this.listener.onCutOff?.(this.isCutOff);
  }

  handleHeard(id: Hex): void {
    for (const { payments } of this.#listings.values()) payments.set(id, performance.now());
  }

  handleListed({ url, cursor }: Source, ids: readonly Hex[]): void {
    const payments = this.#listings.get(url)?.payments;
    for (const id of ids) if (payments?.has(id)) payments.set(id, "listed");
    this.cursors[url] = cursor;
  }

  /** Keeps one lane on a delivery node that answers. */
  async #followNodes(lane: Source, signal: AbortSignal): Promise<void> {
    for (let retries = new Retries(); !signal.aborted; ) {
      const [stay, beganMs] = [new Scope(signal), performance.now()];
      if (this.roles.isAway(lane)) stay.endAfter(AWAY_MS * (1 + 4 * Math.random()));
      const { ending, wasReached } = await this.#follow(lane, stay.signal).finally(stay.end);
      if (ending === "newRole") continue;
      // A stream that had served well is resumed, since only its node can tell whether this device has missed anything.
      if (ending === "broken") {
        retries = new Retries();
        // Pause for a random time, since all the tills of a node that has died get here at once. A node that ends a stream
        // while it has more is saying that the lead is late, and then there is no time to lose.
        const spared = new Scope(signal).endAfter(SPARED_MS * Math.random());
        await this.when(() => lane.hasMore || !this.roles.canSpare(lane), spared.signal).finally(spared.end);
      } else if (ending !== "waiting") this.roles.move(lane, ending === "stopped" ? "first" : "next");
      if (ending === "stopped") retries = new Retries();
      await pause(retries.nextMs(wasReached, beganMs), signal);
    }
  }

  /** Reads one archive to its end at the start and at its turns, and without a break while the delivery nodes are not enough. */
  async #followArchive(archive: Source, firstTurnAtMs: number, signal: AbortSignal): Promise<void> {
    archive.cursor = this.cursors[archive.url] ?? "";
    // A reading that is owed is tried until it succeeds. One that only had its turn is left to the next.
    let owedSinceMs: number | undefined = performance.now();
    for (let turnAtMs = firstTurnAtMs, retries = new Retries(), spacing = new Spacing(); !signal.aborted; ) {
      const [{ summons }, began, listing] = [this.roles, performance.now(), this.#listings.get(archive.url)];
      const { ending, wasReached } = await this.#follow(archive, signal);
      if (ending === "newRole") continue;
      // An archive that is down is waited for, or else all the tills would ask it about each payment of its outage as soon as it was back.
      if (listing && ending === "read") listing.readAt = Math.max(listing.readAt, began);
      this.handleChange();
      if (ending === "read" || ending === "broken") retries = new Retries();
      if (ending === "read") owedSinceMs = undefined;
      else if (this.roles.holds(archive.url)) {
        owedSinceMs ??= began;
        await pause(retries.nextMs(wasReached, began), signal);
        continue;
      }
      const nowMs = performance.now();
      while (turnAtMs <= nowMs) turnAtMs += VISIT_EVERY_MS * this.roles.archives.length;
      const retryMs =
        owedSinceMs === undefined ? Infinity : LEAST_VISIT_MS / 2 + Math.random() * (nowMs - owedSinceMs);
      const rest = new Scope(signal).endAfter(Math.min(retryMs, turnAtMs - nowMs));
      await this.when(() => this.roles.holds(archive.url) || this.roles.summons !== summons, rest.signal);
      if (!rest.signal.aborted) {
        owedSinceMs ??= performance.now();
        await pause(spacing.book(performance.now()) - performance.now(), rest.signal);
      } else if (turnAtMs - nowMs <= retryMs) turnAtMs += VISIT_EVERY_MS * this.roles.archives.length;
      rest.end();
    }
  }

  async #follow(source: Source, signal: AbortSignal): Promise<Outcome> {
    const [began, stream] = [performance.now(), new Stream(this, source, signal)];
    try {
      return { ending: await stream.read(), wasReached: true };
    } catch (error) {
      const wasReached = stream.hasAnswered || outcomeOf(error) === "refused";
      if (signal.aborted) return { ending: "stopped", wasReached };
      const isOutage = error instanceof TallylineError && error.code === "unreachable";
      const hadServed = isOutage && stream.hasAnswered && performance.now() > began + PROMPT_MS;
      const isWaiting = !source.isArchive && (waitsForOthers(error) || (isOutage && stream.isHeldUp));
      // A cursor that cannot be read would stop the stream for ever.
      if (refusesCursor(error)) source.cursor = "";
      this.roles.handleState(source, isWaiting ? "waiting" : "down");
      this.listener.onSetback?.(source.url, error);
      return { ending: hadServed ? "broken" : waitsForOthers(error) ? "waiting" : "failed", wasReached };
    } finally {
      if (source.state === "open" || source.state === "level") this.roles.handleState(source, "closed");
      if (!signal.aborted) this.handleChange();
    }
  }
}

/** The delivery nodes in the order in which this account tries them, so that accounts spread evenly. */
export function inOrder(nodes: readonly string[], account: StreamOptions["account"]): string[] {
  const rank = (url: string) =>
    hex.encode(sha256(utf8ToBytes(url.replace(/\/+$/, "") + receiptsPath(account))));
  return [...nodes].sort((a, b) => (rank(a) < rank(b) ? -1 : 1));
}
