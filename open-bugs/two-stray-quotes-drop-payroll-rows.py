"""Two stray quotation marks in an ignored column make one cell of all that lies between them, whole payment rows included. Those rows are
not paid and are in no report, and the command exits with 0. One stray mark is refused for just this reason. With `--ditto` the marks
are ditto marks under a name. Breaks D53 (every row is paid, or nothing). `--control` has no marks."""

from outside_rig import *


def story():
    office = Office()
    names, notes = (["A", '"', '"'], [""] * 3) if "--ditto" in sys.argv else (["A"] * 3, ['"urgent', "", 'screen 27"'])
    text = "name;address;amount_eur;reference;note\n" + "".join(
        f"{names[at]};{office.to};10,00;bill {at};{notes[at]}\n" for at in range(3)
    )
    ran, has = office.pay(text.replace('"', "") if CONTROL else text)
    if (ran.code, has) not in ((0, 3000), (2, 0)):
        raise Bug(f"3 rows of 1000 brought the payee {has}; exit {ran.code}, and the report has {len(ran.rows)} rows")
    return "all rows were paid, or none"


main(story)
