"""An SDK payment with no reference times out in an outage. The README says: "Repeat the call... With no reference, the next call for that payee
and amount within the hour counts as the repeat." The app restarts, calls `wallet.resume()` as the README and both example pages do, and repeats
the call. The payee is paid twice. Breaks D3, and "After any error, the same call again is safe". The control does not call `resume`."""

from sdk_rig import *


def story():
    net = ShopNet().start()
    anna, shop = Wallet(net, "anna", 0, 5000), Wallet(net, "shop", 1)
    file, lines = behind_lines(net, "phone", served(net))
    phone = App(file).wallet(anna, "phone")
    pay = lambda seconds: phone.ask(
        "wallet.pay({ payee, amount: 1000n }, within(seconds)).then((it) => it.id)", payee=shop.account, seconds=seconds
    )
    need(phone.must("wallet.balance()") == 5000, "no balance")
    [it.cut() for it in lines]
    need((first := pay(1)).get("error") == "timed_out", f"no time-out: {first}")
    phone.close()
    [it.mend() for it in lines]
    phone = App(file).wallet(anna, "phone")
    CONTROL or phone.must("void (await wallet.resume())")
    second = need(pay(20).get("value"), "the repeat failed")
    time.sleep(2)
    if second != first["id"] and owns(shop) > 1000:
        raise Bug(f"one call of 1000 and its repeat made two payments, and the payee has {owns(shop)}")
    return f"the payee has {owns(shop)}"


main(story)
