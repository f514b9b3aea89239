// One order, from its request to its refunds. It follows its sale whether or not the screen shows it.

import type { Outcome, Till, Wallet } from "@tallyline/sdk";
import { network, plainly, untilKnown, waitOf } from "./device.js";
import type { Line } from "./view.js";

export const PRICE = 1250n;
export const PART = 250n;
const EXPIRES_IN_MS = 120_000;
const LOOK_AGAIN_MS = 1000;
/** For so long after a reload, a till that has yet to catch up shows no code. */
const CATCH_UP_MS = 3000;
const UNPAID = {
  expired: "Expired. It can no longer be paid.",
  given_up: "Given up. Any payment for it goes back.",
  unknown: "It can no longer be paid. The archives cannot say whether it was, so ask for the receipt.",
};

/** What outlasts a reload. The till's journal has the rest. */
export interface Saved {
  reference: string;
  /** What the cashier calls it. */
  name: string;
  /** The last refund that the cashier asked for. `total` is how much has gone back once it is made. */
  refund?: { number: number; total: string; isMade?: boolean; failure?: string };
}

export class Order {
  request: { uri: string; expiresAt: bigint } | undefined;
  #outcome: Outcome | undefined;
  #failure: string | undefined;
  #refunding = 0;
  #isDismissed = false;
  readonly #openedAtMs = performance.now();

  constructor(
    readonly saved: Saved,
    /** If not, it may have been paid while the page was closed. */
    private readonly isNew: boolean,
    private readonly till: Till,
    private readonly wallet: Wallet,
    private readonly onChange: () => void,
  ) {
    this.#follow().catch((error) => {
      this.#failure = error.message;
      onChange();
    });
  }

  /** If not, the cashier has yet to hear of it, and it must not be dropped. */
  get hasEnded(): boolean {
    return ["paid", "ended"].includes(this.line[0]);
  }

  /** What the screen says of it. */
  get line(): Line {
    const [request, outcome, { refund }] = [this.request, this.#outcome, this.saved];
    if (this.#failure) return [request ? "undecided" : "ended", "bad", this.#failure];
    if (!request)
      return ["undecided", "wait", "Opening the order. The bank must have said that the account is open."];
    if (!outcome) return this.#waiting(new Date(Number(request.expiresAt / 1000n)));
    if (outcome.state === "open" || (outcome.state !== "paid" && outcome.isSalePaid))
      return ["ended", "good", "Paid, by another till's code"];
    if (outcome.state !== "paid" && outcome.isSalePaid === null)
      return ["undecided", "wait", "This code can no longer be paid. Checking whether another was."];
    if (outcome.state !== "paid") return ["ended", "bad", UNPAID[outcome.state]];
    if (this.#refunding > 0 || (refund && !refund.isMade && !refund.failure))
      return ["undecided", "wait", `A refund is on its way. ${waitOf(this.wallet)}`];
    const [asked, shown] = [BigInt(refund?.total ?? 0), outcome.returned ?? 0n];
    const returned = refund?.isMade && shown < asked ? asked : shown;
    if (returned < asked) return ["paid", "bad", `The refund has not gone through: ${refund?.failure}`];
    if (returned > 0n)
      return [returned < PRICE ? "paid" : "ended", "good", `Refunded ${network.format(returned)}`];
    if (outcome.returned === null)
      return ["paid", "wait", "The money came. No archive can say whether it was refunded."];
    return ["paid", "good", "Paid, and final"];
  }

  /** Each button has a number of its own, so pressing it twice refunds once. With no amount, all that is left goes back. */
  async refund(number: number, amount?: bigint): Promise<void> {
    const refund: Saved["refund"] = { number, total: String(amount ?? PRICE) };
    this.saved.refund = refund;
    this.#refunding++;
    this.onChange();
    try {
      await untilKnown(() => this.till.refund(this.saved.reference, { number, amount }));
      refund.isMade = true;
    } catch (error) {
      refund.failure = plainly(error);
    }
    this.#refunding--;
    this.onChange();
  }

  dismiss(): void {
    this.#isDismissed = true;
  }

  #waiting(expiry: Date): Line {
    const holdup = this.till.holdup(this.saved.reference);
    const mayBePaid = holdup && !this.isNew;
    if (
      this.till.hasPayment(this.saved.reference) ||
      (mayBePaid && performance.now() < this.#openedAtMs + CATCH_UP_MS)
    )
      return ["undecided", "wait", "Checking whether it is paid"];
    const doubt = mayBePaid ? ". This till is behind, so it may be paid already." : "";
    if (Date.now() < expiry.getTime())
      return ["open", "wait", `Scan to pay, by ${expiry.toLocaleTimeString()}${doubt}`];
    const why = holdup?.message ?? "the archives have yet to show how it ended";
    return ["undecided", "wait", `Its time is up, but it may still end as paid: ${why}.`];
  }

  async #follow(): Promise<void> {
    const { reference } = this.saved;
    // Opening a request again gives the first, so this also takes up an order after a reload.
    this.request = await this.till.request({ amount: PRICE, reference, expiresInMs: EXPIRES_IN_MS });
    // A refund that was on its way is asked for again, and its number keeps it from being made twice.
    const { refund } = this.saved;
    if (refund && !refund.isMade && !refund.failure)
      void this.refund(refund.number, BigInt(refund.total) < PRICE ? BigInt(refund.total) : undefined);
    // The till asks the archives what has gone back, so a refund shows whichever device made it.
    while (!this.#isDismissed) {
      this.onChange();
      this.#outcome = await this.till.outcome(reference);
      this.onChange();
      await new Promise((resolve) => setTimeout(resolve, LOOK_AGAIN_MS));
    }
  }
}
