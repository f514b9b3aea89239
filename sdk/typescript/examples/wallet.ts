// A wallet: pays a bill on a network that `tallyline devnet --dir net` is running, and saves the receipt.
//
//   npx tsx examples/wallet.ts net PAYEE coffee-1

import { existsSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { BankOperator, Network, SecretKey, Wallet } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";

const [devnet, payee, bill] = process.argv.slice(2);
if (!devnet || !payee || !bill) throw new Error("usage: wallet.ts DEVNET PAYEE BILL");
const network = Network.fromToml(readFileSync(`${devnet}/network.toml`, "utf8"));

const home = `${devnet}/wallets/carol`;
if (!existsSync(`${home}/key`)) {
  mkdirSync(home, { recursive: true });
  writeFileSync(`${home}/key`, SecretKey.generate().seed(), { mode: 0o600, flush: true });
}
const key = new SecretKey(readFileSync(`${home}/key`, "utf8"));
const wallet = await Wallet.open({
  network,
  key,
  bank: 0,
  journal: await FileJournal.open(`${home}/journal`),
});

// On a real network this is the bank's business. Repeating it changes nothing.
const bank = new BankOperator(network, readFileSync(`${devnet}/keys/bank-0.token`, "utf8"));
await bank.openAccount(wallet.account);
await bank.deposit(wallet.account, "welcome", 10_000n);

// Run it twice, or kill it half way and run it again: one bill is paid once.
const paid = await wallet.pay({ payee, amount: 350n, reference: bill });
writeFileSync(`${home}/${paid.id}.receipt`, paid.proof);
console.log(`paid ${bill}, with ${await wallet.balance()} left; the receipt is ${home}/${paid.id}.receipt`);
await wallet.close();
