"""After an archive's refill, an open explorer page can never finish a history: "Try again" sends the refused cursor again.

The protocol says that a client starts again without one. With `--control` the archive is only restarted. It needs Chromium.
"""

import shutil
import subprocess
import sys

from rig import ROOT, Bug, Customer, need, run

PROGRAM = """
import { createRequire } from "node:module";
import { once } from "node:events";
const [root, executablePath, url] = process.argv.slice(2);
const browser = await createRequire(`${root}/`)("playwright-core").chromium.launch({ executablePath });
const page = await browser.newPage();
await page.goto(url);
const list = page.getByRole("region", { name: "Received", exact: true });
await list.getByRole("button", { name: "More" }).waitFor();
console.log("paged");
await once(process.stdin, "data");
for (let tries = 0; tries < 5 && (await list.getByRole("button").count()); tries++) {
  await list.getByRole("button").click();
  await page.waitForTimeout(1000);
}
console.log(await list.getByRole("listitem").count(), await list.locator(".heading .muted").innerText());
await browser.close();
"""


def main(net):
    payer, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    sales = [payer.pay(shop, 1) for _ in range(15)]
    has_all = lambda: all(net.has_receipt("archive-0", sale) for sale in sales)
    need(has_all, "the archive has the sales")
    argv = [*net.node("page", PROGRAM), ROOT, shutil.which("chromium"), f"{net.http('archive-0')}/#{shop.account}"]
    net.children.append(page := subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, start_new_session=True))
    assert page.stdout.readline() == "paged\n"
    net.stop("archive-0")
    if "--control" not in sys.argv:
        shutil.rmtree(net.data("archive-0"))
    net.start("archive-0")
    need(has_all, "the archive has the sales again")
    rows, _, remark = page.communicate("go\n", 60)[0].strip().partition(" ")
    if int(rows) != len(sales):
        raise Bug(f"after five tries the page lists {rows} of {len(sales)} sales, and says {remark!r}")
    return "the page lists every sale"


run(main)
