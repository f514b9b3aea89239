"""A liar signs two hidden votes for a payment, one before a cut-off and one after. Every archive is given the late receipt, and then acknowledges
the timely one. None stores that as a receipt, so `settle --until` leaves the payment out (B20, D55).

--control: the timely receipt is handed in first."""

from receipt_rig import *


def story():
    hidden = Hidden(Net().start())
    hidden.pay()
    timely = hidden.receipt()
    time.sleep(2)
    cut_off = next_second()
    late = hidden.receipt()
    [hidden.hand_in(it) for it in ((timely, late) if CONTROL else (late, timely))]
    hidden.vote_late()
    if (owed := hidden.owed(cut_off)) != 777:
        raise Bug(f"every archive has acknowledged a timely receipt for 777, and bank 0 owes {owed}")
    return "the statement has the payment"


main(story)
