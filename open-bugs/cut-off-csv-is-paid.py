"""A CSV file with every cell quoted is cut short inside its last cell. Though the quotation mark is never closed, the row is paid under
the cut reference, and the whole file then pays it again. With `--amount` the last cell is the amount, and 12.00 is paid for 1250.00.
Breaks D53 (each row once, and nothing if a row is wrong). `--control` does not cut the file."""

from outside_rig import *


def story():
    office = Office()
    if "--amount" in sys.argv:
        whole = f'"address","reference","amount_eur"\n"{office.to}","wage 2027-01","1250.00"\n'
    else:
        whole = f'"address","amount_eur","reference"\n"{office.to}","1250.00","wage 2027-01"\n'
    office.pay(whole if CONTROL else whole[:-7])
    _, has = office.pay(whole)
    if has != 125000:
        raise Bug(f"a wage of 125000 brought its payee {has}")
    return "the wage was paid once, in full"


main(story)
