// The TypeScript SDK behind the same commands and output as `tallyline`'s wallet, so that the same stories and checks
// serve both. It uses only what the SDK's README lists.

import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { Network, SecretKey, Wallet, accountOf, watchIncoming } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";

const names = ["network", "wallet", "to", "amount", "reference", "timeout-s"];
const options = { json: { type: "boolean" }, ...Object.fromEntries(names.map((name) => [name, { type: "string" }])) };
const { values, positionals } = parseArgs({ options, allowPositionals: true });
const [action, id] = positionals[0] === "wallet" ? positionals.slice(1) : positionals;

const network = Network.fromToml(readFileSync(values.network, "utf8"));
const keyFile = readFileSync(`${values.wallet}/key.toml`, "utf8");
const [bank, key] = [Number(keyFile.match(/bank = (\d+)/)[1]), new SecretKey(keyFile.match(/secret = "(\w+)"/)[1])];

const print = (line) => console.log(JSON.stringify(line, (_, v) => (typeof v === "bigint" ? Number(v) : v)));

function describe({ id, payment: { terms }, state, verdict }) {
  const { payer, payee, offset, amount, issuedAt } = terms;
  const reference = Buffer.from(terms.reference).toString("hex");
  return { id, payer, payee, offset, amount, issued_at: issuedAt, reference, state: state ?? verdict };
}

if (action === "watch") {
  const journal = await FileJournal.open(`${values.wallet}/till`);
  for await (const taking of watchIncoming({ network, account: accountOf(bank, key.publicKey), journal })) {
    print(describe(taking));
  }
}

const wallet = await Wallet.open({ network, key, bank, journal: await FileJournal.open(`${values.wallet}/journal`) });
setTimeout(() => process.exit(1), 1000 * Number(values["timeout-s"] ?? 30));

const actions = {
  async pay() {
    const began = Date.now();
    const paid = await wallet.pay({ payee: values.to, amount: BigInt(values.amount), reference: values.reference });
    print({ ...describe(paid), elapsed_ms: Date.now() - began });
  },
  async cancel() {
    const fate = await wallet.cancel(id);
    print(describe(fate));
    process.exitCode = fate.verdict === "dead" ? 0 : 1;
  },
  reclaim: () => wallet.reclaim(),
  resume: () => wallet.resume(),
  restore: () => wallet.restore(),
  list: () => wallet.payments.map(describe).forEach(print),
  balance: async () => print({ spendable: await wallet.balance() }),
};
await actions[action]();
await wallet.close();
process.exit();
