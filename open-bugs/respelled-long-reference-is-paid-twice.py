"""A file with a reference of 19 digits is paid. It is run again as a spreadsheet would save that number, with 15 digits and then zeros,
and is paid again. With `--formula`, the reference is `="0042"`, as exporters write it to keep the zeros, and then `0042`.
`--batch` refuses other spellings for this reason, such as `2027.10`. Breaks D53. `--control` runs the same file twice."""

from outside_rig import *


def story():
    office = Office()
    first, saved = ('="0042"', "0042") if "--formula" in sys.argv else ("2100000000031394714", "2100000000031390000")
    for text in (first, first if CONTROL else saved):
        _, has = office.pay(f"address;amount_eur;reference\n{office.to};10,00;{text}\n")
    if has > 1000:
        raise Bug(f"a bill of 1000 brought its payee {has}")
    return "it was paid once at most"


main(story)
