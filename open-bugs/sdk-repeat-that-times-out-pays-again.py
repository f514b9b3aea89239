"""An SDK payment with no reference times out in a short outage, and is then confirmed in the background. The app repeats the call, as the README
says. The journal, which is the app's own, takes 1.5 s for a write just then, so the repeat's 1 s is over too: it throws `timed_out` for the same id. The next
repeat pays again. With `--short-waits` the journal is a plain FileJournal, nothing fails, and the app only repeats with waits of a few milliseconds.
Breaks D3, and "After any error, the same call again is safe". In the control the journal is never slow."""

from sdk_rig import *

OPEN = """FileJournal.open(path).then(async (file) => {
  const append = (line) => new Promise((go) => setTimeout(go, globalThis.stallMs ?? 0)).then(() => file.append(line));
  const journal = { read: () => file.read(), append, close: () => file.close() };
  globalThis.wallet = await Wallet.open({ network, key: new SecretKey(seed), bank: 0, journal });
})"""


def story():
    net = ShopNet().start()
    anna, shop = Wallet(net, "anna", 0, 500000), Wallet(net, "shop", 1)
    file, lines = behind_lines(net, "phone", served(net))
    phone, answers = App(file), []
    pay = lambda seconds: answers.append(
        phone.ask(
            "wallet.pay({ payee, amount: 1000n }, within(seconds)).then((it) => it.id)",
            payee=shop.account,
            seconds=seconds,
        )
    )
    if "--short-waits" in sys.argv:
        phone.wallet(anna, "phone").must("wallet.balance()")
        for wait_ms in 1, 1, 2, 2, 4, 4, 8, 8, 20000:
            pay(wait_ms / 1000), time.sleep(0.5)
            if "value" in answers[-1]:
                break
    else:
        (
            phone.must(
                OPEN, path=DIR / "phone/wallet", seed=tomllib.loads((anna.dir / "key.toml").read_text())["secret"]
            ),
            phone.must("wallet.balance()"),
        )
        [it.cut() for it in lines], pay(1), [it.mend() for it in lines]
        need(until(lambda: phone.must("wallet.payments[0].state") == "confirmed", 20), "the payment did not go on")
        phone.must("globalThis.stallMs = ms", ms=0 if CONTROL else 1500), pay(1), phone.must("globalThis.stallMs = 0")
        "value" in answers[-1] or pay(20)
    time.sleep(2)
    said = f"one call of 1000 was repeated until it worked, {[(it.get('error'), (it.get('id') or it.get('value', ''))[:8]) for it in answers]}, and the payee has {owns(shop)}"
    if owns(shop) > 1000:
        raise Bug(said)
    return said


main(story)
