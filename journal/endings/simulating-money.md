# Simulating money

## The problem

The simulator ran validators, witnesses, gateways and readers, and its payers were scripts. Half of all bugs were in wallets, tills, banks and
archives, which it did not run. It passed every seed while two devices of one honest payer could strand money with no fault at all.

## The judge of money

`crates/sim/src/judge/money.rs` knows nothing of how a wallet works. It sees what devices sign and what they tell their holders, and it goes by the
honest validators' votes.

| It requires | How |
|---|---|
| Money is conserved | No holder pays more than it was given, counting every payment whose receipt the liars could complete. |
| Each payment has one end | Nothing that was called dead can be given a receipt. |
| Each bill is paid once | At most one payment for a payee and a reference can be given a receipt, and every device that was asked calls the bill paid. |
| Everything ends | After healing, each payment with an honest vote has a proof. Each holder's last bill is for exactly what should be left, so it goes unpaid if one cent is stuck. |

A holder has one to three devices. They take turns, race with different bills, or race with the same bill. They crash, pause, lose links, go back
to a snapshot or an empty disk, and become clones of one another.

A wrong guess: the judge first compared each device's balance with the true one, and so had devices read the account's list every 250 ms. In format 1
a device that meets an unknown payment cancels one point, which is an unknown payment to the other device, and the two never stopped. Spending the
balance asks nothing of a wallet that a user would not, and it proves more than a number does.

## What it found in format 1

These are seeds 0 to 499 of `cargo run -p tallyline-sim --example seeds -- --wallets --count 500 --max-failures 500`, on the product at `fb2e9d43`.

| Scenario | Seeds in which a payment never ends | The first of them | Other failures |
|---|---|---|---|
| `--no-faults`: no crash, no liar, no lost packet | 40 of 500 | 2, 21, 34, 38, 41, 76 | 0 |
| With faults and liars | 16 of 500 | 34, 101, 112, 128, 223, 255 | 0 |

Seed 41 with no faults is the plainest. There are six validators, and links take up to 10 ms. Two devices sign 0.4 ms apart, for points 0 to 3 and 0 to 9. The
larger payment gets four votes. It needs five for a receipt, or three against it for a proof of death, so its nine cents are stuck for good.
