// The SDK's wallet, and its till if it is a shop's, driven by lines of JSON. Orders are carried out at the same time.
//
//   node sdk.mjs DIST NETWORK FOLDER payer|shop [MIRROR]

import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const [dist, file, folder, trade, mirror] = process.argv.slice(2);
const sdk = await import(`${dist}/index.js`);
const { FileJournal } = await import(`${dist}/journal/file.js`);

const print = (it) => console.log(JSON.stringify(it, (_, v) => (typeof v === "bigint" ? Number(v) : v)));
const network = sdk.Network.fromToml(readFileSync(file, "utf8"));
const identity = readFileSync(`${folder}/key.toml`, "utf8");
const [bank, key] = [Number(identity.match(/bank = (\d+)/)[1]), identity.match(/secret = "(\w+)"/)[1]];
const journal = await FileJournal.open(`${folder}/journal`);
const wallet = await sdk.Wallet.open({ network, key: new sdk.SecretKey(key), bank, journal });
const till =
  trade === "shop" &&
  (await sdk.Till.open({
    network,
    wallet,
    account: wallet.account,
    journal: await FileJournal.open(`${folder}/till`),
    mirror: mirror && (await FileJournal.open(`${mirror}/till`)),
  }));

const confirmed = ({ id }) => ({ id, state: "confirmed" });
const orders = {
  pay: ({ to, amount, reference }, waiting) =>
    wallet.pay({ payee: to, amount: BigInt(amount), reference }, waiting).then(confirmed),
  pay_request: ({ uri }, waiting) => wallet.payRequest(uri, waiting).then(confirmed),
  refund: ({ payment, amount, number }, waiting) =>
    wallet.refund(payment, { amount: BigInt(amount), number }, waiting).then(confirmed),
  cancel: ({ id }, waiting) => wallet.cancel(id, waiting).then(({ verdict }) => ({ id, state: verdict })),
  resume: (_, waiting) => wallet.resume(waiting).then(() => ({})),
  restore: (_, waiting) => wallet.restore(waiting),
  reclaim: (_, waiting) => wallet.reclaim(waiting),
  balance: async (_, waiting) => ({ spendable: await wallet.balance(waiting) }),
  async request({ label, amount, expires_s }, waiting) {
    const order = { reference: label, amount: BigInt(amount), expiresInMs: 1000 * expires_s };
    const { uri, reference } = await till.request(order);
    const outcome = await till.outcome(label, waiting).catch(() => ({}));
    return { uri, reference, state: outcome.state ?? "open", id: outcome.id };
  },
};

createInterface({ input: process.stdin }).on("line", async (line) => {
  const { ticket, order, patience_s, ...given } = JSON.parse(line);
  try {
    print({ ticket, ...(await orders[order](given, { signal: AbortSignal.timeout(1000 * patience_s) })) });
  } catch (error) {
    const id = error instanceof sdk.TimedOut ? error.id : undefined;
    print({ ticket, id, error: `${error.code ?? error.name}: ${error.message}` });
  }
});

while (till) {
  const { id, payment, disposition } = await till.next();
  print({ id, disposition, reference: Buffer.from(payment.terms.reference).toString("hex") });
}
