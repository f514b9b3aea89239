// Opens the sample's journals with today's SDK. It runs in the folder of a devnet that has been upgraded.

import { deepEqual, equal, notEqual, ok, rejects } from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { Till, verifyProof } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";
import { facts, inMemory, network, open } from "./sdk-sample.mjs";

const { sdk, accounts, split, bill } = facts;
const linesOf = (path = "") => readFileSync(`wallets/${path}.journal`, "utf8").trimEnd().split("\n");
const [payerLines, tillLines] = [linesOf("sdk-payer/wallet"), linesOf("sdk-shop/till")];

const receipt = verifyProof(network, readFileSync("bill.receipt"));
equal(receipt.verdict === "confirmed" && receipt.id, bill.id);

// From its key alone, from each old backup, and from its own journal, no wallet pays anything again.
const oldBill = { payee: accounts.bob, amount: 40n, reference: "sdk bill" };
for (const lines of [...payerLines.map((_, length) => payerLines.slice(0, length)), undefined]) {
  const wallet = await open("sdk-payer", lines);
  deepEqual([(await wallet.payRequest(sdk.sold)).id, (await wallet.pay(oldBill)).id], [sdk.sale, sdk.bill]);
  equal(await wallet.balance(), 10_000n - 40n - 250n + 50n);
  await wallet.close();
}
for (const lines of [[], undefined]) {
  const wallet = await open("sdk-shop", lines);
  equal((await wallet.refund(sdk.sale, { amount: 50n, number: 1 })).id, sdk.refund);
  await rejects(wallet.refund(sdk.sale, { amount: 201n }), { code: "too_much" });
  equal(await wallet.balance(), 10_000n + 250n - 50n);
  await wallet.close();
}

const splits = await open("splits", []);
await rejects(splits.pay({ payee: accounts.bob, amount: 300n, reference: "phone" }), {
  code: "held_back",
  message: new RegExp(split[0].id),
});
await splits.close();

// The second time, the journals have lines of both formats.
const paid = new Set();
for (const _ of [1, 2]) {
  const [payer, shop] = [await open("sdk-payer"), await open("sdk-shop")];
  const options = { network, account: shop.account, wallet: shop };
  const till = await Till.open({
    ...options,
    journal: await FileJournal.open("wallets/sdk-shop/till.journal"),
    from: sdk.mark,
  });
  await rejects(payer.fate(sdk.unsent), { code: "dead" });
  const again = await payer.pay({ payee: accounts.bob, amount: 9n, reference: "sdk unsent" });
  notEqual(again.id, sdk.unsent);
  deepEqual(await till.outcome("sold"), {
    state: "paid",
    payments: [{ id: sdk.sale, returned: 50n }],
    returned: 50n,
  });
  equal((await till.request({ amount: 60n, reference: "open" })).uri, sdk.open);
  const { id } = await payer.payRequest(sdk.open);
  deepEqual(await till.outcome("open"), { state: "paid", payments: [{ id, returned: 0n }], returned: 0n });
  const taking = await till.next();
  deepEqual([taking.id, taking.number, taking.disposition], [id, 1, "paid"]);
  paid.add(id).add(again.id);

  // This backup was made before the sale.
  const restored = await Till.open({ ...options, journal: inMemory(tillLines.slice(0, 3)) });
  deepEqual(await restored.outcome("sold"), {
    state: "paid",
    payments: [{ id: sdk.sale, returned: 50n }],
    returned: 50n,
  });

  // This one has a request that was open, and whose time has run out since.
  const json = JSON.stringify({
    request: { reference: "brief.aaaaaaaaaaaaa", amount: "1", expiresAt: Date.now() * 1000 },
  });
  const checksum = createHash("sha256")
    .update(`${tillLines[0]?.slice(0, 16)}${json}`)
    .digest("hex")
    .slice(0, 16);
  const lapsed = await Till.open({
    ...options,
    journal: inMemory([...tillLines.slice(0, 1), `${checksum} ${json}`]),
  });
  equal((await lapsed.outcome("brief")).state, "expired");
  for (const it of [lapsed, restored, till, payer, shop]) await it.close();
}
equal(paid.size, 2);
const [paidSince] = paid;

// A till that has lost its journal finds which orders were paid. Bob's "expired" had a late payment, which went back.
for (const [name, reference, amount, id] of /** @type {const} */ ([
  ["sdk-shop", "sold", 250n, sdk.sale],
  ["sdk-shop", "open", 60n, paidSince],
  ["bob", "expired", 500n, undefined],
])) {
  const wallet = await open(name, []);
  const till = await Till.open({ network, account: wallet.account, wallet, journal: inMemory([]) });
  await till.request({ amount, reference, expiresInMs: 1 });
  const outcome = await till.outcome(reference);
  equal(outcome.state === "paid" ? outcome.payments[0]?.id : undefined, id);
  for (const it of [till, wallet]) await it.close();
}

// Another till asks anew for the order that has been paid since the upgrade. The first till takes no second sale.
{
  const [payer, shop] = [await open("sdk-payer"), await open("sdk-shop")];
  const options = { network, account: shop.account };
  const other = await Till.open({ ...options, wallet: shop, journal: inMemory([]) });
  const { uri } = await other.request({ amount: 60n, reference: "open" });
  await other.close();
  const { id } = await payer.payRequest(uri);
  const journal = await FileJournal.open("wallets/sdk-shop/till.journal");
  const till = await Till.open({ ...options, wallet: shop, journal, from: sdk.mark });
  const takings = [await till.next(), await till.next()];
  deepEqual(
    takings.map((it) => [it.id, it.disposition]),
    [
      [paidSince, "paid"],
      [id, "duplicate"],
    ],
  );
  for (const it of [till, payer, shop]) await it.close();
}

ok(payerLines.every((line, at) => line === linesOf("sdk-payer/wallet")[at]));
