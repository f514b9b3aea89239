// The merchant's side: one request for each order, its outcome, and refunds.

import { BrowserJournal, type Network, type Outcome, qrCode, Till, type Wallet } from "@tallyline/sdk";
import { element, onClick, show } from "./view.js";

const PRICE = 1250n;
const PART = 250n;
const EXPIRES_IN_MS = 120_000;

export async function runShop(network: Network, wallet: Wallet): Promise<void> {
  const till = await Till.open({
    network,
    account: wallet.account,
    journal: await BrowserJournal.open(`${wallet.account}/till`),
    // With its wallet, the till pays back by itself what comes late, twice or in the wrong amount.
    wallet,
    onCutOff: (isCutOff) => element("cut-off").toggleAttribute("hidden", !isCutOff),
  });

  const order = `${wallet.account}/order`;

  /** Opening a request again gives the first, so this also takes up an order after a reload. */
  async function sell(reference: string) {
    // Another order may begin while this one waits, and the screen is then that one's.
    const isShown = () => localStorage[order] === reference;
    const { uri, expiresAt } = await till.request({ amount: PRICE, reference, expiresInMs: EXPIRES_IN_MS });
    if (!isShown()) return;
    element("code").innerHTML = qrCode(uri);
    element("code").dataset.uri = uri;
    showStage("open", "wait", `Scan to pay, by ${new Date(Number(expiresAt / 1000n)).toLocaleTimeString()}`);

    const outcome = await till.outcome(reference);
    if (!isShown()) return;
    showOutcome(outcome);
    if (outcome.state === "expired") return;

    // Each button has a number of its own, so pressing it twice refunds once.
    const refund = (number: number, amount?: bigint) => async () => {
      await wallet.refund(outcome.id, { number, amount });
      const refunded = await till.outcome(reference);
      if (isShown()) showOutcome(refunded);
    };
    onClick("refund-part", "shop-status", refund(1, PART));
    onClick("refund-rest", "shop-status", refund(2));
  }

  /** The till asks the archives what has gone back, so a refund shows after a reload, and whichever device made it. */
  function showOutcome(outcome: Outcome) {
    if (outcome.state === "expired") return showStage("expired", "bad", "Expired. It can no longer be paid.");
    const { returned } = outcome;
    if (returned === null)
      return showStage("paid", "wait", "The money came. No archive can say whether it was refunded.");
    if (returned === 0n) return showStage("paid", "good", "Paid, and final");
    showStage(returned < PRICE ? "paid" : "refunded", "good", `Refunded ${network.format(returned)}`);
  }

  function showStage(stage: string, tone: "good" | "wait" | "bad", text: string) {
    element("shop").dataset.stage = stage;
    show("shop-status", tone, text);
  }

  element("price").textContent = network.format(PRICE);
  element("refund-part").textContent = `Refund ${network.format(PART)}`;
  onClick("new-order", "shop-status", () => {
    localStorage[order] = crypto.randomUUID();
    showStage("", "wait", "Opening the order");
    return sell(localStorage[order]);
  });
  // A refund may have been on its way when the page was closed.
  await wallet.resume();
  if (localStorage[order]) await sell(localStorage[order]);
}
