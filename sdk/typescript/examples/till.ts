// A merchant's till: waits until a bill is paid, on a network that `tallyline devnet --dir net` is running. It
// trusts neither the payer nor the archives.
//
//   npx tsx examples/till.ts net coffee-1

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { accountOf, BankOperator, Network, SecretKey, Wallet, watchIncoming } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";

const PRICE = 350n;

const [devnet, bill] = process.argv.slice(2);
if (!devnet || !bill) throw new Error("usage: till.ts DEVNET BILL");
const network = Network.fromToml(readFileSync(`${devnet}/network.toml`, "utf8"));

const key = SecretKey.generate();
const [account, path] = [accountOf(1, key.publicKey), `${devnet}/wallets/${key.publicKey}`];
// On a real network this is the bank's business. It would pay back whatever came before.
await new BankOperator(network, readFileSync(`${devnet}/keys/bank-1.token`, "utf8")).openAccount(account);
// A real till is given these two by its merchant, with the account. It never needs the secret key.
const merchant = await Wallet.open({ network, key, bank: 1, journal: await FileJournal.open(path) });
const [requestSecret, warrant] = [await merchant.requestSecret(), merchant.warrant()];
await merchant.close();
console.log(`pay ${PRICE} to ${account}`);

/** Reads the takings until the bill is paid, or until it cannot tell. */
async function isPaid(): Promise<boolean> {
  // A real till also saves each taking's mark with the sale, and starts `from` the last one.
  const journal = await FileJournal.open(`${path}-till`);
  const takings = watchIncoming({ network, account, requestSecret, warrant, journal });
  for await (const { id, payment, disposition, returned } of takings) {
    if (new TextDecoder().decode(payment.terms.reference) !== bill || payment.terms.amount < PRICE) continue;
    if (disposition === "doubtful") console.log(`${id} may have been paid back by the bank`);
    else if (returned === null) break;
    else if (returned > 0n) console.log(`${network.format(returned)} of ${id} has been paid back`);
    else {
      console.log(`${bill} is paid by ${id}, and that is final`);
      return true;
    }
  }
  return false;
}

while (!(await isPaid())) {
  console.log("the money came, but too few archives can say whether it has been paid back");
  await sleep(1000);
}
