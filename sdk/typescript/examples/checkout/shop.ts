// The merchant's side: one request for each order, its outcome, and refunds.

import { BrowserJournal, type Outcome, qrCode, Till, type Wallet } from "@tallyline/sdk";
import { network, openWallet, waitOf } from "./device.js";
import { element, explaining, onClick, show, showError } from "./view.js";

const PRICE = 1250n;
const PART = 250n;
const EXPIRES_IN_MS = 120_000;
const LOOK_AGAIN_MS = 1000;
const UNPAID = {
  expired: "Expired. It can no longer be paid.",
  given_up: "Given up. Any payment for it goes back.",
  unknown: "It can no longer be paid. The archives cannot say whether it was, so ask for the receipt.",
};

async function run(wallet: Wallet): Promise<void> {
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
    const say: typeof show = (...line) => isShown() && show(...line);
    const { uri, expiresAt } = await explaining(
      till.request({ amount: PRICE, reference, expiresInMs: EXPIRES_IN_MS }),
      () => say("", "wait", "Waiting for the bank to say that the account is open"),
    );
    if (!isShown()) return;
    element("code").innerHTML = qrCode(uri);
    element("link").setAttribute("href", `phone#${encodeURIComponent(uri)}`);
    const expiry = new Date(Number(expiresAt / 1000n));
    const explain = () =>
      Date.now() < expiry.getTime()
        ? say("open", "wait", `Scan to pay, by ${expiry.toLocaleTimeString()}`)
        : say(
            "",
            "wait",
            till.holdup(reference)?.message ??
              "Its time is up. Waiting for the archives to prove that it was not paid.",
          );
    explain();

    /** The till asks the archives what has gone back, so a refund shows after a reload, and whichever device made it. */
    function showOutcome(outcome: Outcome) {
      if (outcome.state !== "paid") return say("", "bad", UNPAID[outcome.state]);
      const { returned } = outcome;
      if (returned === null)
        return say("paid", "wait", "The money came. No archive can say whether it was refunded.");
      if (returned === 0n) return say("paid", "good", "Paid, and final");
      say(returned < PRICE ? "paid" : "", "good", `Refunded ${network.format(returned)}`);
    }

    const outcome = await explaining(till.outcome(reference), explain);
    showOutcome(outcome);
    if (outcome.state !== "paid" || !isShown()) return;

    let shown: string | undefined = JSON.stringify(outcome);
    // Each button has a number of its own, so pressing it twice refunds once.
    const refund = (number: number, amount?: bigint) => async () => {
      await explaining(wallet.refund(outcome.id, { number, amount }), () =>
        say("paid", "wait", waitOf(wallet)),
      );
      shown = undefined;
    };
    onClick("refund-part", refund(1, PART));
    onClick("refund-rest", refund(2));

    // Another device may refund it too. Only news is shown, so that an error or a refund's wait stays on the screen.
    while (isShown()) {
      await new Promise((resolve) => setTimeout(resolve, LOOK_AGAIN_MS));
      const latest = await till.outcome(reference);
      if (JSON.stringify(latest) !== shown) showOutcome(latest);
      shown = JSON.stringify(latest);
    }
  }

  element("price").textContent = network.format(PRICE);
  element("refund-part").textContent = `Refund ${network.format(PART)}`;
  // A refund may have been on its way when the page was closed.
  await explaining(wallet.resume(), () => show("", "wait", `A refund is on its way. ${waitOf(wallet)}`));
  onClick("new-order", () => {
    localStorage[order] = crypto.randomUUID();
    show("", "wait", "Opening the order");
    return sell(localStorage[order]);
  });
  if (localStorage[order]) await sell(localStorage[order]);
}

openWallet("shop", 1).then(run).catch(showError);
