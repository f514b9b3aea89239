// A wallet that has missed something: another device's payments, or its bank's new allowance.

import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { readFileSync } from "node:fs";
import { request } from "node:http";
import { after, before, describe, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { base64 } from "@scure/base";
import {
  type Account,
  accountOf,
  call,
  decode,
  Network,
  NotSigned,
  verifyFate,
  type Wallet,
} from "@tallyline/sdk";
import { Proof, proofFile } from "../src/protocol/proof.js";
import { noteWriters } from "../src/wallet/wallet.js";
import { Devnet, eventually, inMemory, PATIENCE_MS } from "./devnet.js";
import { isPayment, liar, says } from "./liar.js";

type Page = { proofs: string[]; more: boolean };

describe("a wallet that catches up", { timeout: 5 * PATIENCE_MS }, () => {
  let devnet: Devnet;
  let payee: Account;
  before(async () => {
    devnet = await Devnet.start();
    payee = accountOf(0, (await devnet.customer()).publicKey);
  });
  after(() => devnet.stop());
  const bill = (reference: string) => ({ payee, amount: 1n, reference });

  /** An account whose other device has paid so many wages. */
  async function afterWages(count: number) {
    const key = await devnet.customer();
    const other = await devnet.wallet(key, { patienceMs: PATIENCE_MS });
    const wages = await Promise.all(Array.from({ length: count }, (_, at) => other.pay(bill(`wage-${at}`))));
    for (const { id } of wages) await devnet.archived(id);
    return { key, wages };
  }

  /** A real archive, whose pages of proofs are changed. */
  const changing = (t: TestContext, change: (page: Page) => Promise<Page>) =>
    liar(t, async (response, body) => {
      if (isPayment(response)) return says(503, { code: "catching_up" })(response);
      const path = response.req.url ?? "";
      const say = await call<Page>(devnet.node("archive", 0).http, path, {
        body: body ? JSON.parse(body) : undefined,
      }).then(
        async (page) => says(200, path.includes("/settled") ? await change(page) : page),
        () => says(503, { code: "catching_up" }),
      );
      say(response);
    });

  test("keeps a bill waiting for as long as receipts come, and no longer", async (t) => {
    const { key } = await afterWages(60);
    let left = Infinity;
    const dripping = await changing(t, ({ proofs }) =>
      sleep(100, { proofs: proofs.slice(0, Number(left-- > 0)), more: proofs.length > 1 }),
    );
    const open = () => devnet.wallet(key, { journal: inMemory(), archives: [dripping], patienceMs: 4000 });
    equal((await (await open()).pay(bill("rent"))).payment.terms.offset, 60n);
    left = 3;
    await rejects((await open()).pay(bill("gas")), {
      code: "unknown",
      cause: new NotSigned({ for: "history" }),
    });
  });

  test("gives up a bill that another device always beats", async (t) => {
    const key = await devnet.customer();
    const other = await devnet.wallet(key, { patienceMs: PATIENCE_MS });
    const slow = await liar(t, async (response) => {
      await other.pay(bill("")).catch(() => {});
      says(409, { code: "overlaps" })(response);
    });
    // No archive takes a payment, or a knock could get round that gateway and win the bill a turn.
    const real = fetch;
    t.mock.method(globalThis, "fetch", (url: string, init: RequestInit) =>
      devnet.network.archives.some(({ http }) => url.startsWith(`${http}/v1/payments?attempt`))
        ? Promise.reject(new Error("down"))
        : real(url, init),
    );
    const wallet = await devnet.wallet(key, { journal: inMemory(), gateways: [slow], patienceMs: 10_000 });
    await rejects(wallet.pay(bill("rent"), { signal: AbortSignal.timeout(PATIENCE_MS) }), { code: "dead" });
  });

  const rent = (wallet: Wallet, signal: AbortSignal) => wallet.pay(bill("rent"), { signal });
  const note = (wallet: Wallet, signal: AbortSignal) => noteWriters.get(wallet)?.(Uint8Array.of(1), signal);
  for (const [lanes, claim] of [
    [1, rent],
    [8, rent],
    [1, note],
  ] as const)
    test(`gets a turn for its ${claim.name} from a quicker device that pays without a pause, ${lanes} at a time`, async (t) => {
      const key = await devnet.customer(1_000_000n);
      const quick = await devnet.wallet(key, { patienceMs: PATIENCE_MS });
      const afar = (node: string) =>
        liar(t, async (response, body) => {
          const { url, method, headers } = response.req;
          await sleep(200);
          request(node + url, { method, headers }, (answer) =>
            answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers)),
          )
            .on("error", () => response.destroy())
            .end(Buffer.from(body, "latin1"));
        });
      const slow = await devnet.wallet(key, {
        journal: inMemory(),
        gateways: [await afar(devnet.node("gateway", 0).http)],
        archives: [await afar(devnet.node("archive", 0).http)],
        patienceMs: PATIENCE_MS,
      });
      const funds = await quick.balance();
      let [paid, isOver] = [0n, false];
      const paying = Array.from({ length: lanes }, async () => {
        for (; !isOver; paid++) await quick.pay(bill(""));
      });
      try {
        await claim(slow, AbortSignal.timeout(PATIENCE_MS));
      } finally {
        isOver = true;
        await Promise.all(paying);
      }
      await quick.reclaim();
      if (claim === rent) paid++;
      await eventually("no money is stuck", async () => (await quick.balance()) === funds - paid);
    });

  /** No receipt follows its neighbour, so each is checked and saved by itself, in two lines. */
  const shuffler = (t: TestContext) =>
    changing(t, async (page) => ({
      ...page,
      proofs: page.proofs.map((proof, at) => page.proofs[at ^ 1] ?? proof),
    }));

  test("heeds a signal, although its journal is slow to save what it reads", async (t) => {
    const key = await devnet.customer();
    const other = await devnet.wallet(key, { patienceMs: PATIENCE_MS });
    for (let paid = 0; paid < 40; paid++) await other.pay(bill(""));
    await devnet.archived((await other.pay(bill(""))).id);
    const [lines, caller] = [[] as string[], new AbortController()];
    const append = async (line: string) => {
      await sleep(200);
      if (lines.push(line) === 20) caller.abort(new DOMException("time is up", "TimeoutError"));
    };
    const options = { archives: [await shuffler(t)], patienceMs: PATIENCE_MS };
    const wallet = await devnet.wallet(key, { ...options, journal: { ...inMemory(), append } });
    await rejects(wallet.pay(bill("rent"), caller), { code: /unknown|timed_out/ });
    ok(lines.length < 40, `it waited for ${lines.length - 20} more lines`);
  });

  test("does not blame the archives for the time that its journal takes", async () => {
    const { key } = await afterWages(2);
    let stall: Promise<void> | undefined;
    const append = async (line: string) => {
      if (line.includes('"adopted"')) stall ??= sleep(4000);
      await stall;
    };
    const archives = [devnet.node("archive", 0).http];
    const wallet = await devnet.wallet(key, { journal: { ...inMemory(), append }, archives });
    equal(await wallet.balance(), 998n);
  });

  test("is not kept to the pace of an archive that shuffles its page", async (t) => {
    const [{ key }, lines] = [await afterWages(300), [] as string[]];
    const shuffling = await shuffler(t);
    const later = await changing(t, async (page) => {
      await eventually("the liar is first", async () => lines.some((it) => it.includes('"adopted"')));
      return page;
    });
    const append = async (line: string) => void lines.push(await sleep(20, line));
    const wallet = await devnet.wallet(key, {
      journal: { ...inMemory(), append },
      archives: [shuffling, later],
    });
    await eventually("it has read them", async () => (await wallet.balance().catch(() => {})) === 700n);
    ok(lines.length < 300, `its journal has ${lines.length} lines`);
  });

  test("gets a turn from a device that pays faster than it reads", async (t) => {
    const key = await devnet.customer(1_000_000n);
    const quick = await devnet.wallet(key, { patienceMs: PATIENCE_MS });
    for (let paid = 0; paid < 3; paid++) await devnet.archived((await quick.pay(bill(""))).id);
    // Until the wallet knocks, the other device pays once more for each receipt that it is given.
    const outrun = await changing(t, async (page) => {
      if (slow.payments.some(({ payment }) => payment.terms.reference[0] === 0xfb)) return page;
      await quick
        .pay(bill(""))
        .then(({ id }) => devnet.archived(id))
        .catch(() => {});
      return { ...page, proofs: page.proofs.slice(0, 1), more: true };
    });
    const slow: Wallet = await devnet.wallet(key, {
      journal: inMemory(),
      archives: [outrun],
      patienceMs: PATIENCE_MS,
    });
    equal((await slow.pay(bill("rent"), { signal: AbortSignal.timeout(PATIENCE_MS) })).verdict, "confirmed");
  });

  test("saves the votes of a bundle once, and gives each of its receipts", async () => {
    const [{ key, wages }, lines] = [await afterWages(300), [] as string[]];
    const wallet = await devnet.wallet(key, { journal: inMemory(lines) });
    await eventually("it has read them", async () => (await wallet.balance().catch(() => {})) === 700n);
    await wallet.close();
    ok(lines.length < 150, `its journal has ${lines.length} lines`);
    const reopened = await devnet.wallet(key, { journal: inMemory(lines) });
    for (const at of [0, 150, 299]) {
      const { proof } = await reopened.pay(bill(`wage-${at}`));
      equal(verifyFate(devnet.network, wages[at]?.id ?? "", proof).verdict, "confirmed");
    }
    equal(reopened.payments.length, 300);
  });

  test("takes no receipt that has only its neighbour's votes", async (t) => {
    const { key, wages } = await afterWages(30);
    const forge = (proof: string) => {
      const content = decode(Proof, base64.decode(proof).subarray(36));
      const receipt = "packed" in content ? content.packed : "receipt" in content ? content.receipt : null;
      if (receipt?.payment.terms.offset === 20n) receipt.payment.terms.reference = Uint8Array.of(65);
      return base64.encode(proofFile(devnet.network, content));
    };
    const archives = [await changing(t, async (page) => ({ ...page, proofs: page.proofs.map(forge) }))];
    const wallet = await devnet.wallet(key, { journal: inMemory(), archives });
    await rejects(wallet.balance(), { code: "no_archive" });
    deepEqual(
      wallet.payments.filter(({ id }) => !wages.some((wage) => wage.id === id)),
      [],
    );
  });

  test("asks its bank once a payment has died under a revoked allowance", async () => {
    const lines: string[] = [];
    const wallet = await devnet.wallet(await devnet.customer(), { journal: inMemory(lines) });
    await wallet.pay(bill("rent"));
    for (const method of ["PUT", "DELETE"]) await devnet.order(method, `${wallet.account}/frozen`);
    const attempt = async () => (await wallet.fate(await wallet.prepare(bill("gas")))).verdict;
    equal(await attempt(), "dead");
    const allowances = () => lines.filter((line) => line.includes('{"allowance"')).length;
    await eventually("it has the new allowance", () => allowances() > 1);
    equal(await attempt(), "confirmed");
  });

  const withBank = (url: string) =>
    Network.fromToml(
      readFileSync(`${devnet.dir}/network.toml`, "utf8").replace(
        `"${devnet.node("bank", 0).http}"`,
        `"${url}"`,
      ),
    );

  test("waits for a bank that is restarting, but not for ever, and not for one that refuses", async (t) => {
    const failures = [says(502, ""), says(503, { code: "catching_up", retry: true })];
    const restarting = await liar(t, async (response) =>
      (failures.shift() ?? says(200, await call(devnet.node("bank", 0).http, response.req.url ?? "")))(
        response,
      ),
    );
    const key = await devnet.customer();
    const pay = async (bank: string, patienceMs = PATIENCE_MS) =>
      (await devnet.wallet(key, { network: withBank(bank), journal: inMemory(), patienceMs })).pay(
        bill("rent"),
      );
    await rejects(pay(await liar(t, says(502, "")), 300), { code: "not_signed", wait: { for: "bank" } });
    await rejects(pay(await liar(t, says(404, { code: "unknown_account" }))), { code: "unknown_account" });
    equal((await pay(restarting)).verdict, "confirmed");
  });

  test("needs no bank to pay after another device", async (t) => {
    const [key, lines] = [await devnet.customer(), [] as string[]];
    const other = await devnet.wallet(key, { journal: inMemory(lines) });
    await other.pay(bill("rent"));
    const backup = [...lines];
    await devnet.archived((await other.pay(bill("gas"))).id);
    for (const [name, answer] of Object.entries({ hung: () => {}, down: says(502, "") })) {
      const network = withBank(await liar(t, answer));
      const old = await devnet.wallet(key, { network, journal: inMemory([...backup]) });
      equal((await old.pay(bill(name))).verdict, "confirmed");
    }
  });
});
