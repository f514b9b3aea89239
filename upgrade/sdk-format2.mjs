// Opens the journals of format 2 with today's SDK. It runs in the sample's folder.

import { deepEqual, equal, rejects } from "node:assert/strict";
import { Till } from "@tallyline/sdk";
import { FileJournal } from "@tallyline/sdk/node";
import { facts, network, open } from "./sdk-sample.mjs";

const { sdk, accounts } = facts;

// The second time, the journals have lines of both releases.
for (const _ of [1, 2]) {
  const [payer, shop] = [await open("sdk-payer"), await open("sdk-shop")];
  const journal = await FileJournal.open("wallets/sdk-shop/till.journal");
  const till = await Till.open({ network, account: shop.account, wallet: shop, journal, from: sdk.mark });

  equal((await payer.payRequest(sdk.sold)).id, sdk.sale);
  equal((await payer.pay({ payee: accounts.bob, amount: 40n, reference: "sdk bill" })).id, sdk.bill);
  await payer.pay({ payee: accounts.bob, amount: 9n, reference: "sdk unsent" });
  equal((await shop.refund(sdk.sale, { amount: 50n, number: 1 })).id, sdk.refund);
  await rejects(shop.refund(sdk.sale, { amount: 201n }), { code: "too_much" });
  deepEqual(await till.outcome("sold"), {
    state: "paid",
    payments: [{ id: sdk.sale, returned: 50n }],
    returned: 50n,
  });

  equal((await till.request({ amount: 60n, reference: "open" })).uri, sdk.open);
  const { id } = await payer.payRequest(sdk.open);
  const taking = await till.next();
  deepEqual([taking.id, taking.number, taking.disposition], [id, 1, "paid"]);
  equal(await payer.balance(), 10_000n - 40n - 250n + 50n - 9n - 60n);
  for (const it of [till, payer, shop]) await it.close();
}
