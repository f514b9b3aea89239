// Asking for amendments, in virtual time.

import { equal } from "node:assert/strict";
import { test } from "node:test";
import { accountOf, fetchAmendments, type Network } from "@tallyline/sdk";
import { isStranded } from "../src/client/amendments.js";

test("an archive has as long for its amendments as for any other answer", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(globalThis, "fetch", async (_: string, { signal }: RequestInit) => {
    t.mock.timers.tick(2900);
    signal?.throwIfAborted();
    return Response.json({});
  });
  const network = { archives: [{ http: "http://slow" }], amend: () => true } as unknown as Network;
  equal(await fetchAmendments(network, [0]), true);
});

test("an archive that waits for another has still answered", async (t) => {
  t.mock.method(globalThis, "fetch", async () =>
    Response.json({ code: "catching_up", retry: true }, { status: 503 }),
  );
  const network = { archives: [{ http: "http://restarted" }] } as unknown as Network;
  equal(await fetchAmendments(network, [0]), true);
});

test("a stale archive that answers first does not hide a later suspension", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let wake = () => {};
  const amended = new Promise<void>((resolve) => {
    wake = resolve;
  });
  t.mock.method(globalThis, "fetch", async (url: string, { signal }: RequestInit) => {
    if (url.startsWith("http://stale")) return Response.json(2);
    await amended;
    t.mock.timers.tick(300);
    signal?.throwIfAborted();
    return Response.json(3);
  });
  let version = 1;
  const amend = (newer: number) => {
    version = Math.max(version, newer);
    wake();
  };
  const network = {
    archives: [{ http: "http://stale" }, { http: "http://far" }],
    amend,
  } as unknown as Network;
  await fetchAmendments(network, [0], undefined, () => version === 2);
  equal(version, 3);
});

test("a payment is stranded only by a suspension, with few votes, and on the word of an archive that does not lag", async (t) => {
  const [key, signature] = ["11".repeat(32), "00".repeat(64)];
  const terms = {
    ...{
      network: "00".repeat(4),
      payer: accountOf(0, key),
      payee: accountOf(1, key),
      reference: new Uint8Array(),
    },
    ...{ offset: 0n, amount: 1n, floor: 0n, issuedAt: 0n, allowance: { limit: 1n, signature } },
  };
  const statuses: Record<string, unknown> = {
    fresh: { state: "pending", votes: 1, min: 1001 },
    lagging: { state: "pending", votes: 0, min: 1000 },
    stamped: { state: "pending", votes: 2, min: 0 },
  };
  t.mock.method(globalThis, "fetch", async (url: string) => {
    const status = statuses[new URL(url).host];
    return status ? Response.json(status) : Promise.reject(new Error("refused"));
  });
  const ask = (hosts: string[], code = "suspended") => {
    const network = { quorum: { validators: 6, size: 5 }, amend: () => {}, refusal: () => ({ code }) };
    return isStranded(
      network as never,
      hosts.map((it) => `http://${it}`),
      { terms, signature } as never,
      1,
    );
  };
  equal(await ask(["fresh", "lagging", "down"]), true);
  equal(await ask(["fresh"], "unknown_bank"), false);
  for (const hosts of [[], ["down"], ["lagging"], ["fresh", "stamped"]]) equal(await ask(hosts), false);
});
