// Two devices on one page. They share nothing but the request's URI, which a real phone would read from the QR code.

import { accountOf, BrowserJournal, Network, SecretKey, Wallet } from "@tallyline/sdk";
import { runPhone } from "./phone.js";
import { runShop } from "./shop.js";
import { show } from "./view.js";

const network = Network.fromToml(await (await fetch("network.toml")).text());

/** A real wallet keeps its key somewhere safer than this. */
async function openWallet(owner: string): Promise<Wallet> {
  const name = `${network.id}/${owner}`;
  localStorage[name] ??= SecretKey.generate().seed();
  const key = new SecretKey(localStorage[name]);
  const opened = await fetch(`accounts/${accountOf(0, key.publicKey)}`, { method: "PUT" });
  if (!opened.ok) throw new Error(await opened.text());
  return Wallet.open({ network, key, bank: 0, journal: await BrowserJournal.open(name) });
}

try {
  const [shop, customer] = await Promise.all([openWallet("shop"), openWallet("customer")]);
  await Promise.all([runShop(network, shop), runPhone(network, customer)]);
} catch (error) {
  show("shop-status", "bad", String(error));
}
