"""The explorer lists an account's cancels under Received and Paid, with their amounts, and nothing tells them from payments.

After a plain `wallet restore`, Alice seems to have received and paid 9,999.00 EUR. `--control` does not restore. It needs Chromium.
"""

from rig import *

PROGRAM = """
const [executablePath, url] = process.argv.slice(1);
const browser = await require("playwright-core").chromium.launch({ executablePath });
const page = await browser.newPage();
await page.goto(url);
await page.getByRole("region", { name: "Paid", exact: true }).getByRole("listitem").first().waitFor();
await page.waitForTimeout(1000);
const rows = (name) => page.getByRole("region", { name, exact: true }).getByRole("listitem").allInnerTexts();
console.log(JSON.stringify({ received: await rows("Received"), paid: await rows("Paid") }));
await browser.close();
"""


def story(folder):
    net = Net(folder)
    net.archived(net.paid("alice", net.bob, 100, "lunch")["id"])
    if "--control" not in sys.argv:
        net.lose_all_but_the_key("alice")
        need(net.cli("alice", "wallet", "restore").code == 0, "the restore failed")
    shown = run(["node", "-e", f"(async () => {{{PROGRAM}}})()", shutil.which("chromium"), f"{net.archives[0]}/#{net.alice}"], limit=90)
    need(shown.code == 0, f"the browser failed: {shown}")
    received = [" ".join(row.split()) for row in shown.last["received"] if "cancel" not in row]
    if received:
        raise Bug(f"nobody has paid Alice, and the explorer lists under Received: {received}")
    return f"the explorer lists {shown.last}"


main(story)
