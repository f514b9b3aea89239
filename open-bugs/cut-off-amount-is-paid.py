"""A CSV file that is cut short inside an unquoted amount pays 12.00 for 1250.00. Breaks D53. The control is not cut."""

from outside_rig import *


def story():
    office = Office()
    whole = f"address,reference,amount_eur\n{office.to},wage 2027-01,1250.00\n"
    _, has = office.pay(whole if CONTROL else whole[:-6])
    if has not in (0, 125000):
        raise Bug(f"a wage of 125000 brought its payee {has}")
    return has


main(story)
