// The TypeScript SDK behind the same commands and output as `tallyline`'s wallet, so that the same stories and checks
// serve both. It uses only what the SDK's README lists.

import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { Died, Network, SecretKey, Till, Wallet, accountOf, watchIncoming } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";

const names = ["network", "wallet", "to", "amount", "reference", "request", "receipt"];
names.push("abort-s", "timeout-s", "within-s", "expires-in-s", "expires-at", "payment", "number");
const flags = { json: { type: "boolean" }, wait: { type: "boolean" } };
const options = { ...flags, ...Object.fromEntries(names.map((name) => [name, { type: "string" }])) };
const { values, positionals } = parseArgs({ options, allowPositionals: true });
const [action, id] = positionals[0] === "wallet" ? positionals.slice(1) : positionals;

const network = Network.fromToml(readFileSync(values.network, "utf8"));

const print = (line) => console.log(JSON.stringify(line, (_, v) => (typeof v === "bigint" ? Number(v) : v)));

function describe({ id, payment: { terms }, state, verdict }) {
  const { payer, payee, offset, amount, issuedAt } = terms;
  const reference = Buffer.from(terms.reference).toString("hex");
  return { id, payer, payee, offset, amount, issued_at: issuedAt, reference, state: state ?? verdict };
}

async function request(till) {
  const [expiresAt, expiresInMs] = [BigInt(values["expires-at"]), 1000 * Number(values["expires-in-s"])];
  const order = { amount: BigInt(values.amount), reference: values.reference, expiresAt, expiresInMs };
  const uri = new URL((await till.request(order)).uri);
  const { state, payments = [] } = values.wait ? await till.outcome(values.reference) : { state: "open" };
  print({ uri: uri.href, payee: uri.pathname, reference: uri.searchParams.get("reference"), expires_at: expiresAt, state, payments: payments.map(({ id, returned }) => ({ id, returned: returned === null ? null : Number(returned) })) });
  await till.close();
  process.exit(state === "expired" ? 1 : 0);
}

if (existsSync(`${values.wallet}/terminal.json`)) {
  const terminal = JSON.parse(readFileSync(`${values.wallet}/terminal.json`, "utf8"));
  await request(await Till.open({ network, ...terminal, journal: await FileJournal.open(`${values.wallet}/journal`) }));
}

const keyFile = readFileSync(`${values.wallet}/key.toml`, "utf8");
const [bank, key] = [Number(keyFile.match(/bank = (\d+)/)[1]), new SecretKey(keyFile.match(/secret = "(\w+)"/)[1])];

if (action === "watch") {
  const till = { network, account: accountOf(bank, key.publicKey) };
  if (network.isClosed) {
    const owner = await Wallet.open({ network, key, bank, journal: await FileJournal.open(`${values.wallet}/owner`) });
    Object.assign(till, { requestSecret: await owner.requestSecret(), warrant: owner.warrant() });
    await owner.close();
  }
  for await (const taking of watchIncoming({ ...till, journal: await FileJournal.open(`${values.wallet}/till`) })) {
    print(describe(taking));
  }
}

const wallet = await Wallet.open({ network, key, bank, journal: await FileJournal.open(`${values.wallet}/journal`) });
setTimeout(() => process.exit(1), 1000 * Number(values["timeout-s"] ?? (values.wait || action === "serve" ? 3600 : 30)));

const openTill = async () =>
  Till.open({ network, account: wallet.account, wallet, journal: await FileJournal.open(`${values.wallet}/till`) });

const actions = {
  request: async () => request(await openTill()),
  serve: () => openTill().then(() => new Promise(() => {})),
  async refund() {
    const part = { amount: BigInt(values.amount), number: Number(values.number) };
    print(describe(await wallet.refund(values.payment, part)));
  },
  async pay() {
    const began = Date.now();
    const withinMs = values["within-s"] && 1000 * Number(values["within-s"]);
    const signal = values["abort-s"] && AbortSignal.timeout(1000 * Number(values["abort-s"]));
    try {
      const paid = await (values.request
        ? wallet.payRequest(values.request)
        : wallet.pay({ payee: values.to, amount: BigInt(values.amount), reference: values.reference, withinMs }, { signal }));
      print({ ...describe(paid), elapsed_ms: Date.now() - began });
      if (values.receipt) writeFileSync(values.receipt, paid.proof);
    } catch (error) {
      if (error instanceof Died && values.receipt) writeFileSync(values.receipt, error.proof);
      console.error(`${error.code}: ${error.message}`);
      process.exitCode = 1;
    }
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
