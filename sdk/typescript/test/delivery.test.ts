// A till among delivery nodes that stall, die, hide and lie.

import { deepEqual, ok, rejects } from "node:assert/strict";
import { after, before, describe, type TestContext, test } from "node:test";
import { Till, type TillOptions, type Wallet } from "@tallyline/sdk";
import { frames } from "../src/client/http.js";
import { decode } from "../src/protocol/codec.js";
import { Page } from "../src/protocol/parcel.js";
import { Roles, type Source } from "../src/till/roles.js";
import { Devnet, eventually, inMemory, PATIENCE_MS, promisedMs, stranger } from "./devnet.js";
import { frame, liar, says } from "./liar.js";

/** Less than a till takes to give up a silent stream, or to visit the archives, so only the other source can bring a payment. */
const PATIENT_MS = 10_000;

type Change = (page: Page) => Partial<Page>;

const hide: Change = ({ cursor }) => ({ cursor });
const LIES: Record<string, Change> = {
  hides: hide,
  forges: (page) => ({
    ...page,
    parcels: page.parcels.map((it) => ({
      ...it,
      certificates: it.certificates.map((byte, at, all) => (at === all.length - 9 ? ~byte : byte)),
    })),
  }),
  invents: ({ cursor }) => ({ cursor, ids: ["7".repeat(64)] }),
  repeats: ({ parcels, ids }) => ({
    parcels: [...parcels, ...parcels],
    ids: [...ids, ...ids],
    cursor: "1-ffffffff",
  }),
};

describe("a till among delivery nodes", { timeout: 5 * PATIENCE_MS }, () => {
  let devnet: Devnet;
  let wallet: Wallet;
  before(async () => {
    devnet = await Devnet.start();
    wallet = await devnet.wallet(await devnet.customer());
  });
  after(() => devnet.stop());

  /** Stands before a real server, and changes the pages of its streams. */
  async function front(t: TestContext, behind: string) {
    const seen = {
      url: "",
      paths: [] as string[],
      pages: 0,
      change: ((page) => page) as Change,
      sendOn() {},
    };
    seen.url = await liar(t, async (response, body) => {
      const { url = "", method } = response.req;
      seen.paths.push(url);
      if (method === "POST") {
        const answer = await fetch(behind + url, { method, body: Buffer.from(body, "latin1") });
        return says(answer.status, new Uint8Array(await answer.arrayBuffer()))(response);
      }
      const closed = new AbortController();
      response.on("close", () => closed.abort());
      seen.sendOn = () => {
        response.write(frame({ cursor: "", more: true }), () => closed.abort());
      };
      try {
        for await (const page of frames(behind, url, closed.signal))
          response.write(frame(seen.change(decode(Page, page))), () => seen.pages++);
      } catch {
        response.end();
      }
    });
    return seen;
  }

  const fronts = (t: TestContext, servers: readonly { http: string }[]) =>
    Promise.all(servers.map(({ http }) => front(t, http)));

  /** A till whose every source has answered. With `isBlind` its archives show nothing, so only a node can bring a payment. */
  async function open(t: TestContext, isBlind: boolean, options: Partial<TillOptions> = {}) {
    const { network } = devnet;
    const [nodes, archives, account] = [
      await fronts(t, network.delivery),
      await fronts(t, network.archives),
      stranger(),
    ];
    if (isBlind) for (const archive of archives) archive.change = hide;
    const urls = { delivery: nodes.map(({ url }) => url), archives: archives.map(({ url }) => url) };
    const till = await Till.open({ network, account, journal: inMemory(), ...urls, ...options });
    t.after(() => till.close());
    await eventually("each has answered", () => [...nodes, ...archives].every(({ pages }) => pages > 0));
    /** Pays a few times. Each payment must come once, and within so long of its payer's receipt. */
    const sell = async (withinMs: number) => {
      for (let round = 0; round < 3; round++) {
        const paid = await Promise.all([1n, 2n].map((amount) => wallet.pay({ payee: account, amount })));
        const signal = AbortSignal.timeout(withinMs);
        const taken = [await till.next({ signal }), await till.next({ signal })];
        deepEqual(new Set(taken.map(({ id }) => id)), new Set(paid.map(({ id }) => id)));
      }
      await rejects(till.next({ signal: AbortSignal.timeout(500) }), { name: "TimeoutError" });
    };
    return { nodes, archives, sell, till, account };
  }

  test("takes proofs from one node, and asks no archive about any payment's state", async (t) => {
    const { nodes, archives, sell } = await open(t, false);
    deepEqual(nodes.map(({ paths }) => paths[0]?.includes("ids=true")).sort(), [false, true]);
    for (let turn = 0; turn < 3; turn++) await sell(PATIENCE_MS);
    const asked = archives.flatMap(({ paths }) => paths);
    ok(!asked.some((path) => path.includes("ids=false") || path.startsWith("/v1/payments")), String(asked));
  });

  test("hands in a payer's receipt at once, though an earlier payment waits for archives that are behind", async (t) => {
    const { nodes, archives, sell, till, account } = await open(t, false);
    for (const archive of archives) archive.change = ({ cursor }) => ({ cursor, more: true });
    await sell(PATIENCE_MS);
    for (const node of nodes) node.change = hide;
    await till.accept((await wallet.pay({ payee: account, amount: 3n })).proof);
    await eventually("each is offered it", () =>
      archives.every(({ paths }) => paths.includes("/v1/receipts")),
    );
  });

  for (const [name, change] of Object.entries(LIES))
    test(`loses under a second to a node that ${name}`, async (t) => {
      for (const role of ["ids=false", "ids=true"]) {
        const { nodes, sell } = await open(t, true);
        for (const node of nodes) if (node.paths[0]?.includes(role)) node.change = change;
        await sell(promisedMs(1000, PATIENT_MS));
      }
    });

  test("loses under a second to a node that is paused", async (t) => {
    for (const role of ["ids=false", "ids=true"]) {
      const { nodes, sell } = await open(t, true);
      await devnet.pausing("delivery", [nodes.findIndex(({ paths }) => paths[0]?.includes(role))], () =>
        sell(promisedMs(1000, PATIENT_MS)),
      );
    }
  });

  test("does not pause when its second node ends a stream that has more", async (t) => {
    const { nodes, sell } = await open(t, true);
    const [second] = nodes.filter(({ paths }) => paths[0]?.includes("ids=true"));
    // Only a stream that has lasted a second is resumed.
    for (let turn = 0; turn < 3; turn++) await sell(PATIENT_MS);
    ok(second);
    const streams = () => second.paths.filter((path) => path.includes("ids=")).length;
    const before = streams();
    // A pause would now outlast the test's patience.
    t.mock.method(Math, "random", () => PATIENCE_MS / 2000);
    second.sendOn();
    await eventually("it has asked again", () => streams() > before);
  });

  test("has its second node send what the first is late with", async (t) => {
    const [{ network }, account] = [devnet, stranger()];
    const count = async (node: number, name: string) => {
      const metrics = await (await fetch(`${network.delivery[node]?.http}/metrics`)).text();
      return Number(new RegExp(`^tallyline_delivery_${name}_total (\\d+)`, "m").exec(metrics)?.[1]);
    };
    const atBoth = async (name: string) => (await count(0, name)) + (await count(1, name));
    const opened = await atBoth("streams_opened");
    const till = await Till.open({ network, account, journal: inMemory() });
    t.after(() => till.close());
    await eventually("it has two streams", async () => (await atBoth("streams_opened")) >= opened + 2);
    for (const node of [0, 1])
      await devnet.pausing("delivery", [node], async () => {
        const { id } = await wallet.pay({ payee: account, amount: 1n });
        deepEqual((await till.next()).id, id);
      });
    ok((await atBoth("receipts_hedged")) > 0);
  });

  test("goes on with the other node when one dies, and with the archives when both have", async (t) => {
    const [blind, usual] = [await open(t, true), await open(t, false)];
    process.kill(devnet.node("delivery", 0).pid, "SIGKILL");
    await blind.sell(promisedMs(1000, PATIENT_MS));
    process.kill(devnet.node("delivery", 1).pid, "SIGKILL");
    // The archives sync their disks first. The minute's visit would take far longer than this.
    await usual.sell(PATIENT_MS);
  });
});

test("the archives check the last node until a second is back", () => {
  const roles = new Roles(["a", "b", "c"], ["archive"]);
  const [sound, lane] = roles.lanes as [Source, Source];
  sound.state = "level";
  const holds = [1, 2, 3].map(() => {
    roles.handleState(lane, "down");
    return roles.holds("archive");
  });
  roles.handleState(lane, "level");
  deepEqual([...holds, roles.holds("archive")], [false, false, true, false]);
});

test("the first archive that answers checks the last node", () => {
  const roles = new Roles(["a", "b"], ["x", "y", "z"]);
  const held = () => roles.archives.filter(({ url }) => roles.holds(url));
  for (const _ of "ab") roles.handleState(roles.lanes[1] as Source, "down");
  const before = held();
  roles.handleState(before[0] as Source, "down");
  deepEqual([before.length, held().length], [1, 2]);
});
