import { deepEqual, equal } from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { test } from "node:test";
import { parseRequest } from "@tallyline/sdk";
import decodeQR from "qr/decode.js";
import { Devnet, eventually, PATIENCE_MS } from "../../sdk/typescript/test/devnet.js";
import { launch } from "./browser.js";

test("the SDK's checkout example: requested, paid, refunded", { timeout: 5 * PATIENCE_MS }, async (t) => {
  const browser = await launch();
  t.after(() => browser.close());
  const devnet = await Devnet.start();
  const serve = ["--import", "tsx", "../sdk/typescript/examples/checkout/serve.ts", devnet.dir, "0"];
  const server = spawn(process.execPath, serve, { stdio: ["ignore", "pipe", "inherit"] });
  t.after(() => Promise.all([server.kill(), devnet.stop()]));

  const [page, faults] = [await browser.newPage({ viewport: { width: 800, height: 640 } }), [] as string[]];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => faults.push(error.message));
  const shows = (name: string, text: string) => page.getByRole("region", { name }).getByText(text).waitFor();
  const press = (name: string) => page.getByRole("button", { name }).click();
  await page.clock.install();
  await page.goto(String(await once(server.stdout, "data")).replace("open ", ""));
  await shows("Phone", "100.00 EUR");

  // A double click opens two requests. The first is never shown again, not even when it expires.
  await page.getByRole("button", { name: "New order" }).evaluate((button: HTMLElement) => {
    button.click();
    button.click();
  });
  await shows("Till", "Scan to pay");
  const picture = await page.getByRole("img", { name: "Payment request" }).screenshot();
  const { width, height, data } = await page.evaluate(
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
  equal(parseRequest(devnet.network, uri).amount, 1250n);

  await press("Scan the code");
  await devnet.pausing("validator", [0, 1], async () => {
    await press("Pay 12.50 EUR");
    await shows("Phone", "may still go through");
  });
  await Promise.all([
    shows("Till", "Paid, and final"),
    shows("Phone", "verified"),
    shows("Phone", "87.50 EUR"),
  ]);

  // A second customer pays the same code, and gets it back.
  const second = await devnet.wallet(await devnet.customer(2000n));
  await second.payRequest(uri);
  await eventually("it is paid back", async () => (await second.balance()) === 2000n);

  await page.clock.fastForward(125_000);
  await page.clock.setSystemTime(Date.now());
  await press("Refund 2.50 EUR");
  await Promise.all([shows("Till", "Refunded 2.50 EUR"), shows("Phone", "Refunded 2.50 EUR")]);
  await page.reload();
  await shows("Till", "Refunded 2.50 EUR");
  await press("Refund 2.50 EUR");
  await shows("Phone", "90.00 EUR");
  await press("Refund all");
  await Promise.all([shows("Till", "Refunded 12.50 EUR"), shows("Phone", "100.00 EUR")]);

  // The phone's word on one order does not stand beside the next.
  const phone = page.getByRole("region", { name: "Phone" }).getByRole("status");
  for (const _ of ["second", "third"]) {
    await press("New order");
    await shows("Till", "Scan to pay");
    equal(await phone.textContent(), "");
    await press("Scan the code");
    await press("Pay 12.50 EUR");
    await Promise.all([shows("Till", "Paid, and final"), shows("Phone", "verified")]);
  }

  // A refund is on its way as the page is closed.
  await devnet.pausing("validator", [0, 1], async () => {
    await Promise.all([page.waitForRequest("**/v1/payments?attempt=*"), press("Refund all")]);
    await page.goto("about:blank");
  });
  await page.goBack();
  await shows("Till", "Refunded 12.50 EUR");
  deepEqual(faults, []);
});
