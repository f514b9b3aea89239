// The retry rule, in virtual time.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { hex } from "@scure/base";
import { Courier, decode, Network, Payment, verifyProof } from "@tallyline/sdk";
import { Copies, type Keeping } from "../src/client/copies.js";
import { touch } from "../src/client/http.js";
import { pause, Scope, until } from "../src/client/time.js";
import { TallylineError } from "../src/error.js";
import { cases, network, read } from "./vectors.js";

test("a fourth gateway is asked within the second when three hang", async (t) => {
  let nowMs = 0;
  const copies: string[] = [];
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => nowMs);
  t.mock.method(Math, "random", () => 0);
  t.mock.method(globalThis, "fetch", (url: string) => {
    copies.push(`${nowMs} ${url.replace(/\/v1\/payments\?attempt=(\w+).*/, " $1")}`);
    return new Promise(() => {});
  });
  const courier = new Courier(network, { gateways: ["a", "b", "c", "d"], archives: [] });
  const [payment, stop] = [
    decode(Payment, hex.decode(cases("payments.jsonl")[0].bytes)),
    new AbortController(),
  ];
  const delivery = courier.deliver(payment, { signal: stop.signal });
  while (nowMs < 5000) {
    nowMs += 25;
    t.mock.timers.tick(25);
  }
  stop.abort();
  await rejects(delivery);
  deepEqual(copies, ["0 a first", "500 b retry", "600 c retry", "700 d retry", "2200 b backlog"]);
});

test("a wallet whose timer fires late gives the answer time, but does not sleep through its deadline", async (t) => {
  const payment = decode(Payment, hex.decode(cases("payments.jsonl")[0].bytes));
  const issuedMs = Number(payment.terms.issuedAt / 1000n);
  let nowMs = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => nowMs);
  t.mock.method(Date, "now", () => issuedMs);
  /** The process stands still from the first copy until the hedge is so late. */
  const hedgedAt = async (lateMs: number, withinMs: number) => {
    const [began, stop] = [nowMs, new AbortController()];
    const { mock } = t.mock.method(globalThis, "fetch", () => new Promise(() => {}));
    const terms = { ...payment.terms, deadline: BigInt(issuedMs + withinMs) * 1000n };
    const courier = new Courier(network, { gateways: ["a", "b"], archives: [] });
    const delivery = courier.deliver({ ...payment, terms }, { id: "", signal: stop.signal });
    for (let stepMs = 500 + lateMs; mock.callCount() < 2; stepMs = 25) {
      nowMs += stepMs;
      t.mock.timers.tick(stepMs);
    }
    stop.abort();
    await rejects(delivery);
    return nowMs - began;
  };
  deepEqual(
    [await hedgedAt(50, 60_000), await hedgedAt(100, 60_000), await hedgedAt(1000, 60_000)],
    [550, 1400, 5500],
  );
  equal(await hedgedAt(1000, 3500), 2500);
});

test("a payment goes to the gateway that was found ready, with no header that needs a preflight", async (t) => {
  const requests: [string, unknown][] = [];
  const stop = new AbortController();
  t.mock.method(globalThis, "fetch", async (url: string, { headers }: RequestInit) => {
    requests.push([url, headers]);
    if (!url.endsWith("/ready")) stop.abort();
    return new Response("", { status: url === "b/ready" ? 200 : 503 });
  });
  const courier = new Courier(network, { gateways: ["a", "b", "c"], archives: [] });
  await courier.connect();
  const payment = decode(Payment, hex.decode(cases("payments.jsonl")[0].bytes));
  await rejects(courier.deliver(payment, { signal: stop.signal }));
  deepEqual(requests, [
    ["a/ready", undefined],
    ["b/ready", undefined],
    ["b/v1/payments?attempt=first&hold=true&notice_after_ms=0", { accept: "application/octet-stream" }],
  ]);
});

test("copies go to the archives as well only while no gateway gives a reason to wait", async (t) => {
  const gateways = [0, 1, 2, 3, 4].map((at) => ({ http: `gateway-${at}` }));
  const listed = Object.create(network, { gateways: { value: gateways } });
  const { bytes } = cases("payments.jsonl")[0];
  let nowMs = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => nowMs);
  const timesAtArchives = async (gateway: (url: string) => Promise<Response>, forMs = 900) => {
    const [began, stop, times] = [nowMs, new AbortController(), new Map<number, string>()];
    t.mock.method(globalThis, "fetch", (url: string) => {
      if (/^archive.*attempt/.test(url)) times.set(nowMs - began, url.slice(0, 9));
      return url.startsWith("gateway") ? gateway(url) : hang();
    });
    const courier = new Courier(listed, { archives: ["archive-0", "archive-1"] });
    const delivery = courier.deliver(decode(Payment, hex.decode(bytes)), { id: "", signal: stop.signal });
    while (nowMs < began + forMs) {
      for (let turn = 0; turn < 8; turn++) await nextTurn(t.mock.timers.tick(0));
      nowMs += 25;
      t.mock.timers.tick(25);
    }
    stop.abort();
    await rejects(delivery);
    return [[...times.keys()], new Set(times.values()).size];
  };
  const hang = () => new Promise<Response>(() => {});
  const busy = async () => new Response('{"code":"busy"}', { status: 503 });
  deepEqual(await timesAtArchives(hang), [[600, 700], 2]);
  deepEqual(await timesAtArchives(() => Promise.reject(new Error("refused"))), [[0, 500], 2]);
  deepEqual(await timesAtArchives((url) => (url.includes("=first") ? hang() : busy())), [[], 0]);
  for (const code of ["no_quorum", "invalid_payment"]) {
    const refuse = async () => new Response(JSON.stringify({ code }), { status: 503 });
    deepEqual(await timesAtArchives(refuse), [[0, 500], 2]);
  }
  t.mock.method(Math, "random", () => 0);
  deepEqual(await timesAtArchives(busy, 3000), [[2200], 1]);
});

test("copies come closer together as the deadline nears, whatever a gateway asks", async (t) => {
  const payment = decode(Payment, hex.decode(cases("payments.jsonl")[0].bytes));
  const issuedMs = Number(payment.terms.issuedAt / 1000n);
  const terms = { ...payment.terms, deadline: BigInt(issuedMs + 8800) * 1000n };
  let nowMs = 0;
  const [times, stop] = [[] as number[], new AbortController()];
  t.mock.timers.enable({ apis: ["setTimeout", "Date"], now: issuedMs });
  t.mock.method(performance, "now", () => nowMs);
  t.mock.method(Math, "random", () => 0);
  t.mock.method(globalThis, "fetch", async () => {
    times.push(nowMs);
    return new Response('{"code":"no_quorum","retry_after_ms":30000}', { status: 503 });
  });
  const courier = new Courier(network, { gateways: ["a"], archives: [] });
  const delivery = courier.deliver({ ...payment, terms }, { id: "", signal: stop.signal });
  while (nowMs < 10_000) {
    for (let turn = 0; turn < 8; turn++) await nextTurn(t.mock.timers.tick(0));
    nowMs += 25;
    t.mock.timers.tick(25);
  }
  stop.abort();
  await rejects(delivery);
  deepEqual(times, [0, 500, 600, 700, 2200, 5500, 7150, 7975, 8400]);
});

test("the payers of a gateway that is out of reach scatter over all the others", async (t) => {
  const listed = Object.create(network, { gateways: { value: [..."abcd"].map((http) => ({ http })) } });
  const [payment, pairs] = [decode(Payment, hex.decode(cases("payments.jsonl")[0].bytes)), new Set<string>()];
  let [tried, stop] = ["", new AbortController()];
  t.mock.method(globalThis, "fetch", (url: string) => {
    tried += url[0];
    if (tried.length === 2) stop.abort();
    return Promise.reject(new Error("refused"));
  });
  for (let payer = 0; payer < 400; payer++) {
    [tried, stop] = ["", new AbortController()];
    await rejects(new Courier(listed, { archives: [] }).deliver(payment, { id: "", signal: stop.signal }));
    pairs.add(tried.slice(0, 2));
  }
  deepEqual(pairs.size, 4 * 3);
});

/** Takes over the clock. The result lets time pass until a promise settles, and says how long that took. */
function virtualTime(t: TestContext): (promise: Promise<unknown>) => Promise<number> {
  let nowMs = 0;
  t.mock.timers.enable({ apis: ["setTimeout"] });
  t.mock.method(performance, "now", () => nowMs);
  // The platform would check signatures on other threads, in real time.
  t.mock.method(crypto.subtle, "importKey", () => Promise.reject(new Error("unsupported")));
  return async (promise) => {
    let isSettled = false;
    const began = nowMs;
    const settled = promise.finally(() => {
      isSettled = true;
    });
    while (!isSettled) {
      nowMs += 25;
      t.mock.timers.tick(25);
      for (let turn = 0; turn < 8; turn++) await nextTurn(t.mock.timers.tick(0));
    }
    await settled;
    return nowMs - began;
  };
}

/** Servers answer with a receipt after so long, or hang if they are not named. The result delivers that payment. */
function serversThatTake(t: TestContext, delaysMs: Record<string, number>) {
  const proof = hex.decode(cases("proofs.jsonl").find(({ name }) => name.includes("both forms")).bytes);
  const paid = verifyProof(network, proof);
  ok("payment" in paid);
  t.mock.method(globalThis, "fetch", (url: string) => {
    const delayMs = delaysMs[url.replace(/\/v1\/payments\?.*/, "")];
    return new Promise((resolve) => {
      if (delayMs) setTimeout(() => resolve(new Response(Uint8Array.from(proof))), delayMs);
    });
  });
  return (courier: Courier) => courier.deliver(paid.payment);
}

test("with every gateway hung, the one archive that answers is found within the second", async (t) => {
  const gateways = [..."abcd"].map((http) => ({ http }));
  const listed = Object.assign(Network.fromToml(read("network.toml")), { gateways });
  const [archives, timed, tookMs] = [[..."vwxyz"], virtualTime(t), [] as number[]];
  t.mock.method(Math, "random", () => 0);
  for (const sound of archives)
    tookMs.push(await timed(serversThatTake(t, { [sound]: 100 })(new Courier(listed, { archives }))));
  deepEqual(tookMs, [700, 800, 800, 800, 800]);
});

test("a wallet with one payment at a time leaves a slow gateway, and settles on the quickest", async (t) => {
  const timed = virtualTime(t);
  const times = async (delaysMs: Record<string, number>) => {
    const courier = new Courier(network, { gateways: Object.keys(delaysMs), archives: [] });
    const [pay, tookMs] = [serversThatTake(t, delaysMs), [] as number[]];
    while (tookMs.length < 5) tookMs.push(await timed(pay(courier)));
    return tookMs;
  };
  deepEqual(await times({ a: 450, b: 100, c: 50 }), [450, 100, 100, 100, 100]);
  deepEqual(await times({ a: 450, b: 350, c: 400 }), [450, 350, 400, 350, 350]);
  deepEqual(await times({ a: 250, b: 100 }), [250, 250, 250, 250, 250]);
});

test("a stall does not turn a wallet to a gateway that hangs", async (t) => {
  const timed = virtualTime(t);
  const times = async (ownMs: number[]) => {
    const [courier, tookMs] = [new Courier(network, { gateways: ["a", "b"], archives: [] }), [] as number[]];
    for (const a of ownMs) tookMs.push(await timed(serversThatTake(t, { a })(courier)));
    return tookMs;
  };
  deepEqual(await times([1500, 25, 25]), [1500, 25, 25]);
  deepEqual(await times([900, 25, 25, 900, 25]), [900, 525, 25, 900, 25]);
  const [courier, tookMs] = [new Courier(network, { gateways: ["a", "b"], archives: [] }), [] as number[]];
  await timed(serversThatTake(t, { b: 1400 })(courier));
  while (tookMs.length < 3) tookMs.push(await timed(serversThatTake(t, { a: 25, b: 450 })(courier)));
  deepEqual(tookMs, [450, 25, 25], "nor to a slow one that was first to answer after it");
});

test("a wallet learns that its line is slow from a second gateway, and then sends one copy", async (t) => {
  const timed = virtualTime(t);
  /** The requests of three launches, each of which pays once. */
  const launches = async (payMs: number, readyMs: number) => {
    const [requests, pay] = [[] as string[][], serversThatTake(t, { a: payMs, b: payMs })];
    const { fetch } = globalThis;
    t.mock.method(globalThis, "fetch", (url: string) => {
      requests.at(-1)?.push(url.replace(/\/v1\/payments\?attempt=(\w+).*/, " $1"));
      if (!url.endsWith("/ready")) return fetch(url);
      return new Promise((resolve) => setTimeout(() => resolve(new Response("")), readyMs));
    });
    let coldMs = 0;
    const memory = {
      recall: () => coldMs,
      keep: (ms: number) => {
        coldMs = ms;
      },
    };
    while (requests.push([]) <= 3) {
      await timed(pay(new Courier(network, { gateways: ["a", "b"], archives: [] }, memory)));
      await timed(new Promise((resolve) => setTimeout(resolve, 1000)));
    }
    return [requests.map((it) => it.length), coldMs];
  };
  deepEqual(await launches(950, 900), [[3, 1, 1, 0], 900]);
  deepEqual(await launches(950, 25), [[3, 3, 3, 0], 0], "slow validators, or a liar, make no hedge later");
});

test("connecting ahead passes a gateway that hangs", async (t) => {
  const [timed, urls] = [virtualTime(t), [] as string[]];
  t.mock.method(globalThis, "fetch", (url: string) => {
    urls.push(url);
    return url === "b/ready" ? Promise.resolve(new Response("")) : new Promise(() => {});
  });
  const tookMs = await timed(new Courier(network, { gateways: ["a", "b", "c"], archives: [] }).connect());
  deepEqual([urls, tookMs], [["a/ready", "b/ready"], 500]);
});

test("a gateway that is asked whether it is ready is shown no pass", async (t) => {
  const fetched = t.mock.method(globalThis, "fetch", async () => new Response(""));
  const passes = {
    current: () => "secret",
    vet() {},
    handleSilence() {},
    vetted: async () => {},
    replace: async () => "",
  };
  await touch("a", "/ready", new Scope().showing(passes).signal);
  deepEqual(
    fetched.mock.calls.map((call) => JSON.stringify(call.arguments).includes("secret")),
    [false],
  );
});

/** One that `showsUntil` a time holds the payment, and shows notices as an honest one does, of an outage that lasts until then. */
type Server =
  | "hangs"
  | "is dead"
  | "is shut"
  | "breaks"
  | "pays"
  | { showsUntil: number }
  | { code: string; retry_after_ms?: number };
const [OUTAGE, NO_QUORUM] = [{ code: "busy", retry_after_ms: 30_000 }, { code: "no_quorum" }];

/** The copies of a new payment for so long, among eight gateways and three archives. Gateways are numbered in the order of the copies. */
async function copiesOf(
  timed: ReturnType<typeof virtualTime>,
  forMs: number,
  gateway: (copy: number) => Server,
  archive: (atMs: number) => Server,
  withheld?: (atMs: number) => boolean,
  withinMs = 86_400_000,
) {
  const payment = decode(Payment, hex.decode(cases("payments.jsonl")[0].bytes));
  const issuedAt = BigInt(Date.now()) * 1000n;
  const terms = { ...payment.terms, issuedAt, deadline: issuedAt + BigInt(withinMs) * 1000n };
  const [began, stop] = [performance.now(), new AbortController()];
  const seen = {
    atGateways: [] as number[],
    atArchives: [] as number[],
    open: 0,
    renewals: 0,
    isOverdue: false,
  };
  let paidAt: number | undefined;
  const ask = async (server: string, _: unknown, signal: AbortSignal, { noticeAfterMs }: Keeping = {}) => {
    const [at, isArchive] = [performance.now() - began, server.startsWith("archive")];
    if (noticeAfterMs) seen.renewals++;
    else seen[isArchive ? "atArchives" : "atGateways"].push(at);
    const does = isArchive ? archive(at) : gateway(seen.atGateways.length - 1);
    if (typeof does === "object" && "showsUntil" in does) {
      await pause(noticeAfterMs || 200, signal);
      const outage = Math.min(performance.now() - began, does.showsUntil);
      throw new TallylineError("busy", server, true, { outage });
    }
    if (does === "pays") return at;
    if (does === "is dead" || does === "is shut" || does === "breaks") {
      const call = { "is dead": "unreachable", "is shut": "shut", breaks: undefined }[does];
      throw new TallylineError("unreachable", server, true, { call });
    }
    if (does !== "hangs") throw new TallylineError(does.code, server, true, does);
    seen.open++;
    return until(new Promise<number>(() => {}), signal).finally(() => seen.open--);
  };
  const copies = new Copies({
    ...{ payments: [{ ...payment, terms }], isHeld: true, signal: stop.signal, ageMs: 0, leadMs: 0, ask },
    withheld: () => withheld?.(performance.now() - began) ?? false,
    gateways: () => [..."abcdefgh"],
    lastResorts: () => ["archive-0", "archive-1", "archive-2"],
    lastedMs: Number,
    onSuccess: () => {},
    onSetback: () => {},
    onOverdue: () => Object.assign(seen, { isOverdue: true }),
  });
  copies.answer.then((at) => (paidAt = at));
  // Node's mock can lose a timer when one that has fired is cleared, so this does without.
  const elapse = async () => {
    while (performance.now() < began + forMs) await nextTurn();
  };
  await timed(elapse());
  const result = { ...seen, paidAt };
  stop.abort();
  return result;
}

/** The first gateway and those of later copies hold the payment, and that of the hedge says why. None has a notice. */
const outage = (copy: number) => (copy === 1 ? OUTAGE : "hangs");

test("through ten minutes of notices a wallet makes four connections, and none to an archive", async (t) => {
  const seen = await copiesOf(
    virtualTime(t),
    600_000,
    () => ({ showsUntil: Infinity }),
    () => NO_QUORUM,
  );
  deepEqual([seen.atGateways, seen.atArchives, seen.isOverdue], [[0, 30_000, 120_000, 480_000], [], false]);
  ok(seen.renewals <= 12, `${seen.renewals} requests more`);
});

test("however long servers are short of room, calls grow with the logarithm of the wait, and nobody is asked anything", async (t) => {
  const timed = virtualTime(t);
  for (const first of ["hangs", "is shut", OUTAGE] as const)
    for (const [others, inTime] of [
      ["is shut", 2],
      [OUTAGE, 2],
      [{ code: "busy" }, 4],
    ] as const) {
      const seen = await copiesOf(
        timed,
        60_000,
        (copy) => (copy === 0 ? first : others),
        () => NO_QUORUM,
      );
      const late = [...seen.atGateways.slice(inTime), ...seen.atArchives];
      ok(
        late.length <= 7 && seen.atArchives.length <= 3 && late.every((at) => at >= 1500),
        JSON.stringify(seen),
      );
      deepEqual([seen.open, seen.isOverdue], [0, false]);
    }
});

test("a browser, which cannot tell why its calls fail, calls ever less often and asks nothing", async (t) => {
  const seen = await copiesOf(
    virtualTime(t),
    60_000,
    () => "breaks",
    () => "breaks",
  );
  ok(new Set(seen.atArchives).size <= 8 && !seen.isOverdue, JSON.stringify(seen));
});

test("a wallet that reaches nobody tries again within four seconds, and has its payment looked up", async (t) => {
  const seen = await copiesOf(
    virtualTime(t),
    35_000,
    () => "is dead",
    (at) => (at < 30_000 ? "is dead" : "pays"),
  );
  ok(Number(seen.paidAt) <= 34_000 && seen.isOverdue, JSON.stringify(seen));
});

test("a notice from before a payment's date excuses nothing", async (t) => {
  const gateway = (copy: number) => (copy < 3 ? { showsUntil: -1 } : "pays");
  equal((await copiesOf(virtualTime(t), 1000, gateway, () => "hangs")).paidAt, 700);
});

test("one gateway that pretends an overload costs no time, and two as long as a stall lasts", async (t) => {
  const timed = virtualTime(t);
  for (const pretender of ["is shut", OUTAGE] as const) {
    const paidAt = async (count: number) =>
      Number(
        (
          await copiesOf(
            timed,
            3000,
            (copy) => (copy < count ? pretender : "pays"),
            () => "hangs",
          )
        ).paidAt,
      );
    ok((await paidAt(1)) <= 25 && (await paidAt(2)) <= 2225);
  }
});

test("gateways that all pretend an overload keep a payment from the archives for two moves", async (t) => {
  const timed = virtualTime(t);
  for (const others of ["is dead", "hangs", "is shut", OUTAGE] as const) {
    const gateway = (copy: number) => (copy === 1 ? OUTAGE : others);
    ok((await copiesOf(timed, 21_000, gateway, () => "pays")).paidAt !== undefined, JSON.stringify(others));
  }
});

test("a holder that keeps a payment after an outage costs it as long again, and four seconds", async (t) => {
  const timed = virtualTime(t);
  for (const end of [300, 3000, 7000, 31_000]) {
    const began = performance.now();
    const gateway = (copy: number) => (copy === 1 || performance.now() - began < end ? outage(copy) : "pays");
    const archive = (at: number) => (at < end ? NO_QUORUM : "pays");
    const unproved = await copiesOf(timed, 2 * end + 4100, gateway, archive);
    // If every gateway keeps it, it waits for an archive's turn, which is every third move.
    const kept = await copiesOf(timed, 8 * end + 28_100, outage, archive);
    const proved = await copiesOf(
      timed,
      2 * end + 4100,
      () => ({ showsUntil: end }),
      () => "hangs",
    );
    ok(unproved.paidAt && kept.paidAt && proved.atGateways.some((at) => at >= end), `${end} ms`);
  }
});

test("a payment that no gateway holds through an outage comes back within four seconds, though the archives hang", async (t) => {
  const { atGateways } = await copiesOf(
    virtualTime(t),
    32_000,
    () => NO_QUORUM,
    () => "hangs",
  );
  const waits = atGateways.map((at, copy) => (atGateways[copy + 1] ?? 32_000) - at);
  ok(Math.max(...waits) <= 4100 && atGateways.length <= 72, JSON.stringify(atGateways));
});

test("a payment that every gateway keeps after a notice reaches an archive before its deadline", async (t) => {
  const timed = virtualTime(t);
  for (const others of ["hangs", { showsUntil: 0 }] as const)
    for (const [showsUntil, back, withinMs] of [
      [5000, 7500, 12_000],
      [20_000, 25_000, 40_000],
    ] as const) {
      const gateway = (copy: number) => (copy === 0 ? { showsUntil } : others);
      const archive = (at: number) => (at < back ? NO_QUORUM : "pays");
      const seen = await copiesOf(timed, withinMs, gateway, archive, undefined, withinMs);
      ok(seen.paidAt, JSON.stringify(seen));
    }
});

test("an outage that outlasts a payment sends it to no archive", async (t) => {
  const [timed, shows] = [virtualTime(t), () => ({ showsUntil: Infinity })];
  for (const withinMs of [3000, 12_000, 60_000])
    deepEqual((await copiesOf(timed, 90_000, shows, () => NO_QUORUM, undefined, withinMs)).atArchives, []);
});

test("a payment that is withheld while it waits is shown to no archive", async (t) => {
  const isWithheld = (at: number) => at > 3000;
  const seen = await copiesOf(virtualTime(t), 40_000, outage, () => NO_QUORUM, isWithheld);
  deepEqual([seen.atGateways.length, seen.atArchives], [3, []]);
});

test("in an outage no copy makes an archive ask the others for a proof", async (t) => {
  const listed = Object.create(network, { gateways: { value: [..."abcdefgh"].map((http) => ({ http })) } });
  const payment = decode(Payment, hex.decode(cases("payments.jsonl")[0].bytes));
  const issuedAt = BigInt(Date.now()) * 1000n;
  const terms = { ...payment.terms, issuedAt, deadline: issuedAt + 86_400_000_000n };
  const [timed, stop, holds] = [virtualTime(t), new AbortController(), [] as boolean[]];
  t.mock.method(globalThis, "fetch", (url: string) => {
    const isArchive = url.startsWith("archive");
    if (isArchive) holds.push(url.includes("hold=true"));
    if (!isArchive && !url.includes("=retry")) return new Promise(() => {});
    return Promise.resolve(new Response(JSON.stringify(isArchive ? NO_QUORUM : OUTAGE), { status: 503 }));
  });
  const courier = new Courier(listed, { archives: ["archive-0", "archive-1", "archive-2"] });
  const delivery = courier.deliver({ ...payment, terms }, { id: "", signal: stop.signal });
  await timed(new Promise((resolve) => setTimeout(resolve, 21_000)));
  deepEqual(holds, [false]);
  stop.abort();
  await rejects(delivery);
});
