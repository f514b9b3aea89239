// The customer's side: read a request, show it, and pay it. The request is the part of the page's URL after the `#`.

import { type Hex, parseRequest, type Wallet } from "@tallyline/sdk";
import { network, openWallet, plainly, untilKnown, waitOf } from "./device.js";
import { element, explaining, onClick, show, showError } from "./view.js";

const scanned = (): string => decodeURIComponent(location.hash.slice(1));

async function run(wallet: Wallet): Promise<void> {
  /** The payment that the screen speaks of. */
  let shown: Hex | undefined;
  const consent = (uri: string) => `${wallet.account}/agreed/${uri}`;

  /** Paying a request again waits for the same payment, and never makes a second. So this also goes on after a reload. */
  async function pay(uri: string) {
    // What the screen says is about one request, and must never stand beside another.
    const say: typeof show = (...line) => scanned() === uri && show(...line);
    localStorage[consent(uri)] = true;
    say("paying", "wait", "Paying…");
    try {
      const paid = await explaining(
        untilKnown(() => wallet.payRequest(uri)),
        () => say("paying", "wait", `${waitOf(wallet)} It may still go through, so do not pay another way.`),
      );
      say("paid", "good", "Paid. The receipt is verified.");
      if (scanned() === uri) shown = paid.id;
    } catch (error) {
      localStorage.removeItem(consent(uri));
      say("open", "bad", plainly(error));
    }
  }

  async function scan() {
    const uri = scanned();
    shown = undefined;
    element("request").textContent = "";
    show("", "wait", "");
    if (!uri) return;
    const { amount, payee } = parseRequest(network, uri);
    element("request").textContent = `To ${payee.slice(0, 12)}…${payee.slice(-6)}`;
    element("pay").textContent = `Pay ${network.format(amount)}`;
    onClick("pay", () => pay(uri));
    if (localStorage[consent(uri)]) await pay(uri);
    else show("open", "wait", "");
  }

  async function showBalance() {
    element("balance").textContent = await wallet.balance().then(
      (balance) => network.format(balance),
      ({ members }) =>
        members?.atLeast === undefined
          ? "The balance is not known yet"
          : `at least ${network.format(members.atLeast)}`,
    );
    const id = shown;
    const returned = id && (await wallet.returned(id).catch(() => undefined));
    if (returned && id === shown) show("paid", "wait", `Refunded ${network.format(returned)}`);
    setTimeout(showBalance, 1000);
  }

  const paste = element("paste") as HTMLInputElement;
  paste.onchange = () => {
    location.hash = encodeURIComponent(paste.value.trim());
    paste.value = "";
  };
  window.onhashchange = () => scan().catch(showError);
  await Promise.all([scan(), showBalance(), wallet.resume()]);
}

openWallet("customer", 0).then(run).catch(showError);
