"""Archives are upgraded last. One of 5de9e3f4 ignores `before`, and gives a late quorum though it has a timely receipt with a liar's hidden vote.
`settle --until` takes that as its word that there is none, so one cut-off gives two statements (D55).

FORMAT2_PROGRAMS is the folder of 5de9e3f4. --control: the archives are upgraded too."""

from ops_rig import restart
from receipt_rig import *
from till_rig import use


def story():
    use(os.environ["FORMAT2_PROGRAMS"])
    net = Net().start()
    use(os.environ["PROGRAMS"]), restart(*[it for it in net.all if it.role != "archive"], *net.archives * CONTROL)
    hidden = Hidden(net)
    hidden.pay(), hidden.hand_in(hidden.receipt()), time.sleep(2)
    first = hidden.owed(cut_off := next_second())
    hidden.vote_late()
    if (owed := [first, hidden.owed(cut_off)]) != [777, 777]:
        raise Bug(f"in two runs for one cut-off, bank 0 owes {owed}")
    return "both statements have the payment"


main(story)
