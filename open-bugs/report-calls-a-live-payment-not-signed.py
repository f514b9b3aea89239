"""A batch times out in an outage, and its report says `pending`. It is run again, as the report advises, while the outage lasts. The new
report says `not_signed`, with no ids, which by docs/payroll.md means that only another run pays the rows. The validators return, and
all rows are paid with no further run. Breaks D53 ("the report is true") and B18.

By default the second run is from another device with the key. With `--past-deadline` it is from the same folder, after the payments'
deadline. With `--single` it is a plain `pay --json`, which prints `"error": "not_signed"`. `--control` has one device, and the usual deadline."""

from wallet_rig import *


def story():
    net = Net().start()
    firm, worker = Wallet(net, "firm", 0, 100000), Wallet(net, "worker", 1)
    firm.paid(worker, 1, "first")
    is_late, wages = (
        "--past-deadline" in sys.argv and not CONTROL,
        sheet("wages.csv", [(worker, 1000, f"wage {it}") for it in "abc"]),
    )
    [it.kid.send_signal(signal.SIGSTOP) for it in net.validators[:2]]
    first = batch(firm, wages, "--timeout-s", 2, *["--within-s", 5] * is_late)
    need([it["state"] for it in first.rows] == ["pending"] * 3, f"not pending: {first}")
    time.sleep(5 * is_late)
    second = firm if CONTROL or is_late else device(firm, "laptop")
    if "--single" in sys.argv:
        said = [(ran := second.pay(worker, 1000, "wage a", "--timeout-s", 3)).last.get("error")]
    else:
        ran = batch(second, wages, "--timeout-s", 3)
        said = [it["state"] for it in ran.rows]
    print(ran, said)
    [it.kid.send_signal(signal.SIGCONT) for it in net.validators[:2]]
    until(lambda: owned(worker) == 3001, 30)
    need(owned(worker) > 1, "the payments did not go through")
    if "not_signed" in said:
        raise Bug(f"the wallet's last word was {said}, and with no further run the worker got {owned(worker) - 1}")
    return said


main(story)
