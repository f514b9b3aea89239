// A wallet and a till that have only the founding file, on a closed network whose keys change.

import { equal, ok } from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, readFileSync, renameSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { Network, Till } from "@tallyline/sdk";
import { Devnet, eventually, inMemory, PATIENCE_MS, saleOf, TALLYLINE } from "./devnet.js";

test("they learn a validator's and a bank's new keys, and keep them", {
  timeout: 3 * PATIENCE_MS,
}, async (t) => {
  const devnet = await Devnet.start("--private", "--longest-deadline-s", "600");
  const stops: (() => unknown)[] = [() => devnet.stop()];
  t.after(async () => {
    for (const stop of stops.reverse()) await stop();
  });
  const founding = () => Network.fromToml(readFileSync(join(devnet.dir, "network.toml"), "utf8"));
  const run = (line: string) =>
    promisify(execFile)(TALLYLINE, `amendment ${line}`.split(" "), { cwd: devnet.dir });
  const change = async (role: string, index: number, proposal: string) => {
    await run(`${proposal} --out draft`);
    for (const signer of [0, 1, 2, 3, 4]) await run(`sign --config config/validator-${signer}.toml draft`);
    await run("publish --network network.toml draft");
    const [{ pid, http, argv }, keys] = [
      devnet.node(role, index),
      join(devnet.dir, `keys/${role}-${index}.key`),
    ];
    const status = () =>
      fetch(`${http}/ready`).then(
        ({ status }) => status,
        () => 0,
      );
    process.kill(pid, "SIGKILL");
    // It may hold its other port and its lock after it has stopped answering.
    await eventually("it has ended", async () => (await status()) === 0 && !existsSync(`/proc/${pid}`));
    renameSync(`${keys}.next`, keys);
    const child = spawn(TALLYLINE, argv.slice(1), { stdio: "ignore" });
    stops.push(() => child.kill() && once(child, "exit"));
    await eventually("it is back", async () => (await status()) === 200);
  };
  const [key, lines, takings] = [await devnet.customer(), [] as string[], [] as string[]];
  const [phone, shop] = [
    await devnet.wallet(key, { network: founding(), journal: inMemory(lines) }),
    await devnet.wallet(await devnet.customer(1n, 1), { bank: 1 }),
  ];
  const till = await Till.open({
    network: devnet.network,
    account: shop.account,
    wallet: shop,
    journal: inMemory(takings),
  });
  stops.push(() => till.close());
  const sell = async (reference: string) => {
    const { id } = await phone.payRequest((await till.request({ amount: 100n, reference })).uri);
    equal(saleOf(await till.outcome(reference)), id);
  };
  await sell("tea");
  await change("validator", 5, "new-key --config config/validator-5.toml");
  await devnet.pausing("validator", [0], () => sell("cake"));
  // The till's journal has the key of that receipt, so a copy of it needs no server.
  const [offline, requestSecret, warrant] = [founding(), await shop.requestSecret(), shop.warrant()];
  const copy = await Till.open({
    network: offline,
    account: shop.account,
    requestSecret,
    warrant,
    journal: inMemory([...takings]),
  });
  stops.push(() => copy.close());
  ok(offline.amendment("key-5-1"));
  await change(
    "bank",
    0,
    "propose --network network.toml --bank-key 0 --new-keys keys/bank-0.key.next --overlap-s 0",
  );
  const { uri } = await till.request({ amount: 100n, reference: "jam" });
  await devnet.pausing("archive", [0, 1, 2], () => phone.payRequest(uri));
  await sell("jam");
  await eventually(
    "only the three sales are spent",
    async () => (await phone.balance().catch(({ code }) => equal(code, "catching_up"))) === 700n,
  );

  await phone.close();
  const network = founding();
  await devnet.wallet(key, { network, journal: inMemory(lines) });
  ok(network.amendment("key-5-1") && network.amendment("bankkey-0-1"));
});
