// What one till costs the archives when servers are late. Tens of thousands do the same at once. Time is the test's own.

import { deepEqual, equal, ok } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { parseRequest } from "@tallyline/sdk";
import { call } from "../src/client/http.js";
import { Nodes } from "../src/client/nodes.js";
import { Passes } from "../src/client/passes.js";
import { pause, Scope, until } from "../src/client/time.js";
import type { Page } from "../src/protocol/parcel.js";
import { Inquiry } from "../src/till/findings.js";
import { Streams } from "../src/till/streams.js";
import { ACCOUNT } from "./device.js";
import { frame } from "./liar.js";
import { cases, withArchives } from "./vectors.js";

const given = cases("expiries.jsonl").find(({ expect }) => expect.expired);
const network = withArchives(given.archives);
const ARCHIVES = ["http://archive-x", "http://archive-y", "http://archive-z"];
const DELIVERY = ["http://node-a", "http://node-b"];

type Server = (signal: AbortSignal) => Promise<Response>;

const hangs: Server = (signal) => until(new Promise(() => {}), signal);
const waits: Server = async () =>
  Response.json({ code: "not_ready", waits_for: "archives", retry: true }, { status: 503 });

/** A stream that has this page every second. */
const streams =
  (page: Partial<Page> = {}): Server =>
  async (signal) => {
    const pages = new ReadableStream({
      start: async (stream) => {
        for (; !signal.aborted; await pause(1000, signal)) stream.enqueue(frame(page));
        stream.error(signal.reason);
      },
    });
    return new Response(pages);
  };

/** A till's passes and signal, among these servers. `run` lets seconds pass, and returns the archives that were called meanwhile. */
function world(t: TestContext, node: Server, archive: Server) {
  let nowMs = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => nowMs);
  t.mock.method(Math, "random", () => 0.5);
  const [called, atNodes] = [[] as string[], [] as string[]];
  t.mock.method(globalThis, "fetch", (url: string, { signal }: { signal: AbortSignal }) => {
    const { origin } = new URL(url);
    (DELIVERY.includes(origin) ? atNodes : called).push(origin);
    return (DELIVERY.includes(origin) ? node : archive)(signal);
  });
  const [nodes, nothing] = [new Nodes(network, { archives: ARCHIVES, delivery: DELIVERY }), () => undefined];
  const options = { network, account: ACCOUNT, nodes };
  const passes = new Passes({ ...options, applicant: nothing, save: nothing, saveAmendments: nothing });
  const { signal, end } = new Scope().showing(passes);
  t.after(end);
  t.after(() => passes.close());
  const run = async (seconds: number) => {
    for (const endMs = nowMs + 1000 * seconds; nowMs < endMs; t.mock.timers.tick(250)) {
      await nextTurn();
      nowMs += 250;
    }
    return called.splice(0);
  };
  const follow = () => new Streams({ ...options, has: () => false, take: async () => {} }).start(signal);
  const inquire = () => {
    const till = { ...options, isAbreast: () => true, isWanted: () => true, onFound: async () => {} };
    const inquiry = new Inquiry(till, parseRequest(network, given.uri));
    void inquiry.proveExpiry(signal, nothing);
    return inquiry;
  };
  return { signal, run, follow, inquire, atNodes };
}

test("an archive that does not answer gets a few calls, and then under one a minute, however many wait", async (t) => {
  const { signal, run } = world(t, hangs, hangs);
  for (let caller = 0; caller < 20; caller++)
    void (async () => {
      while (!signal.aborted)
        await call(ARCHIVES[0] as string, "/v1/status", { signal, withinMs: 1000 }).catch(() => {});
    })();
  deepEqual([(await run(15)).length, (await run(300)).length], [8, 4]);
});

test("a till reads every archive at its start, and then one each minute in turn", async (t) => {
  const { run, follow } = world(t, streams(), streams());
  follow();
  deepEqual((await run(1)).sort(), ARCHIVES);
  const turns = [await run(60), await run(60), await run(60)];
  deepEqual([turns.map((it) => it.length), turns.flat().sort()], [[1, 1, 1], ARCHIVES]);
});

test("nodes that keep telling of gaps get ever fewer readings of the archives", async (t) => {
  const { run, follow } = world(t, streams({ gap: true }), streams());
  follow();
  await run(120);
  const later = (await run(360)).length;
  ok(later >= 6 && later <= 15, `${later} readings`);
});

test("nodes that wait for the archives keep their till until its own moment", async (t) => {
  const { run, follow } = world(t, waits, streams({ more: false }));
  follow();
  deepEqual([(await run(30)).length, (await run(30)).length >= 3], [3, true]);
});

test("archives that hang are waited for while the nodes hang too", async (t) => {
  const { run, follow, atNodes } = world(t, hangs, hangs);
  follow();
  deepEqual([(await run(15)).length, (await run(300)).length], [3, 12]);
  ok(atNodes.length < 100, `${atNodes.length} streams were asked of the nodes`);
});

test("an expiry stays with both nodes until the till's turn, unless somebody asks why", async (t) => {
  for (const node of [hangs, waits]) {
    await t.test(node.name, async (t) => {
      const { run, inquire, atNodes } = world(t, node, hangs);
      // The turn is drawn once for the program, so an inquiry that meets it is left for one that begins just after.
      inquire();
      for (let seconds = 0; (await run(1)).length === 0; ) ok(++seconds < 125);
      await run(1);
      atNodes.length = 0;
      const inquiry = inquire();
      equal((await run(5)).length, 0);
      deepEqual([...new Set(atNodes)].sort(), DELIVERY);
      inquiry.hurry();
      deepEqual((await run(1)).sort(), ARCHIVES);
    });
  }
});
