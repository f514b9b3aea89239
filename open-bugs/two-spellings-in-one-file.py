"""A respelled row is paid if the file also has the row in its first spelling. --control: the second file has the respelled row alone."""

from rig import *

PAIRS = [("Lohn März", "Lohn MÃ¤rz"), ("Bonus März", "Bonus M?rz"), ("2027-01-05", "46392"), ("01.2027", "1.2027")]


def story():
    net = Net().start()
    firm, bob = Wallet(net, "firm", 0, 100000), Wallet(net, "bob", 1)

    def run(*references):
        (DIR / "f.csv").write_text(
            "address;amount;reference\n" + "".join(f"{bob.account};100;{it}\n" for it in references)
        )
        return firm.run("pay", "--batch", DIR / "f.csv")

    twice = [
        other
        for first, other in PAIRS
        if need(run(first).code == 0, first) and run(*[first] * (not CONTROL), other).code == 0
    ]
    time.sleep(2)
    said = f"Bob has {bob.books()['balance']} for {len(PAIRS)} wages of 100; paid again: {twice}"
    if twice:
        raise Bug(said)
    return said


main(story)
