import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync, writeFileSync } from "node:fs";
import { after, afterEach, before, beforeEach, describe, test } from "node:test";
import {
  type Account,
  accountOf,
  decode,
  encode,
  fromBase64,
  LogRecord,
  type Paid,
  Payment,
  Till,
  type Wallet,
} from "@tallyline/sdk";
import { buildSync } from "esbuild";
import type { Browser, Page } from "playwright-core";
import { parse } from "smol-toml";
import { Devnet, eventually, PATIENCE_MS, TALLYLINE } from "../../sdk/typescript/test/devnet.js";
import { cases, read } from "../../sdk/typescript/test/vectors.js";
import type { Status } from "../src/archive.js";
import { launch } from "./browser.js";

describe("the page that a real archive serves", { timeout: 5 * PATIENCE_MS }, () => {
  let [devnet, browser, page, wallet, paid] = [] as unknown as [Devnet, Browser, Page, Wallet, Paid];
  let [home, faults] = ["", [] as string[]];
  // Open, or its bank would pay everything back.
  const shop = async (): Promise<Account> => accountOf(1, (await devnet.customer(1n, 1)).publicKey);

  before(async () => {
    [devnet, browser] = await Promise.all([Devnet.start(), launch()]);
    home = devnet.node("archive", 0).http;
    wallet = await devnet.wallet(await devnet.customer(2n ** 54n));
    paid = await wallet.pay({ payee: await shop(), amount: 2n ** 53n + 1n, reference: "<b>lunch</b>" });
  });
  after(() => Promise.all([devnet?.stop(), browser?.close()]));
  beforeEach(async () => {
    [page, faults] = [await browser.newPage({ viewport: { width: 1400, height: 1000 } }), []];
    page.setDefaultTimeout(PATIENCE_MS);
    page.on("pageerror", (error) => faults.push(error.message));
    page.on(
      "console",
      (message) => message.text().includes("Content Security Policy") && faults.push(message.text()),
    );
  });
  afterEach(async () => {
    await page.context().close();
    deepEqual(faults, []);
  });

  const shows = (region: string, text: string | RegExp) =>
    page.getByRole("region", { name: region, exact: true }).getByText(text).first().waitFor();

  async function search(text: string) {
    await page.getByLabel("Find payments").fill(text);
    await page.keyboard.press("Enter");
  }

  async function drop(bytes: Uint8Array) {
    await shows("Payment", "Drop a receipt");
    await page.evaluate(
      (bytes) => {
        const dataTransfer = new DataTransfer();
        dataTransfer.items.add(new File([Uint8Array.from(bytes)], "dropped"));
        document.body.dispatchEvent(new DragEvent("drop", { dataTransfer, bubbles: true, cancelable: true }));
      },
      [...bytes],
    );
  }

  /** Changes what the archive seems to say at one path. */
  const rewrite = <T>(path: string, change: (answer: T) => unknown) =>
    page.route(`**/v1/${path}`, (route) =>
      route
        .fetch()
        .then(async (real) => route.fulfill({ json: change(await real.json()) }))
        .catch(() => {}),
    );

  test("shows the network live, and asks nobody else for anything", async () => {
    page.on("request", (request) => request.url().startsWith(home) || faults.push(request.url()));
    await page.goto(home);
    await shows("Validators heard", "6 of 6");
    await shows("Past-perfect lag", /\d m?s/);
    await shows("Turnover between banks", "90,071,992,547,409.93 EUR in");
    await shows("Turnover between banks", "90,071,992,547,409.93 EUR out");
    // It does not know what has been settled, so it names no debtor.
    equal(await page.getByText(/Net position|−90,071/).count(), 0);
    const second = await wallet.pay({ payee: await shop(), amount: 7n });
    await page.locator(`a[href="#${second.id}"]`).waitFor();
    // The two payments, and the banks' own, of which more may come at any time.
    await eventually("it shows the archive's count", async () => {
      const { confirmed } = (await (await fetch(`${home}/v1/status`)).json()) as Status;
      const count = page.getByRole("region", { name: "Confirmed", exact: true });
      return (
        confirmed >= 4 && count.getByText(confirmed.toLocaleString("en"), { exact: true }).first().isVisible()
      );
    });
    await page.locator(`a[href="#${second.id}"]`).click();
    await shows("Payment", "Receipt verified");
    await devnet.pausing("validator", [4], () => page.getByTitle("validator-4: away").waitFor());
    await page.getByTitle("validator-4: healthy").click();
    await shows("Validators", /\d (m?s|min) to \d\d:/);
  });

  test("shows as stamped no payment that the stamp leaves out", async () => {
    await rewrite<{ records: string[] }>("validators/*/log?*", (log) => ({
      records: log.records.map((text) => {
        const record = decode(LogRecord, fromBase64(text));
        const stamps = record.stamps.map((stamp) => ({
          ...stamp,
          ballot: { ...stamp.ballot, exclusions: new Uint8Array(128).fill(255) },
        }));
        return Buffer.from(encode(LogRecord, { ...record, stamps })).toString("base64");
      }),
    }));
    await wallet.pay({ payee: await shop(), amount: 9n });
    await page.goto(home);
    await page.waitForResponse("**/v1/bundles/*");
    // The next poll begins once the last one has been shown.
    await page.waitForRequest("**/v1/validators/*/log?*");
    await shows("Lately stamped", "nothing yet");
  });

  test("shows as stamped no payment that only liars may have voted for", async () => {
    await rewrite<{ votes: object[] }>("payments/*/votes", (it) => ({ ...it, votes: it.votes.slice(0, 1) }));
    await wallet.pay({ payee: await shop(), amount: 9n });
    await page.goto(home);
    await page.waitForResponse("**/v1/bundles/*");
    await page.waitForRequest("**/v1/validators/*/log?*");
    equal(await page.getByRole("region", { name: "Lately stamped" }).getByRole("listitem").count(), 0);
  });

  test("says that an answer with a horizon is incomplete", async () => {
    const horizon = Date.UTC(2030, 0, 2) * 1000;
    await rewrite<object>("positions", (positions) => ({ ...positions, horizon }));
    await rewrite<object>("accounts/*/payments?*", (list) => ({ ...list, payments: [], horizon }));
    await page.goto(`${home}/#${wallet.account}`);
    for (const region of ["Turnover between banks", "Received", "Paid"])
      await shows(region, "incomplete: payments up to 2030-01-02 00:00:00 UTC may be missing");
  });

  test("finds a payment, and draws its votes and sway range", async () => {
    await page.goto(home);
    await search("0".repeat(64));
    await shows("Payment", "seen no valid payment with that id");
    await search(paid.id);
    await shows("Payment", "<b>lunch</b>");
    ok((await page.locator(".timeline circle").count()) >= devnet.network.quorum.size);
    ok((await page.locator(".timeline .sway").boundingBox())?.width);
  });

  test("finds payments by address and by reference, and a refund's original", async () => {
    const [cafe, customer] = [
      await devnet.wallet(await devnet.customer()),
      await devnet.wallet(await devnet.customer(2000n)),
    ];
    const sale = await customer.pay({ payee: cafe.account, amount: 1250n, reference: "tea & cake #1" });
    for (let tips = 0; tips < 10; tips++) await customer.pay({ payee: cafe.account, amount: 1n });
    const refund = await cafe.refund(sale, { amount: 250n });
    await page.goto(`${home}/#${refund.id}`);
    await shows("Payment", "Receipt verified");
    await page.getByRole("link", { name: "claims to pay back" }).click();
    await shows("Payment", "tea & cake #1");

    await search(cafe.account);
    await shows("Paid", "2.50 EUR");
    await page.getByRole("button", { name: "More" }).click();
    await shows("Received", "12.50 EUR");
    await search("tea");
    await shows("With this reference", "nothing");
    await search("tea & cake #1");
    await page.reload();
    await page.getByRole("region", { name: "With this reference" }).locator(`a[href="#${sale.id}"]`).click();
    await shows("Payment", "Receipt verified");
  });

  test("on a phone, finds an order by its label, dates it, and goes back", async () => {
    const cafe = await devnet.wallet(await devnet.customer());
    const { network } = devnet;
    const till = await Till.open({
      network,
      account: cafe.account,
      wallet: cafe,
      journal: await devnet.journal("till"),
    });
    const long = `a label that is too long for a reference to hold it as it is`;
    const sales = new Map<string, Paid>();
    for (const reference of ["Tisch Nr. 7", long])
      sales.set(reference, await wallet.payRequest((await till.request({ amount: 450n, reference })).uri));
    await till.close();

    await page.setViewportSize({ width: 360, height: 700 });
    await page.goto(home);
    for (const [label, { id, payment }] of sales) {
      const day = new Date(Number(payment.terms.issuedAt / 1000n)).toJSON().slice(0, 10);
      await search(` ${label} `);
      await shows("For this order", day);
      const list = page.getByRole("region", { name: "For this order" });
      ok(
        await list
          .locator("li > *")
          .evaluateAll((all) => all.every((it) => it.scrollWidth <= it.clientWidth)),
      );
      await list.locator(`a[href="#${id}"]`).click();
      await Promise.all([shows("Payment", "Receipt verified"), shows("Payment", day)]);
      ok(await page.evaluate(() => document.documentElement.scrollWidth <= 360));
      await page.goBack();
      await shows("For this order", "4.50 EUR");
    }
    await page.goBack();
    await shows("For this order", "Tisch Nr. 7");
    await page.goBack();
    await page.locator(".drop.alone").waitFor();
  });

  test("shows positions since the last statement that it is given", async () => {
    const [books, payee] = [`${devnet.dir}/books`, await shop()];
    const settle = async (number: number) => {
      await devnet.archived((await wallet.pay({ payee, amount: 11n })).id);
      execFileSync(TALLYLINE, ["settle", "--network", `${devnet.dir}/network.toml`, "--statements", books]);
      return `${books}/statement-00000${number}.json`;
    };
    const [first, second] = [await settle(0), await settle(1)];
    await wallet.pay({ payee, amount: 123n });
    await page.goto(home);
    const choose = (file: string) => page.setInputFiles(".statements [type=file]", file);
    await choose(second);
    await shows("Turnover between banks", "Statement 0 is missing");
    await choose(`${devnet.dir}/devnet.json`);
    await shows("Turnover between banks", "devnet.json is not a statement");
    writeFileSync(`${books}/edited.json`, readFileSync(first, "utf8").replace('"net": -', '"net": -1'));
    await choose(`${books}/edited.json`);
    await shows("Turnover between banks", "edited.json was changed");
    await choose(first);
    await shows("Positions since statement 0", "bank-0 owes 1.34 EUR");
    await page.reload();
    await choose(second);
    await shows("Positions since statement 1", "bank-1 is owed 1.23 EUR");
  });

  test("lists a cancel as no money", async () => {
    const wallet = await devnet.wallet(await devnet.customer());
    await wallet.cancel(await wallet.prepare({ payee: paid.payment.terms.payee, amount: 777n }));
    const received = page.getByRole("region", { name: "Received", exact: true });
    await page.goto(`${home}/#${wallet.account}`);
    // The deposit is listed too.
    await shows("Received", "a cancel");
    const rows = await received.innerText();
    ok(rows.includes("no money") && !rows.includes("7.77"), rows);
  });

  test("starts a list again when its cursor is refused", async () => {
    const payments = [
      { state: "confirmed", payment: Buffer.from(encode(Payment, paid.payment)).toString("base64") },
    ];
    let next: string | null = "old";
    await page.route("**/v1/payments?reference=*", (route) => {
      if (!new URL(route.request().url()).searchParams.get("cursor"))
        return route.fulfill({ json: { payments, next, horizon: next ? null : 1 } });
      next = null;
      return route.fulfill({ status: 400, json: { status: 400, code: "malformed", detail: "start again" } });
    });
    await page.goto(`${home}/#tea`);
    await page.getByRole("button", { name: "More" }).click();
    await shows("With this reference", /incomplete|start again/);
    const list = page.getByRole("region", { name: "With this reference" });
    deepEqual([await list.getByRole("listitem").count(), await list.getByRole("button").count()], [1, 0]);
  });

  test("verifies evidence that an archive holds while it is catching up", async () => {
    const { bytes } = cases("proofs.jsonl").find((proof) => proof.name === "fork: two seals");
    const held = [{ validator: 3, kind: "fork", proof: Buffer.from(bytes, "hex").toString("base64") }];
    await rewrite("network", () => ({ file: parse(read("network.toml")) }));
    await rewrite("status", (status: Status) => ({
      ...status,
      validators: status.validators.map((it) => ({ ...it, evidence: it.index === 3 ? ["fork"] : [] })),
    }));
    await page.route("**/v1/evidence", (route) =>
      route.fulfill({ status: 503, json: { status: 503, code: "catching_up", detail: "behind", held } }),
    );
    await page.goto(home);
    await page.getByTitle("validator-3:").click();
    await page.getByRole("button", { name: "Verify fork" }).click();
    await shows("Payment", /broke the rules|proves nothing/);
    equal(await page.getByText("proves nothing").count(), 0);
  });

  test("verifies a dropped receipt with no network, and refuses it with one bit changed", async () => {
    await page.goto(home);
    await shows("Payment", "Drop a receipt");
    await page.context().setOffline(true);
    await page.getByText("Archive unreachable").waitFor();
    await drop(paid.proof);
    await shows("Payment", "Receipt verified in this browser");
    await drop(paid.proof.map((byte, at) => (at === paid.proof.length - 9 ? byte ^ 1 : byte)));
    await shows("Payment", "dropped proves nothing");
    equal(await page.locator(".timeline").count(), 0);
  });

  test("judges each file that is chosen, even under the last one's name", async () => {
    const [file, other] = [`${devnet.dir}/receipt`, `${devnet.dir}/other`];
    const spoiled = paid.proof.map((byte, at) => (at === paid.proof.length - 9 ? byte ^ 1 : byte));
    await page.goto(home);
    writeFileSync(file, paid.proof);
    await page.setInputFiles(".inspector [type=file]", file);
    await shows("Payment", "Final");
    // Only then does a browser tell of the same path again.
    equal(await page.inputValue(".inspector [type=file]"), "");
    writeFileSync(file, spoiled);
    await page.setInputFiles(".inspector [type=file]", file);
    await shows("Payment", "receipt proves nothing");
    equal(await page.getByText("Final").count(), 0);

    writeFileSync(
      other,
      `\ufeff${JSON.stringify({ proof: Buffer.from(paid.proof).toString("base64") })}\r\n`,
    );
    await page.setInputFiles(".inspector [type=file]", [other, file]);
    await Promise.all([shows("Payment", "Final"), shows("Payment", "receipt proves nothing")]);
  });

  test("keeps a search up to date, shows accents, and takes what was pasted", async () => {
    const payee = await shop();
    await page.goto(home);
    await search(` "${payee.toUpperCase()}" `);
    await page.getByRole("region", { name: "Received" }).waitFor();
    await shows("Paid", "nothing");
    const { id, proof } = await wallet.pay({ payee, amount: 3n, reference: "Miete Ma\u0308rz" });
    await shows("Received", "Miete Ma\u0308rz");
    await search("Miete M\u00e4rz");
    await shows("With this reference", "0.03 EUR");
    await search(`0x${id.toUpperCase()}\u200b`);
    await shows("Payment", "Receipt verified");
    await search(Buffer.from(proof).toString("base64"));
    await Promise.all([shows("Payment", "The pasted text"), shows("Payment", "Receipt verified")]);
  });

  test("is not live with no quorum, and calls no validator healthy that is a third of a second late", async () => {
    await page.goto(home);
    const says = (state: string) => page.getByRole("status").getByText(state).waitFor();
    await says("Live");
    await devnet.pausing("validator", [0, 1], () => says("No quorum"));
    await rewrite("status", (status: Status) => ({
      ...status,
      validators: status.validators.map((it) => ({
        ...it,
        connected: true,
        lag_ms: 50,
        skew_ms: it.index < 2 ? -330 : 0,
      })),
    }));
    await Promise.all([says("Slow"), shows("Validators", "4 healthy"), shows("Validators", "2 slow")]);
  });

  test("still lists old payments with no quorum, as possibly incomplete", async () => {
    await devnet.pausing("validator", [0, 1], async () => {
      for (const [subject, list] of [
        [wallet.account, "Paid"],
        [wallet.account, "Received"],
        ["<b>lunch</b>", "With this reference"],
      ] as const) {
        await page.goto(home);
        await search(subject);
        await shows(list, "possibly incomplete");
        await page.reload();
        await shows(list, "possibly incomplete");
        ok((await page.getByRole("region", { name: list }).getByRole("link").count()) > 0);
      }
    });
  });

  test("does not take the archive's word that a payment is final", async () => {
    const other = await wallet.pay({ payee: await shop(), amount: 1n });
    await rewrite("payments/*/receipt", () => ({ proof: Buffer.from(other.proof).toString("base64") }));
    await page.goto(`${home}/#${paid.id}`);
    await shows("Payment", "the proof is not about this payment");
  });

  test("shows 150 validators on one screen, and verifies evidence against one", async () => {
    const proofs = cases("proofs.jsonl");
    const vector = (name: string) => Buffer.from(proofs.find((proof) => proof.name === name).bytes, "hex");
    const odd = [{ evidence: ["fork"] }, { connected: false }, { lag_ms: 900 }, { skew_ms: -2000 }];
    await rewrite("network", () => ({ file: parse(read("network.toml")) }));
    await rewrite("evidence", () => [
      { validator: 3, kind: "fork", proof: vector("fork: two seals").toString("base64") },
    ]);
    await rewrite("status", (status: Status) => ({
      ...status,
      validators: Array.from({ length: 150 }, (_, index) => ({
        ...status.validators[0],
        index,
        name: `validator-${index}`,
        connected: true,
        lag_ms: 123,
        skew_ms: -123,
        ...odd[index - 3],
      })),
    }));
    await page.goto(home);
    for (const tally of ["146 healthy", "1 skewed", "1 slow", "1 away", "1 evidence"])
      await shows("Validators", tally);
    await page.getByRole("button", { name: "Skew" }).click();
    await shows("Validators", "−2 s");
    const legible = await page
      .locator(".tile")
      .evaluateAll(
        (tiles) =>
          tiles.filter(
            (tile) => tile.scrollWidth <= tile.clientWidth && tile.getBoundingClientRect().bottom < 700,
          ).length,
      );
    equal(legible, 150);
    await page.getByRole("button", { name: "Verify fork" }).click();
    await shows("Payment", "validator-3 broke the rules: fork");
    await drop(vector("death: a cancel"));
    await shows("Payment", "Proof of death verified");
    await page.setViewportSize({ width: 390, height: 800 });
    ok(await page.evaluate(() => document.documentElement.scrollWidth <= 390));
  });

  test("shows rounds, deadlines, releases and the proofs of format 1", async () => {
    await rewrite("network", () => ({ file: parse(read("network.toml")) }));
    await page.goto(home);
    const dropFirst = (file: string, holds: (expected: { verdict?: string; round: number }) => boolean) =>
      drop(Buffer.from(cases(file).find(({ expect }) => holds(expect)).bytes, "hex"));
    await dropFirst("proofs.jsonl", ({ verdict, round }) => verdict === "confirmed" && round > 0);
    for (const text of ["Final", "after a split vote", "2027-01-15 09:00:00 UTC"])
      await shows("Payment", text);
    await dropFirst("proofs.jsonl", ({ verdict, round }) => verdict === "dead" && round > 0);
    for (const text of ["Never to be confirmed", "after a split vote"]) await shows("Payment", text);
    await dropFirst("releases.jsonl", ({ verdict }) => verdict !== undefined);
    await shows("Payment", "pays nobody. Release verified");
    await dropFirst("format-1/proofs.jsonl", ({ verdict }) => verdict === "confirmed");
    for (const text of ["Final", "none (format 1)"]) await shows("Payment", text);
  });

  test("the SDK pays from a page of another origin, once across a reload", async () => {
    const { outputFiles } = buildSync({
      entryPoints: ["../sdk/typescript/src/index.ts"],
      bundle: true,
      write: false,
      globalName: "sdk",
    });
    const given = {
      toml: readFileSync(`${devnet.dir}/network.toml`, "utf8"),
      seed: (await devnet.customer()).seed(),
      payee: await shop(),
    };
    const pay = async () => {
      await page.goto(`${devnet.node("bank", 1).http}/openapi.json`);
      await page.addScriptTag({ content: outputFiles[0]?.text });
      return page.evaluate(async ({ toml, seed, payee }) => {
        const { BrowserJournal, Network, SecretKey, Wallet, watchIncoming } = (
          window as unknown as { sdk: typeof import("@tallyline/sdk") }
        ).sdk;
        const [network, journal] = [Network.fromToml(toml), await BrowserJournal.open("wallet")];
        const wallet = await Wallet.open({ network, key: new SecretKey(seed), bank: 0, journal });
        const { id } = await wallet.pay({ payee, amount: 350n, reference: "coffee" });
        const taking = await watchIncoming({
          network,
          account: payee,
          journal: await BrowserJournal.open("till"),
        }).next();
        const secondTab = await BrowserJournal.open("wallet").catch((error) => error.code);
        return [taking.value.id === id, String(await wallet.balance()), secondTab];
      }, given);
    };
    deepEqual(await pay(), [true, "650", "in_use"]);
    deepEqual(await pay(), [true, "650", "in_use"]);

    // This is what a browser makes of a database that it finds damaged.
    await page.reload();
    await page.evaluate(
      () =>
        new Promise((resolve) => {
          indexedDB.deleteDatabase("tallyline/wallet").onsuccess = () => resolve(null);
        }),
    );
    await rejects(pay(), /the journal is damaged/);
  });
});
