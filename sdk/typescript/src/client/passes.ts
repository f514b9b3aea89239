// Getting, keeping and showing an account's passes to a closed network.
//
// A request carries the pass that there is, and another is fetched when a server answers 401. So an open network needs none. A
// pass is also renewed a week into its four, so that there are weeks in hand when the bank is down.

import { ensure, TallylineError } from "../error.js";
import { type Account, parseAccount } from "../protocol/account.js";
import type { Network } from "../protocol/network.js";
import { type Applicant, application, isPassOf, type Pass, parsePass } from "../protocol/pass.js";
import { learnAmendments } from "./amendments.js";
import { PATIENCE_MS } from "./archives.js";
import { call } from "./http.js";
import { type Credentials, Scope } from "./time.js";

const RENEW_WITH_MS_LEFT = 21 * 86_400_000;
const EARLY_PAUSE_MS = 600_000;
export const NO_WARRANT =
  "this network is closed, so a till needs the wallet, or a requestSecret and a warrant";

/** How a journal keeps a pass. */
export type PassEntry = { pass: string };

export interface PassOptions {
  network: Network;
  account: Account;
  applicant: () => Applicant | undefined;
  save: (entry: PassEntry) => void;
}

export class Passes implements Credentials {
  readonly #options: PassOptions;
  #held: Pass | undefined;
  #renewal: Promise<string> | undefined;
  #nextEarlyMs = 0;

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
    const answer = await apply(Date.now() * 1000).catch((error) => {
      const now = error instanceof TallylineError && error.members.now;
      return typeof now === "number" && Number.isSafeInteger(now) ? apply(now) : Promise.reject(error);
    });
    const pass = parsePass(answer?.pass);
    if (!isPassOf(network, account, pass)) await learnAmendments(network);
    ensure(isPassOf(network, account, pass), "malformed", "the bank's pass does not hold");
    this.#held = pass;
    save({ pass: pass.text });
    return pass.text;
  }
}
