// Pays one bill from a wallet that has only its key, and prints the payment's id or the error's code.
// Its arguments are the wallet's name, the payee, the amount, the reference and how many seconds to try for.

import { readFileSync } from "node:fs";
import { Network, SecretKey, Wallet } from "@tallyline/sdk";

const [name, payee = "", amount = "", reference = "", seconds] = process.argv.slice(2);
const network = Network.fromToml(readFileSync("network.toml", "utf8"));
const [, bank, secret = ""] =
  /bank = (\d+)\nsecret = "(\w+)"/.exec(readFileSync(`wallets/${name}/key.toml`, "utf8")) ?? [];
/** @type {string[]} */
const lines = [];
const journal = {
  read: async () => [...lines],
  append: async (line = "") => void lines.push(line),
  close: async () => {},
};
const wallet = await Wallet.open({ network, key: new SecretKey(secret), bank: Number(bank), journal });
const signal = AbortSignal.timeout(1000 * Number(seconds));
const paid = wallet.pay({ payee, amount: BigInt(amount), reference }, { signal });
console.log(await paid.then(({ id }) => id).catch((error) => `error ${error.code}`));
await wallet.close();
