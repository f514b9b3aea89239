import { deepEqual, equal, ok } from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { Devnet, PATIENCE_MS, TALLYLINE } from "../../sdk/typescript/test/devnet.js";
import { launch } from "./browser.js";

test("a closed network's page shows a stranger ids, and the payee the payment", {
  timeout: 3 * PATIENCE_MS,
}, async (context) => {
  const [devnet, browser] = await Promise.all([Devnet.start("--private"), launch()]);
  context.after(() => Promise.all([devnet.stop(), browser.close()]));
  const run = (line: string) => String(execFileSync(TALLYLINE, [...line.split(" "), "--dir", devnet.dir]));
  const { id } = JSON.parse(run("pay --from alice --to bob --amount 4321 --reference salary --json"));
  const [page, faults] = [await browser.newPage(), [] as string[]];
  page.setDefaultTimeout(PATIENCE_MS);
  page.on("pageerror", (error) => faults.push(error.message));
  await page.goto(`${devnet.node("archive", 0).http}/#${id}`);
  await page.getByText("The archive says: confirmed").waitFor();
  await page.locator(`.side a[href="#${id}"]`).waitFor();
  equal(await page.getByText(/43\.21|salary|Turnover/).count(), 0);

  await page.getByLabel("Your pass").fill(run("pass --name bob"));
  await page.keyboard.press("Enter");
  await page.getByText("Receipt verified in this browser").waitFor();
  await page.getByText("43.21").first().waitFor();
  // The second question about the pass is put only once the answer to the first is on the page.
  for (const _ of [1, 2]) await page.waitForResponse("**/v1/pass");
  deepEqual(await page.getByRole("region", { name: "Pass" }).getByRole("alert").allTextContents(), []);
  await page.getByText("Forget the pass").click();
  await page.getByText("The archive says: confirmed").waitFor();

  await page.goto(`${devnet.node("archive", 0).http}/?pass=${run("pass --name alice").trim()}#${id}`);
  await page.getByText("Receipt verified in this browser").waitFor();
  ok(!page.url().includes("tlpass"));
  deepEqual(faults, []);
});
