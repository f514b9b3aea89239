"""A clerk hands out books whose statement names a cut-off, and lacks a payment that was final 2 s before it. The books' own log shows that payment.
`settle --check` says that every statement is right, and `settle --until` on a copy prints that statement as settled.
The statement was drawn up for an earlier time, and its `until` and `hash` were then edited. With --control the same edit changes a figure too."""
from kit import *


def hash_of(net, it):
    zigzag = lambda n: 2 * n if n >= 0 else -2 * n - 1
    rows = [wire.enc(row["bank"], row["paid"], row["received"], zigzag(row["net"])) for row in it["positions"]]
    return wire.H("tl/statement", 7, b"cut-off", 0, 0, it["payments"], bytes.fromhex(it["payments_digest"]), len(rows), *rows, net.wire.id, it["until"]).hex()


def story():
    net = Core().start()
    ann, bob = Payer(net, 0), Payer(net, 1)
    ann.pay(bob, 40), time.sleep(1)
    earlier = now()
    ann.pay(bob, 700), time.sleep(2)
    cut_off = now()
    honest = net.settle("honest", "--until", cut_off)
    need(net.settle("books", "--until", earlier).code == 0 and honest.last["payments"] == 2, honest)
    it = json.loads((file := DIR / "books/statement-000000.json").read_text())
    need(hash_of(net, it) == it["hash"], "the hash is made in another way")
    it["until"], it["payments"] = cut_off, it["payments"] + CONTROL
    file.write_text(json.dumps(it | {"hash": hash_of(net, it)})), shutil.copytree(DIR / "books", DIR / "copy")
    if net.settle("copy", "--check").code == 0:
        again = net.settle("copy", "--until", cut_off)
        raise Bug(f"--check passes a statement that has {it['positions'][0]['paid']} paid of {honest.last['positions'][0]['paid']} before its cut-off; --until then exits with {again.code}: {again.err.strip().splitlines()[-1]}")
    return "the false statement fails its check"


main(story)
