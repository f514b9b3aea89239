import { deepEqual, equal, notEqual } from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { parseAccount, parseRequest, SecretKey, Till } from "@tallyline/sdk";
import type { Page } from "playwright-core";
import decodeQR from "qr/decode.js";
import { Devnet, eventually, inMemory, PATIENCE_MS } from "../../sdk/typescript/test/devnet.js";
import { launch } from "./browser.js";

const shows = (page: Page, text: string) => page.getByText(text).waitFor();
const press = (page: Page, name: string) => page.getByRole("button", { name }).click();

async function openShop(t: TestContext) {
  const browser = await launch();
  t.after(() => browser.close());
  const devnet = await Devnet.start();
  const serve = ["--import", "tsx", "../sdk/typescript/examples/checkout/serve.ts", devnet.dir, "0"];
  const server = spawn(process.execPath, serve, { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => Promise.all([server.kill(), devnet.stop()]));

  // Two devices, which share no storage.
  const [url, faults] = [
    String(await once(server.stdout, "data"))
      .replace("open ", "")
      .trim(),
    [] as string[],
  ];
  const device = async () => {
    const page = await browser.newPage({ viewport: { width: 360, height: 640 } });
    page.setDefaultTimeout(PATIENCE_MS);
    return page.on("pageerror", (error) => faults.push(error.message));
  };
  const [till, phone] = [await device(), await device()];
  await till.clock.install();
  await Promise.all([till.goto(url), phone.goto(`${url}phone`)]);
  await shows(phone, "100.00 EUR");
  /** Another device with the shop's key. */
  const openOffice = async () => {
    const seed = await till.evaluate((name) => localStorage[name], `${devnet.network.id}/shop`);
    return devnet.wallet(new SecretKey(seed), { bank: 1 });
  };
  return { devnet, url, faults, till, phone, openOffice };
}

test("the SDK's checkout example: requested, paid, refunded", { timeout: 5 * PATIENCE_MS }, async (t) => {
  const { devnet, url, faults, till, phone, openOffice } = await openShop(t);

  // A double click opens one order.
  await till.getByRole("button", { name: "New order" }).evaluate((button: HTMLElement) => {
    button.click();
    button.click();
  });
  await shows(till, "Scan to pay");
  const picture = await till.getByRole("img", { name: "Payment request" }).screenshot();
  const { width, height, data } = await till.evaluate(
    async (bytes) => {
      const image = await createImageBitmap(new Blob([Uint8Array.from(bytes)]));
      const canvas = new OffscreenCanvas(image.width, image.height).getContext("2d");
      canvas?.drawImage(image, 0, 0);
      const pixels = canvas?.getImageData(0, 0, image.width, image.height).data ?? [];
      return { width: image.width, height: image.height, data: [...pixels] };
    },
    [...picture],
  );
  const uri = decodeQR({ width, height, data: Uint8Array.from(data) });
  const { amount, payee } = parseRequest(devnet.network, uri);
  deepEqual([amount, parseAccount(payee).bank], [1250n, 1]);

  // Both pages are reloaded during an outage, with the payment on its way.
  await phone.getByLabel("Payment request").fill(uri);
  await phone.keyboard.press("Enter");
  await devnet.pausing("validator", [0, 1], async () => {
    await press(phone, "Pay 12.50 EUR");
    await shows(phone, "may still go through");
    await Promise.all([phone.reload(), till.reload()]);
    await Promise.all([shows(phone, "Waiting for the validators"), shows(till, "Scan to pay")]);
  });
  await Promise.all([shows(till, "Paid, and final"), shows(phone, "verified"), shows(phone, "87.50 EUR")]);

  // A second customer pays the same code, and gets it back.
  const second = await devnet.wallet(await devnet.customer(2000n));
  await second.payRequest(uri);
  await eventually("it is paid back", async () => (await second.balance()) === 2000n);

  await till.clock.fastForward(125_000);
  await till.clock.setSystemTime(Date.now());
  await press(till, "Refund 2.50 EUR");
  await Promise.all([shows(till, "Refunded 2.50 EUR"), shows(phone, "Refunded 2.50 EUR")]);
  await till.reload();
  await shows(till, "Refunded 2.50 EUR");
  await press(till, "Refund 2.50 EUR");
  await shows(phone, "90.00 EUR");
  await press(till, "Refund all");
  await Promise.all([shows(till, "Refunded 12.50 EUR"), shows(phone, "100.00 EUR")]);

  // The phone's word on one order does not stand beside the next.
  for (const _ of ["second", "third"]) {
    await press(till, "New order");
    await shows(till, "Scan to pay");
    await phone.goto(url + (await till.getByRole("link").getAttribute("href")));
    await shows(phone, "Pay 12.50 EUR");
    equal(await phone.getByRole("status").textContent(), "");
    await press(phone, "Pay 12.50 EUR");
    await Promise.all([shows(till, "Paid, and final"), shows(phone, "verified")]);
  }

  // A refund is on its way as the page is closed.
  await devnet.pausing("validator", [0, 1], async () => {
    await Promise.all([till.waitForRequest("**/v1/payments?attempt=*"), press(till, "Refund all")]);
    await till.goto("about:blank");
  });
  await till.goBack();
  await shows(till, "Refunded 12.50 EUR");
  await shows(phone, "87.50 EUR");

  // Another device with the shop's key refunds a sale that the page is showing.
  await press(till, "New order");
  await shows(till, "Scan to pay");
  const link = (await till.getByRole("link").getAttribute("href")) ?? "";
  const paid = await second.payRequest(decodeURIComponent(link.replace("phone#", "")));
  await shows(till, "Paid, and final");
  const office = await openOffice();
  await eventually("it is refunded", () => office.refund(paid, { number: 1 }).catch(() => false));
  await shows(till, "Refunded 12.50 EUR");
  deepEqual(faults, []);
});

test("the checkout's cashier hears of a late sale and of a refund that failed", {
  timeout: 5 * PATIENCE_MS,
}, async (t) => {
  const { devnet, url, faults, till, phone, openOffice } = await openShop(t);
  await press(till, "New order");
  await shows(till, "Scan to pay");
  await phone.goto(url + (await till.getByRole("link").getAttribute("href")));
  await devnet.pausing("validator", [0, 1], async () => {
    await press(phone, "Pay 12.50 EUR");
    await shows(phone, "may still go through");
    await till.clock.fastForward(125_000);
    await till.getByText("Scan to pay").waitFor({ state: "hidden" });
    equal(await till.getByRole("button", { name: "New order" }).isVisible(), false);
    await press(till, "Put it aside");
    await till.clock.setSystemTime(Date.now());
    await press(till, "New order");
    await till.reload();
    await till.getByRole("status").getByText("Scan to pay").waitFor();
  });
  await press(till, "Paid, and final");
  await till.getByRole("status").getByText("Paid, and final").waitFor();

  // The shop has spent the money, so the refund fails. No later news of the sale hides that.
  const [office, supplier] = [await openOffice(), await devnet.wallet(await devnet.customer())];
  await eventually("it is credited", async () => (await office.balance().catch(() => 0n)) === 11_250n);
  await office.pay({ payee: supplier.account, amount: 11_250n, reference: "stock" });
  await press(till, "Refund all");
  await shows(till, "The refund has not gone through");
  await till.reload();
  await shows(till, "The refund has not gone through");

  await eventually("the shop has money", () =>
    supplier.pay({ payee: office.account, amount: 1250n, reference: "back" }),
  );
  await eventually("it is credited", async () => (await office.balance().catch(() => 0n)) === 1250n);
  await press(till, "Refund all");
  await Promise.all([shows(till, "Refunded 12.50 EUR"), shows(phone, "100.00 EUR")]);
  deepEqual(faults, []);
});

test("on a slow line, the checkout says nothing that it has to take back", {
  timeout: 5 * PATIENCE_MS,
}, async (t) => {
  const { devnet, url, faults, till, phone } = await openShop(t);
  await till.route("**/v1/**", async (route) => {
    if (!route.request().url().includes("/receipts")) await sleep(200);
    await route.continue().catch(() => {});
  });
  // Every text that the screen has had since the page was loaded.
  await till.addInitScript(`{
    window.said = [];
    new MutationObserver(() => said.push(document.getElementById("status")?.textContent))
      .observe(document, { subtree: true, childList: true });
  }`);
  const hasSaid = async (text: string) => String(await till.evaluate("said.join()")).includes(text);
  const status = (text: string) => till.getByRole("status").getByText(text).waitFor();
  const name = () => till.locator("#name").textContent();
  const pay = async () => {
    await status("Scan to pay");
    await phone.goto(url + (await till.getByRole("link").getAttribute("href")));
    await press(phone, "Pay 12.50 EUR");
  };

  const button = till.getByRole("button", { name: "New order" });
  await button.click({ trial: true });
  const { x = 0, y = 0 } = (await button.boundingBox()) ?? {};
  await till.mouse.click(x + 20, y + 20);
  await till.mouse.click(x + 20, y + 20);
  await pay();
  await status("Paid, and final");
  await till.reload();
  await status("Paid, and final");
  equal(await hasSaid("Scan to pay"), false);

  const first = await name();
  await devnet.pausing("validator", [0, 1], async () => {
    await press(till, "Refund 2.50 EUR");
    await till.reload();
    await status("A refund is on its way");
    await press(till, "Put it aside");
    await press(till, "New order");
  });
  await pay();
  await status("Paid, and final");
  equal(await hasSaid("has not gone through"), false);

  const second = await name();
  notEqual(first, second);
  await press(till, `${first}: Refunded 2.50 EUR`);
  equal(await name(), first);
  await press(till, `${second}: Paid, and final`);

  const stale = await Till.open({
    network: devnet.network,
    journal: inMemory([]),
    account: (await devnet.wallet(await devnet.customer())).account,
    requestSecret: "07".repeat(32),
  });
  t.after(() => stale.close());
  const { uri } = await stale.request({ amount: 1250n, reference: "old", expiresInMs: 1 });
  await phone.goto(`${url}phone#${encodeURIComponent(uri)}`);
  await press(phone, "Pay 12.50 EUR");
  await shows(phone, "This code has expired. Ask for a new one.");
  deepEqual(faults, []);
});
