// Getting, keeping and showing an account's passes to a closed network.
//
// A request carries the pass that there is, and another is fetched when a server answers 401. So an open network needs none. A
// pass is also renewed a week into its four, so that there are weeks in hand when the bank is down.
//
// A node that an amendment has removed is not called. To learn of one, the archives and a gateway are canvassed in the background when
// a node refuses a pass or is out of reach, when the bank knows of more changes, and every minute while nodes are called, unless the
// bank has answered within it. Without a current checkup, they are also canvassed when a node is first shown a pass or offered a receipt.
// A till asks its bank in place of a canvass, since every till may be asking.

import { ensure, TallylineError } from "../error.js";
import { type Account, parseAccount } from "../protocol/account.js";
import type { Network } from "../protocol/network.js";
import {
  type Applicant,
  application,
  isPassOf,
  lacksARemoval,
  type Pass,
  parsePass,
} from "../protocol/pass.js";
import { quickly } from "../protocol/signature.js";
import { learnAmendments, learnUntil, nodeChanges } from "./amendments.js";
import { PATIENCE_MS } from "./archives.js";
import { call } from "./http.js";
import { Line } from "./lines.js";
import type { Nodes } from "./nodes.js";
import { type Credentials, Scope } from "./time.js";

const RENEW_WITH_MS_LEFT = 21 * 86_400_000;
const EARLY_PAUSE_MS = 600_000;
const CANVASS_EVERY_MS = 60_000;
const AFTER_A_SILENCE_MS = 10_000;
/** Closing waits for a canvass until that is this old. It leaves a payment its second. */
const CANVASS_GRACE_MS = 800;
export const NO_WARRANT =
  "this network is closed, so a till needs the wallet, or a requestSecret and a warrant";

/** How a journal keeps a pass. */
export type PassEntry = { pass: string };

export interface PassOptions {
  network: Network;
  account: Account;
  applicant: () => Applicant | undefined;
  save: (entry: PassEntry) => void;
  /** They are asked for amendments. */
  nodes: Nodes;
  /** Saves those that `network` has gained. */
  saveAmendments: () => void;
  /** Whether the bank has lately known of no change of nodes that is unknown here. */
  isCheckedUp?: () => boolean;
  /** A till's question to its bank, which gives the bank's `nodeChanges` unless it fails. */
  askBank?: (signal: AbortSignal) => Promise<number | undefined>;
}

export class Passes implements Credentials {
  /** Whether the bank, when it was last asked for a pass, said that this key is not the account's. */
  isShutOut = false;
  readonly #options: PassOptions;
  #held: Pass | undefined;
  #renewal: Promise<string> | undefined;
  #nextEarlyMs = 0;
  #canvass = { beganMs: 0, ended: Promise.resolve() };
  readonly #scope = new Scope();
  readonly #lines = new Map<string, Line>();
  /** When this was opened, or the bank last knew of no change that is not known here. */
  #currentAtMs = performance.now();

  constructor(options: PassOptions) {
    this.#options = options;
  }

  /** Takes a pass from the journal. */
  apply({ pass }: PassEntry): void {
    this.#held = parsePass(pass);
  }

  /** What a journal's snapshot must keep. */
  get entries(): PassEntry[] {
    return this.#held ? [{ pass: this.#held.text }] : [];
  }

  current(): string | undefined {
    const isDue = this.#held && Number(this.#held.expiresAt / 1000n) - Date.now() < RENEW_WITH_MS_LEFT;
    if (isDue && performance.now() >= this.#nextEarlyMs) {
      this.#nextEarlyMs = performance.now() + EARLY_PAUSE_MS;
      this.replace(this.#held?.text).catch(() => {});
    }
    return this.#held?.text;
  }

  async replace(refused: string | undefined): Promise<string> {
    if (this.#held && this.#held.text !== refused) return this.#held.text;
    this.#renewal ??= this.#obtain().finally(() => {
      this.#renewal = undefined;
    });
    return this.#renewal;
  }

  /** Does `work` under a signal whose requests show these passes. */
  async showFor<T>(signal: AbortSignal | undefined, work: (signal: AbortSignal) => Promise<T>): Promise<T> {
    const scope = new Scope(signal).showing(this);
    return work(scope.signal).finally(scope.end);
  }

  vet(base: string, canvass: boolean): void {
    if (this.#options.network.hasRemoved(base))
      throw new TallylineError("unreachable", `${base} has been removed from the network`, true);
    const isStale = performance.now() - this.#currentAtMs >= CANVASS_EVERY_MS + PATIENCE_MS;
    const isDue = isStale
      ? canvass || this.#options.nodes.followsNetwork
      : canvass && this.#canvass.beganMs === 0 && !this.#options.isCheckedUp?.();
    if (isDue) this.#canvassFor(base, CANVASS_EVERY_MS);
  }

  lineTo(base: string): Line | undefined {
    const { signal } = this.#scope;
    if (signal.aborted || !this.#options.nodes.archives.includes(base)) return undefined;
    if (!this.#lines.has(base)) this.#lines.set(base, new Line(() => new Scope(signal).showing(this)));
    return this.#lines.get(base);
  }

  handleSilence(base: string): void {
    if (this.#options.nodes.followsNetwork) this.#canvassFor(base, AFTER_A_SILENCE_MS);
  }

  /** Says whether a server with so many `nodeChanges` knows of no more than are known here. If it does, a canvass begins. */
  compareNodeChanges(theirs: number): boolean {
    const isCurrent = theirs <= nodeChanges(this.#options.network);
    if (isCurrent) this.#currentAtMs = performance.now();
    else this.canvass();
    return isCurrent;
  }

  #canvassFor(base: string, unlessWithinMs: number): void {
    if (!this.#isBank(base)) this.canvass(unlessWithinMs);
  }

  canvass(unlessWithinMs = CANVASS_EVERY_MS, asksAGateway = true): void {
    if (Math.abs(Date.now() - this.#canvass.beganMs) >= unlessWithinMs)
      this.#canvass = { beganMs: Date.now(), ended: this.#askForAmendments(asksAGateway) };
  }

  async vetted(base: string): Promise<void> {
    if (this.#isBank(base)) return;
    if (this.#canvass.beganMs === 0) this.canvass();
    await this.#canvass.ended;
  }

  /** Gives a canvass a moment to end, and saves what it has learned. */
  async close(): Promise<void> {
    const { beganMs, ended } = this.#canvass;
    this.#scope.endAfter(Math.max(0, CANVASS_GRACE_MS - Math.abs(Date.now() - beganMs)));
    await ended.finally(this.#scope.end);
  }

  async #askForAmendments(asksAGateway: boolean): Promise<void> {
    const [{ network, nodes, saveAmendments }, { signal }] = [this.#options, this.#scope];
    if (signal.aborted) return;
    const gateway = network.gateways[Math.floor(Math.random() * network.gateways.length)];
    if (this.#options.askBank && (await this.#learnWithoutArchives(gateway ? [gateway.http] : [])))
      return saveAmendments();
    const listed = nodes.archives.filter((base) => !network.hasRemoved(base));
    await learnAmendments(network, gateway && asksAGateway ? [...listed, gateway.http] : listed, signal);
    saveAmendments();
  }

  /** With the bank away, one gateway's word must do until the next time. */
  async #learnWithoutArchives(gateways: string[]): Promise<boolean> {
    const [{ network, askBank }, { signal }] = [this.#options, this.#scope];
    const scope = new Scope(signal).showing(this).endAfter(PATIENCE_MS);
    const changes = await askBank?.(scope.signal).finally(scope.end);
    const hasAll = () => changes !== undefined && changes <= nodeChanges(network);
    if (hasAll()) return true;
    const isTold = await learnAmendments(network, gateways, signal);
    return hasAll() || (isTold && changes === undefined);
  }

  #isBank(base: string): boolean {
    const { network, account } = this.#options;
    return network.findBank(parseAccount(account).bank)?.http === base;
  }

  async #obtain(): Promise<string> {
    const [{ network, account, save }, applicant] = [this.#options, this.#options.applicant()];
    const { http, name } = network.bank(parseAccount(account).bank);
    ensure(applicant, "no_warrant", NO_WARRANT);
    ensure(http, "no_bank_api", `the network file gives no address for ${name}`);
    const apply = (time: number) =>
      call<{ pass: string }>(http, `/v1/accounts/${account}/pass`, {
        body: application(network, account, applicant, time),
        withinMs: PATIENCE_MS,
      });
    const answer = await apply(Date.now() * 1000)
      .catch((error) => {
        const now = error instanceof TallylineError && error.members.now;
        return typeof now === "number" && Number.isSafeInteger(now) ? apply(now) : Promise.reject(error);
      })
      .catch((error) => {
        this.isShutOut = error?.code === "not_the_signer" && !error.retry;
        throw error;
      });
    this.isShutOut = false;
    const pass = parsePass(answer?.pass);
    // The verdict is remembered, so what follows is quick too.
    await quickly(() => isPassOf(network, account, pass));
    await learnUntil(network, () => isPassOf(network, account, pass) && !lacksARemoval(network, pass));
    ensure(isPassOf(network, account, pass), "malformed", "the bank's pass does not hold");
    if (lacksARemoval(network, pass))
      throw new TallylineError("unreachable", "a node has been removed, and nobody has yet said which", true);
    this.#options.saveAmendments();
    this.#held = pass;
    save({ pass: pass.text });
    return pass.text;
  }
}
