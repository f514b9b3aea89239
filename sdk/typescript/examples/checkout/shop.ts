// The merchant's side: one request for each order, its outcome, and refunds.

import { BrowserJournal, type Hex, type Network, payBackOf, qrCode, Till, type Wallet } from "@tallyline/sdk";
import { element, onClick, show } from "./view.js";

const PRICE = 1250n;
const PART = 250n;
const EXPIRES_IN_MS = 120_000;

export async function runShop(network: Network, wallet: Wallet): Promise<void> {
  const till = await Till.open({
    network,
    account: wallet.account,
    journal: await BrowserJournal.open(`${wallet.account}/till`),
    // With its wallet, the till ends requests, and pays back by itself what comes late, twice or in the wrong amount.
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
    element("shop").dataset.stage = "open";
    show(
      "shop-status",
      "wait",
      `Scan to pay, by ${new Date(Number(expiresAt / 1000n)).toLocaleTimeString()}`,
    );

    const outcome = await till.outcome(reference);
    if (!isShown()) return;
    element("shop").dataset.stage = outcome.state;
    if (outcome.state === "expired")
      return show("shop-status", "bad", "Expired. What comes late is paid back.");

    // Each button has a number of its own, so pressing it twice refunds once.
    const refund = (number: number, amount?: bigint) => async () => {
      await wallet.refund(outcome.id, { number, amount });
      if (isShown()) showSale(outcome.id);
    };
    onClick("refund-part", "shop-status", refund(1, PART));
    onClick("refund-rest", "shop-status", refund(2));
    showSale(outcome.id);
  }

  function showSale(id: Hex) {
    const refunded = wallet.payments
      .filter(({ state, payment }) => state === "confirmed" && payBackOf(payment.terms)?.original === id)
      .reduce((sum, { payment }) => sum + payment.terms.amount, 0n);
    if (refunded === PRICE) element("shop").dataset.stage = "refunded";
    show("shop-status", "good", refunded > 0n ? `Refunded ${network.format(refunded)}` : "Paid, and final");
  }

  element("price").textContent = network.format(PRICE);
  element("refund-part").textContent = `Refund ${network.format(PART)}`;
  onClick("new-order", "shop-status", () => {
    localStorage[order] = crypto.randomUUID();
    element("shop").dataset.stage = "";
    show("shop-status", "wait", "Opening the order");
    return sell(localStorage[order]);
  });
  await Promise.all([wallet.resume(), localStorage[order] && sell(localStorage[order])]);
}
