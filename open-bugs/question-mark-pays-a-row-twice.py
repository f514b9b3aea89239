"""A row is paid again once a program has saved one of its letters as `?`. Breaks D53. The control keeps the letter."""

from outside_rig import *


def story():
    office = Office()
    text = f"address,amount,reference\n{office.to},125000,Lohn März\n"
    office.pay(text)
    _, has = office.pay(text if CONTROL else text.replace("ä", "?"))
    if has != 125000:
        raise Bug(f"a wage of 125000 brought its payee {has}")
    return has


main(story)
