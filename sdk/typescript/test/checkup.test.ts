// What a till asks by its timers.

import { deepEqual, equal } from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { Network } from "@tallyline/sdk";
import { Nodes } from "../src/client/nodes.js";
import { Passes } from "../src/client/passes.js";
import { Checkup } from "../src/till/checkup.js";
import { ACCOUNT } from "./device.js";
import { read, withArchives } from "./vectors.js";

test("the archives are asked for amendments only once the bank has not answered for a minute", async (t) => {
  const [network, asked] = [withArchives(["9".repeat(64)]), [] as string[]];
  let nowMs = 0;
  t.mock.method(performance, "now", () => nowMs);
  t.mock.method(globalThis, "fetch", async (url: string) => Response.json(asked.push(url) && []));
  const nothing = () => undefined;
  const passes = new Passes({
    network,
    account: ACCOUNT,
    nodes: new Nodes(network, {}),
    applicant: nothing,
    save: nothing,
    saveAmendments: nothing,
  });
  const asksAt = async (ms: number) => {
    nowMs = ms;
    passes.vet(network.archives[0]?.http ?? "", false);
    await nextTurn();
    return asked.some((url) => url.includes("/v1/amendments"));
  };
  nowMs = 60_000;
  equal(passes.compareNodeChanges(0), true);
  deepEqual([await asksAt(120_000), await asksAt(130_000)], [false, true]);
  await passes.close();
});

test("a sale waits for a bank whose last answer was that the account is frozen", async (t) => {
  let code = "account_frozen";
  t.mock.method(globalThis, "fetch", async () =>
    Response.json(
      { code, retry: false },
      { status: 403, headers: { "content-type": "application/problem+json" } },
    ),
  );
  const nothing = () => {};
  const network = Network.fromToml(
    read("network.toml").replaceAll("[[banks]]", '[[banks]]\nhttp = "http://bank.invalid"'),
  );
  const checkup = new Checkup(network, ACCOUNT, new AbortController().signal, nothing, nothing);
  await checkup.ask();
  code = "account_closed";
  equal(await checkup.isClosed(), true);
});
