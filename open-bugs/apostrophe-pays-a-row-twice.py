"""docs/payroll.md says that an apostrophe in front keeps a reference as text, and that `--batch` takes it off again. It does so
for `'0042` and `'2027.10`, but pays `'1001` with the apostrophe in it. So an office that marks its column of invoice numbers as
text, and runs the file again, pays the plain numbers twice. Breaks D53. `--control` marks only the reference that was refused."""

from wallet_rig import *


def story():
    net = Net().start()
    firm, supplier = Wallet(net, "firm", 0, 100000), Wallet(net, "supplier", 1)
    need(
        batch(firm, sheet("bills.csv", [(supplier, 1000, "1001"), (supplier, 200, "0042")])).code == 0,
        "the first run failed",
    )
    rows = [(supplier, 1000, "1001"), (supplier, 200, "0042"), (supplier, 30, "2027.10")]
    print("with a row added:", batch(firm, sheet("bills.csv", rows)))
    marked = [(to, amount, text if CONTROL and "." not in text else "'" + text) for to, amount, text in rows]
    print("with apostrophes:", batch(firm, sheet("bills.csv", marked)))
    time.sleep(2)
    if owned(supplier) > 1230:
        raise Bug(f"bills of 1230 in all brought the supplier {owned(supplier)}: invoice 1001 was paid twice")
    return f"the supplier has {owned(supplier)}"


main(story)
