"""Once an archive has restarted while another is down, its explorer shows that it has evidence and cannot verify it.

`/v1/evidence` is then a 503 with the list under `held`, for as long as the other stays away, and the page does not read `held`. With `--control` the
other archive stays up. It needs Chromium.
"""

import shutil
import subprocess
import sys
from pathlib import Path

from rig import Bug, Customer, bundle, call, need, now, run

PROGRAM = """
const [executablePath, url] = process.argv.slice(1);
const browser = await require("playwright-core").chromium.launch({ executablePath });
const page = await browser.newPage();
await page.goto(url);
await page.getByTitle("validator-5:").click();
await page.getByRole("button", { name: /^Verify / }).first().click();
await page.waitForTimeout(4000);
console.log(await page.getByRole("region", { name: "Payment", exact: true }).innerText());
await browser.close();
"""


def main(net):
    payment = Customer(net, 0).open(10_000).sign(Customer(net, 1).open(), 700)
    votes = [net.offer(validator, [payment]) for validator in range(5)]
    receipt = net.receipt(payment, votes[:4] + [net.signed_vote(5, bundle([payment])[0], 1, now())])
    url = net.http("archive-0")
    need(lambda: call("POST", f"{url}/v1/receipts", {"proof": receipt})[0] == 200, "the receipt is taken")
    need(lambda: call("GET", f"{url}/v1/status")[1]["validators"][5]["evidence"], "the archive has evidence")
    net.kill("archive-0", *([] if "--control" in sys.argv else ["archive-1"]))
    net.start("archive-0")
    argv = ["node", "-e", f"(async () => {{{PROGRAM}}})()", shutil.which("chromium"), url]
    shown = " ".join(subprocess.run(argv, cwd=Path.cwd(), stdout=subprocess.PIPE, text=True, check=True, timeout=90).stdout.split())
    if "has not been heard" in shown:
        raise Bug(f"the archive is ready and holds {len(call('GET', f'{url}/v1/evidence')[1]['held'])} piece of evidence; the page says {shown!r}")
    return f"the page says {shown!r}"


run(main)
