"""5de9e3f4 paid a CSV file that was cut inside its last reference. After the upgrade, the whole file pays that row again.

Breaks D53. FORMAT2_PROGRAMS is the folder of 5de9e3f4. With --control the first file is whole too."""

from ops_rig import restart
from till_rig import use
from wallet_rig import *


def story() -> str:
    use(os.environ["FORMAT2_PROGRAMS"])
    net = Net().start()
    firm, worker = Wallet(net, "firm", 0, 500000), Wallet(net, "worker", 1)
    whole, path = f"address,amount_eur,reference\n{worker.account},1250.00,wage 2027-01\n", DIR / "wages.csv"
    path.write_text(whole if CONTROL else whole[:-3])
    need((first := batch(firm, path)).code == 0, first)
    use(os.environ["PROGRAMS"]), restart(*sorted(net.all, key=lambda it: it.role == "archive"))
    path.write_text(whole)
    second = batch(firm, path)
    if until(lambda: owned(worker) > 125000, 5):
        raise Bug(f"a wage of 125000 brought its payee {owned(worker)}")
    need(owned(worker) == 125000, "the wage was not paid")
    return f"the wage was paid once: {second}"


main(story)
