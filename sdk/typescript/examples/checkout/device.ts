// What the shop and the phone each have for themselves: the network file, a key, an account and a wallet.

import { accountOf, BrowserJournal, describeWait, Network, SecretKey, Wallet } from "@tallyline/sdk";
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
  `Waiting for ${!wait || wait.for === "payment" ? "the validators' votes" : describeWait(wait)}.`;
