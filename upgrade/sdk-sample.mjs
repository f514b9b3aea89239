// A sample's network, facts and wallets, for a program that runs in its folder.

import { readFileSync } from "node:fs";
import { Network, SecretKey, Wallet } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";

export const network = Network.fromToml(readFileSync("network.toml", "utf8"));
export const facts = JSON.parse(readFileSync("facts.json", "utf8"));

/** @param {string[]} lines */
export const inMemory = (lines) => ({
  read: async () => [...lines],
  append: async (line = "") => void lines.push(line),
  close: async () => {},
});

/** @param {string} name @param {string[]} [lines] */
export async function open(name, lines) {
  const [, bank, secret = ""] =
    /bank = (\d+)\nsecret = "(\w+)"/.exec(readFileSync(`wallets/${name}/key.toml`, "utf8")) ?? [];
  const journal = lines ? inMemory(lines) : await FileJournal.open(`wallets/${name}/wallet.journal`);
  return Wallet.open({ network, key: new SecretKey(secret), bank: Number(bank), journal });
}
