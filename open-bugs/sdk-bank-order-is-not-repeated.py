"""The SDK's README says that `BankOperator` "repeats an order for a minute, until that is confirmed". The bank is restarted while a deposit waits for a quorum.
The call throws `unreachable` at once, and the deposit takes effect afterwards or not. Breaks that sentence (F42). In the control the bank stays up."""

from sdk_rig import *


def story():
    net = ShopNet().start()
    anna, office = Wallet(net, "anna", 0), App(net.file)
    [it.kid.send_signal(signal.SIGSTOP) for it in net.validators[:2]]
    began, answer = (
        time.time(),
        office.begin(
            "new BankOperator(network, token).deposit(account, 'wire-1', 100n).then((it) => it.limit)",
            token=anna.bank.token,
            account=anna.account,
        ),
    )
    time.sleep(2)
    CONTROL or (anna.bank.stop(), anna.bank.start())
    [it.kid.send_signal(signal.SIGCONT) for it in net.validators[:2]]
    answer, seconds = answer(), time.time() - began
    need(until(anna.bank.ready, 30), "the bank did not come back"), time.sleep(2)
    if "error" in answer and seconds < 55:
        raise Bug(f"the order was given up after {seconds:.0f} s with {answer}; the account then has {owns(anna)}")
    return answer


main(story)
