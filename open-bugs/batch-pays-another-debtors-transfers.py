"""A pain.001 has two debtor accounts: first one that the directory does not know, and then the wallet's own. Both groups are paid from
the wallet. docs/payroll.md says of DbtrAcct "One for the whole file". Breaks D53. `--control` swaps the groups, and is refused."""

from outside_rig import *


def story():
    groups = [group("theirs", debtor="XX03OTHER"), group("ours")]
    ran, has = Office().pay(pain001(*(groups[::-1] if CONTROL else groups)))
    if has:
        raise Bug(f"a file with two debtor accounts took {has} from one wallet, exit {ran.code}")
    return "the file was refused"


main(story)
