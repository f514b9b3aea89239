// One open stream, from a delivery node or an archive: verifying its proofs, and fetching what it names and nobody has proved.

import { frames, post } from "../client/http.js";
import { pause, Scope, until } from "../client/time.js";
import { ensure } from "../error.js";
import { type Account, treasuryOf } from "../protocol/account.js";
import { decode, encode, fixed, type Hex } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { openParcel, Page, type Parcel, verifyParcel } from "../protocol/parcel.js";
import type { Paid } from "../protocol/proof.js";
import { quickly } from "../protocol/signature.js";
import { GRACE_MS, type Roles, type Source } from "./roles.js";

/** A stream is read no further while so many of its pages wait. */
const MAX_WAITING_PAGES = 256;
/** The platform checks signatures on other threads, which so many parcels keep busy. */
const VERIFIED_AT_ONCE = 32;
/** A stream that names a former lead is opened again within this time, since all that lead's tills have just moved. */
const RENEWED_WITHIN_MS = 10_000;

export const receiptsPath = (account: Account): string => `/v1/accounts/${account}/receipts`;

export interface Listener {
  network: Network;
  account: Account;
  /** Whether the till has a payment. That is so from the moment that `take` is called. */
  has: (id: Hex) => boolean;
  /** Saves a verified payment. Whatever is saved later comes after it in the journal. */
  take: (paid: Paid) => Promise<unknown>;
}

/** What the streams of one till have in common. */
export interface Watch {
  readonly listener: Listener;
  readonly roles: Roles;
  /** The last fetch. Several sources that name the same payments must not all send them. */
  fetching: Promise<unknown>;
  /** The till's own work on the last answer to one, which is not a source's stalling. */
  taking: Promise<unknown>;
  when(holds: () => boolean, signal: AbortSignal): Promise<void>;
  handleChange(): void;
  handleHeard(id: Hex): void;
  handleListed(archive: Source, ids: readonly Hex[]): void;
}

/** The stream must send proofs in place of ids, or the reverse, or name another lead; or an archive has been read to its end; or it is busy or catching up. */
export type Ending = "newRole" | "read" | "behind";

export class Stream {
  hasAnswered = false;
  /** Whether it has had only empty pages that promise more, as from a node that waits for the archives. */
  isHeldUp = false;
  readonly #scope: Scope;

  constructor(
    private readonly watch: Watch,
    private readonly source: Source,
    private readonly signal: AbortSignal,
  ) {
    this.#scope = new Scope(signal);
  }

  /** It throws if the source fails or lies. */
  async read(): Promise<Ending> {
    const { watch, source } = this;
    const [proves, hedged] = [watch.roles.proves(source), watch.roles.hedgedBy(source)];
    const ending = new Promise<Ending>((end, fail) => {
      // An archive that has yet to answer is not hung up on.
      const mayEnd = () => !source.isArchive || this.hasAnswered;
      void watch
        .when(() => watch.roles.proves(source) !== proves && mayEnd(), this.#scope.signal)
        .then(() => end("newRole"));
      watch
        .when(() => watch.roles.hedgedBy(source) !== hedged, this.#scope.signal)
        .then(() => pause(RENEWED_WITHIN_MS * Math.random(), this.#scope.signal))
        .then(() => end("newRole"), fail);
      this.#receive(proves, end, fail).catch(fail);
    });
    return until(ending, this.signal).finally(this.#scope.end);
  }

  /** Pages go on being read while one waits. Otherwise a lead that is a little late with each could be ever later. */
  async #receive(
    proves: boolean,
    end: (ending: Ending) => void,
    fail: (error: unknown) => void,
  ): Promise<void> {
    const [{ watch, source }, { signal }, waiting] = [this, this.#scope, [] as Promise<void>[]];
    const query = new URLSearchParams({ ids: String(!proves), cursor: source.cursor });
    const lead = watch.listener.network.delivery.find(({ http }) => http === watch.roles.hedgedBy(source));
    if (lead) query.set("lead", lead.link_key);
    const onLate = () => {
      watch.roles.handleState(source, "down");
      watch.handleChange();
    };
    for await (const frame of frames(
      source.url,
      `${receiptsPath(watch.listener.account)}?${query}`,
      signal,
      onLate,
    )) {
      const [page, dueAt] = [decode(Page, frame), performance.now() + watch.roles.graceMs(source)];
      source.hasMore = page.more;
      this.isHeldUp =
        (this.isHeldUp || !this.hasAnswered) && page.more && page.ids.length + page.parcels.length === 0;
      this.hasAnswered = true;
      if (source.state !== "level") watch.roles.handleState(source, "open");
      if (page.gap) watch.roles.handleGap(source);
      watch.handleChange();
      const ids = [...page.ids, ...(await this.#take(page.parcels))];
      const passed = Promise.resolve(waiting.at(-1)).then(async () => {
        await this.#pass({ ...page, ids }, dueAt);
        if (!source.isArchive || watch.roles.holds(source.url)) return;
        if (!page.more || ids.length === 0) end(page.more ? "behind" : "read");
      });
      passed.catch(fail);
      if (waiting.push(passed) > MAX_WAITING_PAGES) await waiting.shift();
      signal.throwIfAborted();
    }
  }

  /** Fetches what is still missing of a page, and moves the cursor past it. */
  async #pass({ ids, cursor, more }: Page, dueAt: number): Promise<void> {
    const [{ watch, source }, { signal }] = [this, this.#scope];
    if (dueAt > performance.now() && this.#lacking(ids).length > 0)
      await pause(dueAt - performance.now(), signal);
    const wasFirst = await this.#fetch(ids);
    signal.throwIfAborted();
    if (wasFirst && source.state === "level") watch.roles.handleOvertaking(source, performance.now());
    source.cursor = cursor;
    if (source.isArchive) watch.handleListed(source, ids);
    if (!more) watch.roles.handleState(source, "level");
    watch.handleChange();
  }

  /** Says whether that brought any payment. */
  async #fetch(ids: Hex[]): Promise<boolean> {
    const [{ watch, source }, { signal }] = [this, this.#scope];
    const fetchSome = async (turn: Promise<unknown>) => {
      // A source that stalls in its turn holds up the others only this long.
      const patience = new Scope(signal).endAfter(GRACE_MS);
      await until(turn, patience.signal).then(patience.end, patience.end);
      await watch.taking;
      const lacking = this.#lacking(left);
      if (lacking.length === 0) return false;
      const answer = await post(
        source.url,
        receiptsPath(watch.listener.account),
        encode(fixed(32 * lacking.length), lacking.join("")),
        signal,
      );
      const before = this.#lacking(lacking).length;
      const taken = this.#take(decode(Page, answer.subarray(4)).parcels);
      watch.taking = taken.catch(() => {});
      await taken;
      return this.#lacking(lacking).length < before;
    };
    let [asked, left, wasFirst] = [Infinity, this.#lacking(ids), false];
    for (; left.length > 0 && left.length < asked; [asked, left] = [left.length, this.#lacking(left)]) {
      const fetched = fetchSome(watch.fetching);
      watch.fetching = fetched;
      wasFirst = (await fetched) || wasFirst;
    }
    // Some payments were named and not given. An archive has then taken its word back, and will name them again if they are the
    // account's. A delivery node has dropped them, or made them up.
    if (left.length > 0 && !source.isArchive) watch.roles.summons++;
    return wasFirst;
  }

  /** Verifies and saves the payments that are new. Returns the ids of all. */
  async #take(parcels: Parcel[]): Promise<Hex[]> {
    const { network, account, has, take } = this.watch.listener;
    const [ids, saves, treasury] = [[] as Hex[], [] as Promise<unknown>[], treasuryOf(account)];
    const verify = async (parcel: Parcel): Promise<Paid[]> => {
      const payments = openParcel(network, parcel).filter(({ id, payment: { terms } }) => {
        ensure(terms.payee === account, "wrong_payment", `${id} is not a payment to this account`);
        return terms.payer !== account && terms.payer !== treasury;
      });
      ids.push(...payments.map(({ id }) => id));
      const news = payments.filter(({ id }) => !has(id));
      return news.length > 0 ? quickly(() => verifyParcel(network, parcel, news)) : [];
    };
    const verifying: Promise<Paid[]>[] = [];
    for (let next = 0; next < parcels.length || verifying.length > 0; ) {
      // Half at a time, so that the platform has work while this thread saves, and its threads are seldom woken.
      if (verifying.length <= VERIFIED_AT_ONCE / 2)
        for (; next < parcels.length && verifying.length < VERIFIED_AT_ONCE; next++) {
          verifying.push(verify(parcels[next] as Parcel));
          verifying.at(-1)?.catch(() => {});
        }
      for (const paid of (await verifying.shift()) ?? []) {
        if (has(paid.id)) continue;
        this.watch.handleHeard(paid.id);
        saves.push(take(paid));
        saves.at(-1)?.catch(() => {});
      }
    }
    await Promise.all(saves);
    return ids;
  }

  #lacking(ids: Hex[]): Hex[] {
    return ids.filter((id) => !this.watch.listener.has(id));
  }
}
