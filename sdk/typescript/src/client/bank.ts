// A bank's API: allowances for anyone, and orders for its operator.

import { ensure, TallylineError } from "../error.js";
import { type Account, parseAccount, parseAddress } from "../protocol/account.js";
import { type Allowance, verifyAllowance } from "../protocol/allowance.js";
import { encode } from "../protocol/codec.js";
import type { Network } from "../protocol/network.js";
import { base64 } from "../protocol/platform.js";
import type { Paid } from "../protocol/proof.js";
import { greatest } from "../protocol/range.js";
import { VoidVotes } from "../protocol/release.js";
import { quickly } from "../protocol/signature.js";
import type { Opening } from "../wallet/old-line.js";
import { learnUntil } from "./amendments.js";
import { call, type Request } from "./http.js";
import { backoffMs } from "./time.js";

const ORDER_PATIENCE_MS = 60_000;

/** An allowance as its bank gives it. With a `horizon` it may be too low: the bank may lack money that came by that time. */
export type BankAllowance = Allowance & { horizon?: bigint };

/** The account's current allowance, with the bank's signature checked. */
export function fetchAllowance(
  network: Network,
  account: Account,
  signal?: AbortSignal,
): Promise<BankAllowance> {
  return ask(network, account, "", { signal });
}

/** A `fresh` answer waits for the bank to poll the archives. Any other has a `horizon` that says nothing. */
export type Freshness = { fresh: boolean; signal?: AbortSignal };

/**
 * The allowance, and the total that the bank says it has released, which nothing proves. Ask for a fresh answer only to show a
 * balance or to rely on what the books lack.
 */
export function fetchTotals(
  network: Network,
  account: Account,
  { fresh, signal }: Freshness,
): Promise<Totals> {
  return askTotals(network, account, fresh ? "" : "?fresh=false", { signal });
}

/** How much of the account's line the bank knows to be spent or released. It says that of a frozen or closed account too. */
export function fetchSettled(network: Network, account: Account, signal?: AbortSignal): Promise<bigint> {
  return fetchTotals(network, account, { fresh: true, signal }).then(
    ({ allowance, counted, released }) => greatest(allowance.floor, counted + released),
    (error) =>
      /^[0-9]{1,39}$/.test(error?.members?.settled) ? BigInt(error.members.settled) : Promise.reject(error),
  );
}

/** Gives votes to their payer's bank, which may not have seen them, and returns its totals once it has counted them. */
export function handToBank(network: Network, votes: VoidVotes, signal?: AbortSignal): Promise<Totals> {
  const body = { votes: base64.encode(encode(VoidVotes, votes)) };
  return askTotals(network, votes.endorsement.payment.terms.payer, "/releases?fresh=false", { body, signal });
}

type Totals = {
  allowance: Allowance;
  released: bigint;
  horizon: bigint | undefined;
  /** The most that the account may pay in one day, if that keeps some of its money from being spent. */
  dailyLimit?: bigint;
  /** What the bank's books show as paid or withdrawn. */
  counted: bigint;
  /** Only a payment issued by this time can have gone back for coming before the account was opened. If none can, it is -1. */
  paidBackUntil: number;
  /** Present if the account dates from format 1. */
  opening: Opening | undefined;
  /** Whether format 1 lost history, so that the account may have paid more than `opening` says. */
  lostHistoryBefore: boolean;
  /** The bank's `nodeChanges`. */
  nodeChanges: number;
};

/** The allowance of a payment's payee, if that includes the payment. It throws `not_credited` until it does. */
export async function fetchCredit(
  network: Network,
  { id, payment: { terms } }: Paid,
  signal?: AbortSignal,
): Promise<Allowance> {
  const path = `/credits/${id}?issued_at=${terms.issuedAt}&fresh=false`;
  return (await askTotals(network, terms.payee, path, { signal })).allowance;
}

/** What a bank's own back office does. The token must never reach a customer's device. */
export class BankOperator {
  readonly #token: string;

  constructor(
    private readonly network: Network,
    token: string,
  ) {
    this.#token = token.trim();
  }

  /** Opening an account again changes nothing. */
  openAccount(account: Account): Promise<BankAllowance> {
    return order(this.network, account, "", { method: "PUT", token: this.#token });
  }

  /** Takes a deposit, once for each `name`. */
  deposit(account: Account, name: string, amount: bigint): Promise<BankAllowance> {
    const request = { method: "PUT", token: this.#token, body: { amount: String(amount) } } as const;
    return order(this.network, account, `/deposits/${encodeURIComponent(name)}`, request);
  }
}

/** A bank waits only a moment for the validators to confirm an order, and may restart meanwhile. Giving it again is safe. */
async function order(
  network: Network,
  account: Account,
  path: string,
  request: Request,
): Promise<BankAllowance> {
  for (let [failures, deadline] = [0, performance.now() + ORDER_PATIENCE_MS]; ; failures++) {
    try {
      return await ask(network, account, path, request);
    } catch (error) {
      const mayPass = error instanceof TallylineError && error.retry;
      if (!mayPass || performance.now() > deadline) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, backoffMs(failures)));
  }
}

async function ask(
  network: Network,
  account: Account,
  path: string,
  request: Request,
): Promise<BankAllowance> {
  const { allowance, horizon } = await askTotals(network, account, path, request);
  return horizon === undefined ? allowance : { ...allowance, horizon };
}

async function askTotals(
  network: Network,
  account: Account,
  path: string,
  request: Request,
): Promise<Totals> {
  const { http, name } = network.bank(parseAccount(account).bank);
  ensure(http, "no_bank_api", `the network file gives no address for ${name}`);
  const answer = await call<{
    limit: string;
    floor: string;
    signer?: string;
    generation: string;
    term: number;
    signature: string;
    released: string;
    deposited?: string;
    received?: string;
    paid?: string;
    withdrawn?: string;
    horizon?: number;
    horizon_spares_credits?: boolean;
    daily_limit?: string;
    paid_back_until?: number;
    paid_before?: string;
    lost_history_before?: boolean;
    unsettled?: Opening["unsettled"];
    node_changes?: number;
  }>(http, `/v1/accounts/${parseAddress(account)}${path}`, request);
  const shaped =
    [answer?.limit, answer?.floor, answer?.generation, answer?.term].every((number) =>
      /^[0-9]{1,20}$/.test(String(number)),
    ) && /^[0-9a-f]{128}$/.test(answer.signature);
  ensure(shaped, "malformed", "the bank's answer is not an allowance");
  const allowance = {
    limit: BigInt(answer.limit),
    floor: BigInt(answer.floor),
    signer: answer.signer ?? null,
    generation: BigInt(answer.generation),
    term: answer.term,
    signature: answer.signature,
  };
  const hasKey = () => Boolean(network.keys.ofBank(parseAccount(account).bank, allowance.term));
  if (allowance.term > 0) await learnUntil(network, hasKey, request.signal);
  await quickly(() => verifyAllowance(network, { payer: account, allowance, format: 2 }));
  const sum = (text = "") => (/^[0-9]{1,39}$/.test(text) ? BigInt(text) : 0n);
  const isWithheld = allowance.limit < sum(answer.deposited) + sum(answer.received) + sum(answer.released);
  const dailyLimit =
    isWithheld && /^[0-9]{1,20}$/.test(answer.daily_limit ?? "")
      ? BigInt(answer.daily_limit ?? 0)
      : undefined;
  // A wallet gets its own dead payments released, so only a lack of credits can make its balance too low.
  const horizon = answer.horizon_spares_credits === true ? undefined : (answer.horizon ?? undefined);
  ensure(horizon === undefined || Number.isInteger(horizon), "malformed", "the bank's horizon is not a time");
  const paidBackUntil = answer.paid_back_until ?? -1;
  ensure(Number.isInteger(paidBackUntil), "malformed", "the bank's paid_back_until is not a time");
  const { paid_before: paid, unsettled = [] } = answer;
  const isList = Array.isArray(unsettled) && unsettled.every((it) => /^[0-9a-f]{64}$/.test(it?.payment));
  ensure(
    /^[0-9]{1,39}$/.test(paid ?? "0") && isList,
    "malformed",
    "the bank's word on format 1 is malformed",
  );
  const opening = paid === undefined ? undefined : { paid, unsettled };
  return {
    allowance,
    released: sum(answer.released),
    counted: sum(answer.paid) + sum(answer.withdrawn),
    opening,
    lostHistoryBefore: answer.lost_history_before === true,
    horizon: horizon === undefined ? undefined : BigInt(horizon),
    nodeChanges: Number(answer.node_changes) || 0,
    paidBackUntil,
    dailyLimit,
  };
}
