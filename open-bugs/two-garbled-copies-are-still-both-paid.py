"""Two garbled copies of one reference are both paid if one of them is Windows-1250 or Mac Roman read as Windows-1252, though each is refused after
the sound one. Breaks D53. The control pays the sound spelling first."""

from outside_rig import *

PAIRS = [("Dvořák", "DvoÅ™Ã¡k", "Dvoøák"), ("März", "MÃ¤rz", "MŠrz")]


def story():
    office = Office()
    for number, (sound, one, other) in enumerate(PAIRS):
        for name in sound if CONTROL else one, other:
            _, has = office.pay(f"address;amount;reference\n{office.to};1000;wage {number} {name}\n")
    if has != 2000:
        raise Bug(f"two wages of 1000 brought their payee {has}")
    return has


main(story)
