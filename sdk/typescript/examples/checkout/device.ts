// What the shop and the phone each have for themselves: the network file, a key, an account and a wallet.

import { accountOf, BrowserJournal, Network, SecretKey, TallylineError, Wallet } from "@tallyline/sdk";
import { show } from "./view.js";

export const network = Network.fromToml(await (await fetch("network.toml")).text());

/** A real wallet keeps its key somewhere safer than this. */
export async function openWallet(owner: string, bank: number): Promise<Wallet> {
  const name = `${network.id}/${owner}`;
  localStorage[name] ??= SecretKey.generate().seed();
  const key = new SecretKey(localStorage[name]);
  while (!localStorage[`${name}/opened`]) {
    show("", "wait", "Waiting for the bank to open the account");
    const answer = await fetch(`accounts/${accountOf(bank, key.publicKey)}`, { method: "PUT" });
    if (answer.ok) localStorage[`${name}/opened`] = true;
    else await new Promise((resolve) => setTimeout(resolve, 1000));
  }
  show("", "wait", "");
  return Wallet.open({ network, key, bank, journal: await BrowserJournal.open(name) });
}

/** What a payment that has no end yet is waiting for. */
export const waitOf = ({ wait }: Wallet): string =>
  `Waiting for ${!wait || wait.for === "payment" ? "the validators' votes" : "the network"}.`;

/** The SDK's own messages are for programmers. */
const REFUSALS: Record<string, string> = {
  expired: "This code has expired. Ask for a new one.",
  dead: "The payment did not go through, and no money has moved.",
  insufficient: "There is too little money in the account.",
  returned: "This was paid, and has been paid back.",
  too_much: "Not so much is left to refund.",
  account_frozen: "The bank has frozen this account.",
  account_closed: "The bank has closed this account.",
};

export const plainly = (error: unknown): string =>
  error instanceof TallylineError
    ? (REFUSALS[error.code] ?? `It was refused (${error.code}).`)
    : String(error);

/** Asks again for as long as nothing is known. Each bill and each refund is paid once, however often it is asked for. */
export async function untilKnown<T>(ask: () => Promise<T>): Promise<T> {
  for (; ; await new Promise((resolve) => setTimeout(resolve, 1000))) {
    try {
      return await ask();
    } catch (error) {
      if (!(error instanceof TallylineError && error.retry) || error.code in REFUSALS) throw error;
    }
  }
}
