"""A wage that the payee's bank paid back is reported as paid by every later run, and never paid. --control: the second run asks for 501, not 500."""

from bank_rig import *


def story():
    net = Net().start()
    firm, new = Wallet(net, "firm", 0, 1000), Wallet(net, "new", 1, opened=False)

    def run(amount):
        (DIR / "f.csv").write_text(f"address;amount;reference\n{new.account};{amount};wage 2027-01\n")
        return firm.run("pay", "--batch", DIR / "f.csv", "--report", DIR / "r.xml")

    need(run(500).code == 0, "first run")
    need(until(lambda: firm.books()["received"] == "500", 30), "no pay-back")
    need(insist(new, "")[0] == 200, "not opened")
    time.sleep(3)
    again = run(500 + CONTROL)
    time.sleep(3)
    said = f"{again}; ACSC: {'<GrpSts>ACSC' in (DIR / 'r.xml').read_text()}; payee has {new.books()['balance']}, payer {firm.books()['balance']}"
    if again.code == 0 and new.books()["balance"] == "0":
        raise Bug(said)
    return said


main(story)
