"""Under 5de9e3f4, a till's code runs out unwatched, and the customer pays another till's code for the same label. The only ending that the first
till ever gives is `paid`. This release opens the same folder, or SDK journal, and says `expired`, while the shop has the money.
Breaks rule 3, F65 and E6. FORMAT2_PROGRAMS and FORMAT2_PROJECT are that commit's programs and checkout. The control pays before the expiry."""

import sdk_rig
import till_rig
from sdk_rig import *


def install(programs, project):
    use(os.environ[programs])
    till_rig.T, sdk_rig.PROJECT = sys.modules["rig"].T, Path(os.environ[project]).resolve()


def story():
    net = ShopNet().start()
    customer = Wallet(net, "customer", 0, 5000)
    install("FORMAT2_PROGRAMS", "FORMAT2_PROJECT")
    owner = Wallet(net, "shop", 1)
    lane, server = Shop(net, terminal(owner, "lane")).start(), Shop(net, owner.dir).start()
    app = App(net.file).wallet(owner, "app").till(owner, "app")
    server.sell("order-1", 1000, expires_in_s=5)
    app.must("till.request({ amount: 1000n, reference: 'order-1', expiresInMs: 5000 })")
    CONTROL or time.sleep(7)
    pays(customer, lane.sell("order-1", 1000)["uri"]), time.sleep(6)
    states = lambda: [
        server.sure("GET", sale("order-1") + "?wait_s=15")["state"],
        app.must("till.outcome('order-1', within(15))")["state"],
    ]
    need((before := states()) == ["paid", "paid"], f"the earlier release says {before}")
    server.stop(), app.close()
    install("PROGRAMS", "PROJECT")
    server.start()
    app = App(net.file).wallet(owner, "app").till(owner, "app")
    if (after := states()) != before:
        raise Bug(f"Rust and the SDK said {before}, and now say {after}; the shop has {owns(owner)}")
    return "both still say paid"


main(story)
