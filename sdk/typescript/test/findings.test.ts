// What a till makes of the archives' answers about a request whose time is up.

import { deepEqual, equal } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { base64, hex } from "@scure/base";
import { parseRequest } from "@tallyline/sdk";
import { search } from "../src/client/search.js";
import { Inquiry } from "../src/till/findings.js";
import { liar, says } from "./liar.js";
import { cases, withArchives } from "./vectors.js";

const given = cases("expiries.jsonl").find(
  ({ expect }) => expect.expired && expect.each.every((it: string) => it === "ok"),
);
const network = withArchives(given.archives);
const [FIRST, SECOND] = given.statements.map((it: string) => ({
  state: "expired",
  statement: base64.encode(hex.decode(it)),
}));
const NOTHING = { payments: [], next: null };
const TILL = { network, isAbreast: () => true, isWanted: () => true, onFound: async () => {} };
const open = (waits_for: string) => ({ state: "open", waits_for });

/** What comes of archives that give these answers: `expired`, or else what holds the request up once each has been heard. */
async function judge(t: TestContext, answers: object[], list: object = NOTHING): Promise<string | undefined> {
  const archives = await Promise.all(
    answers.map((answer) =>
      liar(t, (response) => says(200, response.req.url?.startsWith("/v1/expiry") ? answer : list)(response)),
    ),
  );
  const inquiry = new Inquiry(
    { ...TILL, nodes: { archives, delivery: [] } },
    parseRequest(network, given.uri),
  );
  let heard = 0;
  const stop = new AbortController();
  const isProved = await inquiry.proveExpiry(stop.signal, () => ++heard > 2 * answers.length && stop.abort());
  return isProved ? "expired" : inquiry.holdup?.for;
}

test("a request expires only on the statements of a majority of the archives", async (t) => {
  equal(await judge(t, [FIRST, SECOND, open("payment")]), "expired");
  equal(await judge(t, [FIRST, FIRST, FIRST]), "archives");
  equal(await judge(t, [FIRST, { state: "expired", statement: "AAAA" }, open("catching_up")]), "archives");
});

test("a statement does not count until its archive has shown the order's other payments", async (t) => {
  equal(await judge(t, [FIRST, SECOND], {}), "archives");
});

test("a brief statement needs no search", async (t) => {
  const [, brief] = cases("expiries.jsonl").find(({ name }) => name === "a brief statement").statements;
  const statement = base64.encode(hex.decode(brief));
  const archives = [
    await liar(t, says(200, { state: "expired", statement })),
    await liar(t, (response) =>
      says(200, response.req.url?.startsWith("/v1/expiry") ? FIRST : NOTHING)(response),
    ),
  ];
  const till = { ...TILL, nodes: { archives, delivery: [] } };
  const signal = AbortSignal.timeout(20_000);
  equal(await new Inquiry(till, parseRequest(network, given.uri)).proveExpiry(signal, () => {}), true);
});

test("a request that a pending payment or a lack of validators holds back says so", async (t) => {
  deepEqual(
    [await judge(t, [open("payment")]), await judge(t, [open("validators")])],
    ["payment", "validators"],
  );
});

test("an archive that takes too long over an answer is given longer", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let asked = 0;
  t.mock.method(globalThis, "fetch", async (_: string, { signal }: RequestInit) => {
    asked++;
    t.mock.timers.tick(15_000);
    signal?.throwIfAborted();
    return Response.json(NOTHING);
  });
  await search(
    network,
    "http://slow",
    { query: {}, isWanted: () => true, onFound: () => {} },
    new AbortController().signal,
  );
  equal(asked, 2);
});

test("a delivery node's statements count for their signers, only if they are brief and the till is abreast", async (t) => {
  const [, brief] = cases("expiries.jsonl").find(({ name }) => name === "a brief statement").statements;
  const second = base64.encode(hex.decode(brief));
  const outcome = async (statements: string[], answer: object, isAbreast = true) => {
    const isExpiry = (url = "") => url.startsWith("/v1/expiry");
    const archives = [await liar(t, (it) => says(200, isExpiry(it.req.url) ? answer : NOTHING)(it))];
    const nodes = { archives, delivery: [await liar(t, says(200, { statements }))] };
    const [till, stop] = [{ ...TILL, nodes, isAbreast: () => isAbreast }, new AbortController()];
    return new Inquiry(till, parseRequest(network, given.uri)).proveExpiry(stop.signal, () => stop.abort());
  };
  equal(await outcome([second], FIRST), true);
  equal(await outcome([second], FIRST, false), false);
  equal(await outcome([second, second], open("payment")), false);
  equal(await outcome([SECOND.statement], FIRST), false);
  equal(await outcome(["AAAA"], FIRST), false);
});
