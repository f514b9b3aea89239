// A wallet and a till that have only the founding file, on a closed network that removes nodes.

import { equal, ok } from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { accountOf, call, Network, Till } from "@tallyline/sdk";
import { aDayLater, Devnet, eventually, inMemory, PATIENCE_MS, TALLYLINE } from "./devnet.js";

async function remove({ dir }: Devnet, nodes: readonly { link_key: string }[]): Promise<void> {
  const run = (line: string) => promisify(execFile)(TALLYLINE, `amendment ${line}`.split(" "), { cwd: dir });
  for (const { link_key } of nodes) {
    await run(`propose --network network.toml --remove ${link_key} --out ${link_key}`);
    for (const signer of [0, 1, 2, 3, 4])
      await run(`sign --config config/validator-${signer}.toml ${link_key}`);
    await run(`publish --network network.toml ${link_key}`);
  }
}

test("short runs learn of a removal, and then show those nodes no pass, payment or receipt", {
  timeout: 3 * PATIENCE_MS,
}, async (t) => {
  const devnet = await Devnet.start("--private");
  t.after(() => devnet.stop());
  const founding = () => Network.fromToml(readFileSync(join(devnet.dir, "network.toml"), "utf8"));
  const { archives, delivery, gateways } = devnet.network;
  const removed = [archives, delivery, gateways].flatMap((nodes) => nodes.slice(0, 1));
  const fetched = t.mock.method(globalThis, "fetch").mock;
  const [payer, payee] = [await devnet.customer(), await devnet.customer(1n, 1)];
  const lines = { phone: [], shop: [], till: [] };
  let sales = 0;
  const shownInASale = async () => {
    fetched.resetCalls();
    const phone = await devnet.wallet(payer, { network: founding(), journal: inMemory(lines.phone) });
    const shop = await devnet.wallet(payee, { network: founding(), bank: 1, journal: inMemory(lines.shop) });
    const till = await Till.open({
      network: founding(),
      account: shop.account,
      wallet: shop,
      journal: inMemory(lines.till),
    });
    try {
      const reference = `sale-${sales++}`;
      await phone.payRequest((await till.request({ amount: 1n, reference })).uri);
      equal((await till.outcome(reference)).state, "paid");
    } finally {
      for (const each of [till, phone, shop]) await each.close();
    }
    return fetched.calls.filter(
      ({ arguments: [url, init] }) =>
        removed.some(({ http }) => String(url).startsWith(`${http}/`)) &&
        (new Headers(init?.headers).has("authorization") || init?.method === "POST"),
    ).length;
  };
  ok((await shownInASale()) > 0);
  const [toBank, withPass] =
    fetched.calls.find(
      ({ arguments: [url, init] }) =>
        String(url).startsWith(`${devnet.network.bank(0).http}/`) &&
        new Headers(init?.headers).get("authorization")?.includes("tlpass."),
    )?.arguments ?? [];
  ok(toBank);

  await remove(devnet, removed);
  const path = `/v1/accounts/${accountOf(0, payer.publicKey)}?fresh=false`;
  const atBank = () =>
    call<{ node_changes: number }>(devnet.node("bank", 0).http, path, { token: devnet.token(0) });
  await eventually("the phone's bank knows", async () => (await atBank()).node_changes >= removed.length);
  await aDayLater(t, async () => {
    const network = founding();
    const phone = await devnet.wallet(payer, { network, journal: inMemory(lines.phone) });
    await phone.connect();
    await eventually("its checkup tells the phone", () =>
      removed.every(({ http }) => network.hasRemoved(http)),
    );
    await phone.close();
  });
  // Closing does not wait long for the answer, which a busy machine can miss.
  for (let tries = 1; (await shownInASale()) > 0; tries++) ok(tries < 5, "they have not learned of it");
  for (const _ of [1, 2, 3]) equal(await shownInASale(), 0);

  // The sales have shown only that the shop's bank knows.
  await eventually("the payer's bank knows of the removal", async () => {
    const answer = await fetch(toBank, { headers: withPass?.headers });
    await answer.arrayBuffer();
    return answer.status === 401;
  });
  // New devices know nothing of the removal until they get their passes.
  for (const journal of Object.values(lines)) journal.length = 0;
  await shownInASale();
  for (const {
    arguments: [url, init],
  } of fetched.calls)
    if (removed.some(({ http }) => String(url).startsWith(`${http}/`)))
      ok(!new Headers(init?.headers).has("authorization"), `${url} is shown a pass`);
});

test("an open wallet and till go by a majority of the archives that are listed now", {
  timeout: 3 * PATIENCE_MS,
}, async (t) => {
  const devnet = await Devnet.start();
  const network = Network.fromToml(readFileSync(join(devnet.dir, "network.toml"), "utf8"));
  const phone = await devnet.wallet(await devnet.customer(), { network });
  const shop = await devnet.wallet(await devnet.customer(1n, 1), { bank: 1 });
  const till = await Till.open({
    network: devnet.network,
    account: shop.account,
    wallet: shop,
    journal: inMemory([]),
  });
  t.after(() => till.close().finally(() => devnet.stop()));
  await remove(devnet, network.archives.slice(0, 2));
  for (const index of [0, 1]) process.kill(devnet.node("archive", index).pid, "SIGKILL");

  await till.request({ amount: 1n, reference: "tea", expiresInMs: 6000 });
  equal((await till.outcome("tea", { signal: AbortSignal.timeout(PATIENCE_MS) })).state, "expired");
  const { id } = await phone.payRequest((await till.request({ amount: 1n, reference: "cake" })).uri);
  equal((await till.outcome("cake")).state, "paid");
  await eventually("most archives answer the wallet", async () => (await phone.returned(id)) === 0n);
});
