// The merchant's side: one request for each order, its outcome, and refunds.

import { BrowserJournal, type Outcome, qrCode, Till, type Wallet } from "@tallyline/sdk";
import { network, openWallet, waitOf } from "./device.js";
import { element, explaining, onClick, show, showError } from "./view.js";

const PRICE = 1250n;
const PART = 250n;
const EXPIRES_IN_MS = 120_000;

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
      if (outcome.state === "expired") return say("", "bad", "Expired. It can no longer be paid.");
      const { returned } = outcome;
      if (returned === null)
        return say("paid", "wait", "The money came. No archive can say whether it was refunded.");
      if (returned === 0n) return say("paid", "good", "Paid, and final");
      say(returned < PRICE ? "paid" : "", "good", `Refunded ${network.format(returned)}`);
    }

    const outcome = await explaining(till.outcome(reference), explain);
    showOutcome(outcome);
    if (outcome.state === "expired" || !isShown()) return;

    // Each button has a number of its own, so pressing it twice refunds once.
    const refund = (number: number, amount?: bigint) => async () => {
      await explaining(wallet.refund(outcome.id, { number, amount }), () =>
        say("paid", "wait", waitOf(wallet)),
      );
      showOutcome(await till.outcome(reference));
    };
    onClick("refund-part", refund(1, PART));
    onClick("refund-rest", refund(2));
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
