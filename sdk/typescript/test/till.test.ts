import { deepEqual, equal, match, rejects } from "node:assert/strict";
import { execFile } from "node:child_process";
import { once } from "node:events";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";
import { base64 } from "@scure/base";
import { Till, type TillOptions, verifyProof, type Waiting, watchIncoming } from "@tallyline/sdk";
import { voidsIn } from "../src/protocol/proof.js";
import { votesIn } from "../src/protocol/receipt.js";
import { claims } from "../src/protocol/signature.js";
import { Devnet, eventually, inMemory, PATIENCE_MS, stranger } from "./devnet.js";
import { liar, pages, parcelOf, says } from "./liar.js";

describe("a till on a real network", { timeout: 5 * PATIENCE_MS }, () => {
  let devnet: Devnet;
  before(async () => {
    devnet = await Devnet.start();
  });
  after(() => devnet.stop());

  let lastMark = "0";
  /** Opens the till, and returns each taking's number and amount up to the one numbered `last`. */
  async function takings(account: string, last: number, options: Partial<TillOptions & Waiting> = {}) {
    const [journal, taken] = [await devnet.journal(account), []] as [
      TillOptions["journal"],
      [number, bigint][],
    ];
    for await (const { number, mark, payment } of watchIncoming({
      network: devnet.network,
      account,
      journal,
      ...options,
    })) {
      taken.push([number, payment.terms.amount]);
      lastMark = mark;
      if (number === last) break;
    }
    return taken;
  }

  test("counts each payment once, and gets what it missed while closed", async () => {
    const [wallet, payee] = [await devnet.wallet(await devnet.customer()), stranger()];
    const [live] = await Promise.all([takings(payee, 0), wallet.pay({ payee, amount: 1n })]);
    deepEqual(live, [[0, 1n]]);
    await wallet.pay({ payee, amount: 2n });
    deepEqual(await devnet.pausing("archive", [0], () => takings(payee, 1, { from: lastMark })), [[1, 2n]]);
    await wallet.pay({ payee, amount: 3n });
    deepEqual(await takings(payee, 2), [
      [0, 1n],
      [1, 2n],
      [2, 3n],
    ]);
    await rejects(takings(payee, 3, { from: lastMark, signal: AbortSignal.timeout(500) }), {
      name: "TimeoutError",
    });
  });

  test("refuses a journal that does not lead to its caller's mark", async (t) => {
    const [wallet, account] = [await devnet.wallet(await devnet.customer()), stranger()];
    const paid = await Promise.all([1n, 2n, 3n].map((amount) => wallet.pay({ payee: account, amount })));
    const next = async (name: string, order: number[], from: string | 0) => {
      const parcels = order.flatMap((at) => paid[at] ?? []).map(parcelOf);
      const archives = [await liar(t, (response) => response.write(pages(parcels)))];
      const journal = await devnet.journal(`${account}-${name}`);
      const options = { network: devnet.network, account, journal, archives, from };
      for await (const taking of watchIncoming(options)) return taking;
      throw new Error("the till ended");
    };
    const { mark } = await next("original", [0, 1], (await next("original", [0], 0)).mark);
    await rejects(next("other", [2, 1, 0], mark), { code: "other_till" });
    await next("other", [2, 1, 0], (await next("other", [2, 1, 0], 0)).mark);
    for (const from of [1, "1"])
      await rejects(next("other", [2, 1, 0], from as string), { code: "malformed" });
    await rejects(next("other", [2, 1, 0], mark), { code: "other_till" });
    equal((await next("original", [2, 1, 0], mark)).id, paid[2]?.id);
  });

  test("believes no replayed, damaged or foreign receipt", async (t) => {
    const [wallet, payee] = [await devnet.wallet(await devnet.customer()), stranger()];
    const pay = async (payee: string, amount: bigint) => parcelOf(await wallet.pay({ payee, amount }));
    const [first, foreign, spoiled, last] = await Promise.all([
      pay(payee, 1n),
      pay(stranger(), 2n),
      pay(payee, 3n),
      pay(payee, 4n),
    ]);
    spoiled.certificates.set([~(spoiled.certificates.at(-9) ?? 0)], spoiled.certificates.length - 9);
    const connections = [[first, first, foreign], [spoiled], [first, last]];
    const archive = await liar(t, (response) => {
      if (response.req.url?.includes("/receipts?")) response.write(pages(connections.shift() ?? []));
    });
    deepEqual(await takings(payee, 1, { archives: [archive] }), [
      [0, 1n],
      [1, 4n],
    ]);
  });

  test("does not verify a repeat, so one whose proof is spoiled costs it nothing", async (t) => {
    const [wallet, payee] = [await devnet.wallet(await devnet.customer()), stranger()];
    const [first, last] = [await wallet.pay({ payee, amount: 1n }), await wallet.pay({ payee, amount: 2n })];
    const spoiled = { ...parcelOf(first), certificates: parcelOf(first).certificates.slice(0, -1) };
    const archive = await liar(t, (response) => {
      if (response.req.url?.includes("/receipts?"))
        response.write(pages([parcelOf(first), spoiled, parcelOf(last)]));
    });
    // A proof that fails ends the stream, so the last payment would never be reached.
    deepEqual(await takings(payee, 1, { archives: [archive], signal: AbortSignal.timeout(PATIENCE_MS) }), [
      [0, 1n],
      [1, 2n],
    ]);
  });

  test("gives a caller who is far behind what it verified, and verifies again only after a restart", async (t) => {
    const [key, account, lines] = [await devnet.customer(3000n), stranger(), [] as string[]];
    const wallet = await devnet.wallet(key, { patienceMs: PATIENCE_MS });
    const bill = (_: unknown, at: number) =>
      wallet.pay({ payee: account, amount: 1n, reference: `sale-${at}` });
    const { length } = await Promise.all(Array.from({ length: 2100 }, bill));
    const { mock } = t.mock.method(crypto.subtle, "verify");
    for (const isRestarted of [false, true]) {
      const till = await Till.open({ network: devnet.network, account, journal: inMemory(lines) });
      await eventually("it has all", () => lines.filter((it) => it.includes('"proof"')).length === length);
      claims.clear();
      mock.resetCalls();
      const { number, mark, disposition, returned, ...paid } = await till.next().finally(() => till.close());
      // The bank pays all this back, and the till checks those receipts too. Only this one has the payer's signature.
      const checked = mock.calls.map((it) => Buffer.from(it.arguments[2] as Uint8Array).toString("hex"));
      deepEqual([number, checked.includes(paid.payment.signature)], [0, isRestarted]);
      const parts = voidsIn(devnet.network, paid.proof).flatMap(({ endorsement }) => endorsement.parts);
      const unchecked = votesIn(parts).filter(({ proof }) => !checked.includes(proof.signature));
      if (isRestarted) deepEqual(unchecked, []);
      deepEqual(paid, verifyProof(devnet.network, paid.proof));
    }
  });

  test("starts again when its cursor is refused", async (t) => {
    const [wallet, payee] = [await devnet.wallet(await devnet.customer()), stranger()];
    const unsent = [await wallet.pay({ payee, amount: 1n }), await wallet.pay({ payee, amount: 2n })];
    const archive = await liar(t, (response) => {
      const paid = response.req.url?.endsWith("cursor=") ? unsent.shift() : undefined;
      if (!paid) return response.writeHead(414).end("<html>");
      return response.end(pages([parcelOf(paid)]));
    });
    deepEqual(await takings(payee, 1, { archives: [archive] }), [
      [0, 1n],
      [1, 2n],
    ]);
  });

  test("takes a receipt from its payer, and sees it into every archive across a restart", async (t) => {
    const [wallet, account] = [await devnet.wallet(await devnet.customer()), stranger()];
    const pay = (payee: string) => wallet.pay({ payee, amount: 1n });
    const [stuck, paid, foreign] = await Promise.all([pay(account), pay(account), pay(stranger())]);
    const open = async (archives: string[]) => {
      const till = await Till.open({
        network: devnet.network,
        account,
        journal: await devnet.journal(account),
        archives,
      });
      t.after(() => till.close());
      return till;
    };
    const alone = await open(["http://127.0.0.1:1"]);
    await rejects(alone.accept(foreign.proof), { code: "wrong_payment" });
    for (const { proof } of [stuck, stuck, paid]) await alone.accept(proof);
    deepEqual([(await alone.next()).id, (await alone.next()).id], [stuck.id, paid.id]);
    await rejects(alone.forwarded({ signal: AbortSignal.timeout(300) }), { name: "TimeoutError" });
    await alone.close();

    let refused = base64.encode(stuck.proof);
    const taken = [new Set<string>(), new Set<string>()];
    const blind = taken.map((proofs) =>
      liar(t, (response, body) => {
        if (!body || body.includes(refused)) return says(404, { code: "unknown_payment" })(response);
        proofs.add(JSON.parse(body).proof);
        return says(200, { state: "confirmed" })(response);
      }),
    );
    const till = await open(await Promise.all(blind));
    await eventually("the second passes the first", () => taken.every(({ size }) => size === 1));
    refused = "nothing at all";
    await till.forwarded();
    await eventually("each has both", () => taken.every(({ size }) => size === 2));
  });

  test("the examples pay each other, once", async (t) => {
    const example = (name: string, ...rest: string[]) =>
      promisify(execFile)(process.execPath, ["--import", "tsx", `examples/${name}.ts`, devnet.dir, ...rest]);
    const till = example("till", "coffee-1");
    t.after(() => till.child.kill());
    const [greeting] = await once(till.child.stdout as NodeJS.ReadableStream, "data");
    const account = String(greeting).trim().split(" ").at(-1) ?? "";
    const paid = await example("wallet", account, "coffee-1");
    match(paid.stdout, /with 9650 left/);
    equal((await example("wallet", account, "coffee-1")).stdout, paid.stdout);
    match((await till).stdout, /coffee-1 is paid by [0-9a-f]{64}, and that is final/);
  });
});
