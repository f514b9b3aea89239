"""A payment is final, with a liar's hidden vote, under a second before a cut-off. Every archive has its receipt and stays up.
`settle --until` has it while the sixth validator is down, and leaves it out once that one is back (D55).

--control: the cut-off is two seconds later."""

from receipt_rig import *


def story():
    hidden = Hidden(Net().start())
    time.sleep(1.2 - time.time() % 1)
    second = int(time.time())
    hidden.pay()
    receipt = hidden.receipt()
    need(int(time.time()) == second, "the votes were too slow")
    time.sleep(2 * CONTROL)
    cut_off = next_second()
    hidden.hand_in(receipt)
    first = hidden.owed(cut_off)
    hidden.vote_late()
    if (owed := [first, hidden.owed(cut_off)]) != [777, 777]:
        raise Bug(f"in two runs for one cut-off, bank 0 owes {owed}")
    return "both statements have the payment"


main(story)
