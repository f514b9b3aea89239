// The SDK's part of history.py: a payer's journal, and a shop's wallet and till. It runs in the devnet's folder.

import { readFileSync } from "node:fs";

const [checkout, bob, format] = process.argv.slice(2);
const { Network, SecretKey, Till, Wallet } = await import(`${checkout}/sdk/typescript/dist/index.js`);
const { FileJournal } = await import(`${checkout}/sdk/typescript/dist/journal/file.js`);
const network = Network.fromToml(readFileSync("network.toml", "utf8"));

/** @param {string} name @param {number} bank */
async function open(name, bank) {
  const key = new SecretKey(/secret = "(\w+)"/.exec(readFileSync(`wallets/${name}/key.toml`, "utf8"))?.[1]);
  return Wallet.open({
    network,
    key,
    bank,
    journal: await FileJournal.open(`wallets/${name}/wallet.journal`),
  });
}

const [payer, shop] = [await open("sdk-payer", 0), await open("sdk-shop", 1)];
const till = await Till.open({
  network,
  account: shop.account,
  wallet: shop,
  journal: await FileJournal.open("wallets/sdk-shop/till.journal"),
  ...(format === "1" && { mirror: await FileJournal.open("wallets/sdk-shop/mirror.journal") }),
});

const bill = await payer.pay({ payee: bob, amount: 40n, reference: "sdk bill" });
const sold = await till.request({ amount: 250n, reference: "sold" });
const sale = await payer.payRequest(sold.uri);
await till.outcome("sold");
const refund = await shop.refund(sale.id, { amount: 50n, number: 1 });
const unpaid = await till.request({ amount: 60n, reference: "open", expiresInMs: 1e12 });
const unsent = await payer.prepare({ payee: bob, amount: 9n, reference: "sdk unsent" });
const { mark } = await till.next();

const facts = {
  bill: bill.id,
  sale: sale.id,
  refund: refund.id,
  sold: sold.uri,
  open: unpaid.uri,
  unsent,
  mark,
};
await till.close();
await Promise.all([payer.close(), shop.close()]);
console.log(JSON.stringify(facts, (_, value) => (typeof value === "bigint" ? String(value) : value)));
