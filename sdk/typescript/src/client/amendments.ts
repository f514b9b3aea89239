// Learning which banks, nodes and keys have changed.

import type { TallylineError } from "../error.js";
import { type SignedAmendment, topicOf } from "../protocol/amendment.js";
import type { Network } from "../protocol/network.js";
import { PATIENCE_MS } from "./archives.js";
import { call } from "./http.js";
import { fromARandomOne } from "./retry.js";
import { Scope } from "./time.js";

/** The first archive to answer may be stale, so the others get this long to show a later amendment. It leaves a payment its second. */
const SECOND_OPINION_MS = 400;
/** How long a gateway has to itself, and the pause before anyone is asked again. */
const LEARNING_PAUSE_MS = 200;
/** So many amendments are fetched in one round trip. */
const AT_ONCE = 16;

/** An archive that may be behind gives what it holds with its refusal. */
function held<T>(error: TallylineError): T {
  if (!error.members?.held) throw error;
  return error.members.held as T;
}

/**
 * Takes into `network` the newest amendment of each of these banks that any archive can prove. Once `isEnough` says so,
 * it waits only a little for the other archives.
 */
export async function fetchAmendments(
  network: Network,
  banks: number[],
  signal?: AbortSignal,
  isEnough = () => false,
  archives: readonly string[] = network.archives.map(({ http }) => http),
): Promise<boolean> {
  const scope = new Scope(signal).endAfter(PATIENCE_MS);
  let wasEnough = false;
  const ask = async (archive: string, bank: number) => {
    const signed = await call<SignedAmendment>(archive, `/v1/amendments/${bank}`, {
      signal: scope.signal,
    }).catch(held<SignedAmendment>);
    if (signed?.signatures?.some?.((it) => it?.term)) await takeAll(network, archive, scope.signal);
    network.amend(signed);
    if (!wasEnough && isEnough()) scope.endAfter(SECOND_OPINION_MS);
    wasEnough ||= isEnough();
  };
  const answers = await Promise.allSettled(archives.flatMap((it) => banks.map((bank) => ask(it, bank))));
  scope.end();
  signal?.throwIfAborted();
  // Whether there was an answer at all, or nobody to ask. An archive says `catching_up` for as long as another is away.
  const hasNone = (error?: { code?: string }) =>
    error?.code === "not_amended" || error?.code === "catching_up";
  return !answers.length || answers.some((it) => it.status === "fulfilled" || hasNone(it.reason));
}

/** The sum of the versions of the amendments that add, move or remove nodes. It rises with each that is learned. */
export const nodeChanges = (network: Network): number =>
  network.amendments
    .filter(({ amendment }) => topicOf(amendment).startsWith("node-"))
    .reduce((sum, { amendment }) => sum + amendment.version, 0);

/** Takes into `network` every amendment that any of these archives or gateways can prove. Says whether any answered, and never throws. */
export async function learnAmendments(
  network: Network,
  servers: readonly string[] = network.archives.map(({ http }) => http),
  signal?: AbortSignal,
): Promise<boolean> {
  const answers = await Promise.allSettled(servers.map((server) => takeAll(network, server, signal)));
  return answers.some(({ status }) => status === "fulfilled");
}

/** Asks the archives and a few gateways at once, until one has given what `isKnown` waits for. So one that hangs costs nothing. */
export async function learnUntil(
  network: Network,
  isKnown: () => boolean,
  signal?: AbortSignal,
): Promise<void> {
  if (isKnown()) return;
  const scope = new Scope(signal);
  const gateways = fromARandomOne(network.gateways.map(({ http }) => http)).slice(0, 3);
  const ask = async (server: string) => {
    await takeAll(network, server, scope.signal);
    if (isKnown()) scope.end();
  };
  await Promise.allSettled([...network.archives.map(({ http }) => http), ...gateways].map(ask)).finally(
    scope.end,
  );
}

async function takeAll(network: Network, server: string, signal?: AbortSignal): Promise<void> {
  type Listed = { topic: string; version: number };
  const get = <T>(path: string) => {
    const scope = new Scope(signal).endAfter(PATIENCE_MS);
    return call<T>(server, `/v1/amendments${path}`, { signal: scope.signal })
      .catch(held<T>)
      .finally(() => scope.end());
  };
  const listed = await get<Listed[]>("");
  const isNew = ({ topic, version }: Listed) => version > network.versionOf(topic);
  for (let first = 0; first < listed.length; first += AT_ONCE) {
    const group = listed.slice(first, first + AT_ONCE).filter(isNew);
    const fetched = await Promise.all(
      group.map(({ topic }) => get<SignedAmendment>(`/${encodeURIComponent(topic)}`)),
    );
    for (const signed of fetched) network.amend(signed);
    if (group.some(isNew)) return;
  }
}

/**
 * From now on, a proof or an allowance that names an unknown key has the amendments fetched. Wallets and tills wait a moment for that.
 * Every wallet asks after a key has changed, so a gateway is asked first, and the archives only if that teaches nothing.
 */
export function learnKeysOnDemand(
  network: Network,
  servers: { gateways?: readonly string[]; archives?: readonly string[] },
): void {
  const rest = () => new Promise((resolve) => setTimeout(resolve, LEARNING_PAUSE_MS));
  const learn = async () => {
    const known = network.amendments;
    const { gateways = servers.archives ? [] : network.gateways.map(({ http }) => http) } = servers;
    const first = Math.floor(Math.random() * gateways.length);
    await Promise.race([learnAmendments(network, gateways.slice(first, first + 1)), rest()]);
    if (network.amendments === known)
      await Promise.race([learnAmendments(network, servers.archives), rest()]);
  };
  let learning: Promise<void> | undefined;
  network.keys.onUnknownTerm = () => {
    if (learning) return learning;
    // Start in a microtask, and not within the check that has missed the key.
    learning = Promise.resolve().then(learn);
    void learning.then(rest).then(() => {
      learning = undefined;
    });
    return learning;
  };
}

/** What a journal holds of an amendment. */
export interface AmendmentEntry {
  amendment: SignedAmendment;
}

/** The amendments that a journal has, so that a restart needs no archive to learn them again. */
export class SavedAmendments {
  readonly #versions = new Map<string, number>();
  #seen: readonly SignedAmendment[] = [];

  constructor(private readonly network: Network) {}

  /** Takes a journal's entry. */
  apply({ amendment: signed }: AmendmentEntry): void {
    const [topic, { version }] = [topicOf(signed.amendment), signed.amendment];
    if (version > this.network.versionOf(topic)) this.network.amend(signed);
    this.#versions.set(topic, version);
  }

  /** What a journal's snapshot must keep, in an order in which it can be checked. */
  get entries(): AmendmentEntry[] {
    return this.network.amendments
      .filter(({ amendment }) => amendment.bank === undefined)
      .map((amendment) => ({ amendment }));
  }

  /** The entries that the journal lacks about keys, nodes and this bank. They are to be written in this order, and are not given again. */
  takeUnsaved(bank?: number): AmendmentEntry[] {
    if (bank === undefined && this.#seen === this.network.amendments) return [];
    this.#seen = this.network.amendments;
    const isUnsaved = ({ amendment }: SignedAmendment) =>
      (amendment.bank ?? bank) === bank && amendment.version > (this.#versions.get(topicOf(amendment)) ?? 0);
    const entries = this.network.amendments.filter(isUnsaved).map((amendment) => ({ amendment }));
    for (const entry of entries) this.apply(entry);
    return entries;
  }
}
