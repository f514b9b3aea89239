"""While an SDK till runs, its FileJournal is renamed over by a copy, as a restore or a folder sync does. The till goes on acknowledging into the old, nameless
file: a request, and a receipt that a payer hands over while the till is offline. After a restart it has neither.
Breaks F54 (CHANGELOG: "No write is acknowledged into a file that was removed or renamed over") and B20. The control leaves the file alone."""

from sdk_rig import *


def story():
    net = ShopNet().start()
    anna, owner = Wallet(net, "anna", 0, 5000), Wallet(net, "shop", 1)
    (file, lines), secrets, journal = (
        behind_lines(net, "shop", served(net)),
        App(net.file).wallet(owner, "office").secrets(),
        DIR / "sdk/till",
    )
    shop = App(file).till(owner, "sdk", secrets)
    shop.must("till.request({ amount: 1000n, reference: 'order-1' })"), time.sleep(1)
    [it.cut() for it in lines]
    CONTROL or Path(shutil.copy(journal, DIR / "copy")).rename(journal)
    if not (request := shop.ask("till.request({ amount: 1000n, reference: 'order-2' })").get("value")):
        return "the till refused"
    pays(anna, request["uri"], "--receipt", DIR / "receipt")
    shop.must("void (await till.accept(fs.readFileSync(path)))", path=DIR / "receipt")
    need(shop.must("till.outcome('order-2')")["state"] == "paid", "not paid")
    shop.close()
    if "error" in (after := App(file).till(owner, "sdk", secrets).ask("till.outcome('order-2', within(5))")):
        raise Bug(f"the sale was acknowledged and `paid`, and after a restart the till says {after}")
    return after


main(story)
