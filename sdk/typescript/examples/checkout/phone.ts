// The customer's side: read a request, show it, and pay it.

import { type Hex, type Network, parseRequest, TimedOut, type Wallet } from "@tallyline/sdk";
import { element, onClick, show } from "./view.js";

const PATIENCE_MS = 5000;

export async function runPhone(network: Network, wallet: Wallet): Promise<void> {
  /** The payment that the screen speaks of. */
  let shown: Hex | undefined;

  /** What the screen says is about one code, and must never stand beside another. */
  new MutationObserver(() => {
    shown = undefined;
    element("phone").dataset.stage = "idle";
    show("phone-status", "wait", "");
  }).observe(element("code"), { attributeFilter: ["data-uri"] });

  async function pay(uri: string) {
    const isShown = () => element("code").dataset.uri === uri;
    element("phone").dataset.stage = "paying";
    show("phone-status", "wait", "Paying…");
    try {
      const paid = await wallet
        .payRequest(uri, { signal: AbortSignal.timeout(PATIENCE_MS) })
        .catch((error) => {
          if (!(error instanceof TimedOut)) throw error;
          // A time-out is not a refusal. Asking again waits for the same payment, and never makes a second.
          if (isShown())
            show(
              "phone-status",
              "wait",
              "No receipt yet. It may still go through, so do not pay another way.",
            );
          return wallet.payRequest(uri);
        });
      if (isShown()) show("phone-status", "good", "Paid. The receipt is verified.");
      if (isShown()) shown = paid.id;
    } finally {
      if (isShown()) element("phone").dataset.stage = "idle";
    }
  }

  onClick("scan", "phone-status", async () => {
    const { uri = "" } = element("code").dataset;
    shown = undefined;
    const { amount, payee } = parseRequest(network, uri);
    element("pay").textContent = `Pay ${network.format(amount)}`;
    element("phone").dataset.stage = "scanned";
    show("phone-status", "wait", `To ${payee.slice(0, 12)}…${payee.slice(-6)}`);
    onClick("pay", "phone-status", () => pay(uri));
  });

  const showBalance = async () => {
    element("balance").textContent = await wallet.balance().then(
      (balance) => (wallet.horizon === undefined ? "" : "at least ") + network.format(balance),
      () => "unknown",
    );
    const id = shown;
    const returned = id && (await wallet.returned(id));
    if (returned && id === shown) show("phone-status", "wait", `Refunded ${network.format(returned)}`);
    setTimeout(showBalance, 1000);
  };
  await Promise.all([showBalance(), wallet.resume()]);
}
